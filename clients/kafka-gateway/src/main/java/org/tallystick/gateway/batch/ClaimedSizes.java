package org.tallystick.gateway.batch;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Reads the sizes that a batch claims, for which Kafka's classes would allocate before they look. It allocates nothing. */
final class ClaimedSizes {
    private static final long SNAPPY_MAGIC = 0x82534e4150505900L;
    private static final int SNAPPY_HEADER_BYTES = 16;

    private ClaimedSizes() {}

    /** What it unpacks to. It is one block, or a header and chunks, and another header may come in place of a chunk. */
    static long ofSnappy(ByteBuffer packed) {
        ByteBuffer in = packed.slice();
        if (in.remaining() < SNAPPY_HEADER_BYTES || in.getLong(0) != SNAPPY_MAGIC) {
            return Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(in));
        }
        long bytes = 0;
        while (in.hasRemaining()) {
            if (in.remaining() >= SNAPPY_HEADER_BYTES && in.getLong(in.position()) == SNAPPY_MAGIC) {
                take(in, SNAPPY_HEADER_BYTES);
            } else {
                bytes += Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(take(in, in.getInt())));
            }
        }
        return bytes;
    }

    /** How many headers the records have together. */
    static long headersIn(ByteBuffer records, int count) {
        ByteBuffer in = records.slice();
        long headers = 0;
        for (int i = 0; i < count; i++) {
            headers += Math.max(0, ByteUtils.readVarint(takeUpToHeaders(in)));
        }
        return headers;
    }

    static boolean areHeaderNamesUtf8(ByteBuffer oneRecord) {
        ByteBuffer in = takeUpToHeaders(oneRecord.slice());
        try {
            for (int left = ByteUtils.readVarint(in); left > 0; left--) {
                var _ = StandardCharsets.UTF_8.newDecoder().decode(take(in, ByteUtils.readVarint(in)));
                skip(in, Math.max(0, ByteUtils.readVarint(in)));
            }
            return true;
        } catch (CharacterCodingException e) {
            return false;
        }
    }

    /** Takes one record, and moves past its attributes, timestamp, offset, key and value. */
    private static ByteBuffer takeUpToHeaders(ByteBuffer in) {
        ByteBuffer record = take(in, ByteUtils.readVarint(in));
        record.get();
        ByteUtils.readVarlong(record);
        ByteUtils.readVarint(record);
        skip(record, Math.max(0, ByteUtils.readVarint(record)));
        skip(record, Math.max(0, ByteUtils.readVarint(record)));
        return record;
    }

    private static ByteBuffer take(ByteBuffer in, int length) {
        int start = in.position();
        skip(in, length);
        return in.slice(start, length);
    }

    private static void skip(ByteBuffer in, int length) {
        if (length < 0 || length > in.remaining()) {
            throw new InvalidRecordException("A part of the batch is longer than the batch.");
        }
        in.position(in.position() + length);
    }
}
