package org.tallystick.client.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Limits;

/**
 * What a publisher says in one record. Brokers see only the bytes that {@link #encode} makes of it.
 *
 * @param timestampMillis the application's own time for the event. Nothing sets it by default, so that sending the
 *     same message again gives the same bytes
 */
public record Content(
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers,
        @Nullable Long timestampMillis) {
    public static final int MAX_VALUE_BYTES = Limits.MIB;
    public static final int MAX_HEADERS = 1024;

    private static final int MAX_HEADER_NAME_BYTES = 0xffff;

    private static final Compression[] COMPRESSIONS = Compression.values();

    /** The compression, three flags and the number of headers. */
    private static final int FIXED_BYTES = 6;

    public Content(
            byte @Nullable [] key, byte @Nullable [] value, List<Header> headers, @Nullable Long timestampMillis) {
        this.key = key;
        this.value = value;
        this.headers = List.copyOf(headers);
        this.timestampMillis = timestampMillis;
    }

    /**
     * The record's bytes. It stays uncompressed unless compression makes it smaller.
     *
     * @throws ClientException with {@link Failure#TOO_LARGE}
     */
    public byte[] encode(Compression compression) {
        requireFit(lengthOf(value) <= MAX_VALUE_BYTES && lengthOf(key) <= Limits.MAX_RECORD_BYTES);
        requireFit(headers.size() <= MAX_HEADERS);
        var out =
                new ByteWriter(FIXED_BYTES + (timestampMillis == null ? 0 : Long.BYTES) + sizeOf(key) + sizeOf(value));
        out.u8(Compression.NONE.ordinal()).bool(timestampMillis != null);
        if (timestampMillis != null) {
            out.i64(timestampMillis);
        }
        writeOptional(out, key).u16(headers.size());
        for (Header header : headers) {
            requireFit(header.name().getBytes(StandardCharsets.UTF_8).length <= MAX_HEADER_NAME_BYTES);
            requireFit(lengthOf(header.value()) <= Limits.MAX_RECORD_BYTES - out.size());
            writeOptional(out.string(header.name()), header.value());
        }
        requireFit(writeOptional(out, value).size() <= Limits.MAX_RECORD_BYTES);
        if (compression == Compression.NONE) {
            return out.size() == out.array().length ? out.array() : out.toArray();
        }
        byte[] body = Arrays.copyOfRange(out.array(), 1, out.size());
        var packed = new ByteWriter().u8(compression.ordinal()).u32(body.length).raw(compression.compress(body));
        return (packed.size() < out.size() ? packed : out).toArray();
    }

    /** @throws MalformedException if the publisher did not follow the format, which no broker checks */
    public static Content decode(byte[] record) {
        return decode(ByteBuffer.wrap(record));
    }

    static Content decode(ByteBuffer record) {
        return ByteReader.decode(record, in -> {
            Compression compression = in.oneOf(COMPRESSIONS);
            if (compression == Compression.NONE) {
                return readBody(in);
            }
            int plainLength = in.u32();
            MalformedException.require(plainLength < Limits.MAX_RECORD_BYTES, "a record unpacks to too many bytes");
            return ByteReader.decode(compression.decompress(in.raw(in.remaining()), plainLength), Content::readBody);
        });
    }

    /** How long the record says that it is once unpacked, as far as {@link #decode} would believe that. */
    static int unpackedBytesOf(ByteBuffer record) {
        boolean isPacked =
                record.remaining() > Integer.BYTES && record.get(record.position()) != Compression.NONE.ordinal();
        return isPacked
                ? Math.max(0, Math.min(record.getInt(record.position() + 1), Limits.MAX_RECORD_BYTES))
                : record.remaining();
    }

    private static Content readBody(ByteReader in) {
        Long timestampMillis = in.bool() ? Long.valueOf(in.i64()) : null;
        byte[] key = readOptional(in);
        int headerCount = in.u16();
        MalformedException.require(headerCount <= MAX_HEADERS, "a record has too many headers");
        List<Header> headers = headerCount == 0
                ? List.of()
                : in.repeat(headerCount, rest -> new Header(rest.string(MAX_HEADER_NAME_BYTES), readOptional(rest)));
        return new Content(key, readOptional(in), headers, timestampMillis);
    }

    private static ByteWriter writeOptional(ByteWriter out, byte @Nullable [] bytes) {
        return bytes == null ? out.bool(false) : out.bool(true).bytes(bytes);
    }

    private static byte @Nullable [] readOptional(ByteReader in) {
        return in.bool() ? in.bytes(Limits.MAX_RECORD_BYTES) : null;
    }

    private static int sizeOf(byte @Nullable [] bytes) {
        return bytes == null ? 0 : Integer.BYTES + bytes.length;
    }

    private static int lengthOf(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    private static void requireFit(boolean fits) {
        if (!fits) {
            throw new ClientException(
                    Failure.TOO_LARGE,
                    "The message is too large and was not published. A value may have 1 MiB, with 64 KiB more for"
                            + " the key and up to 1,024 headers. Split it, or publish a reference to it.");
        }
    }
}
