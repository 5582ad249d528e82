package org.tallystick.ledger.codec;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads untrusted bytes. Every failure is a {@link MalformedException}, and nothing is allocated on the word of a
 * length field alone. All that it returns is copied, so the input may be reused afterwards.
 */
public final class ByteReader {
    private static final String ENDS_EARLY = "the input ends too early";

    /** Makes a value of the bytes at a place. It must not keep the array. */
    public interface Fixed<T> {
        T at(byte[] bytes, int from);
    }

    private final byte[] bytes;
    private final int start;
    private final int end;
    private int next;

    /** A buffer without an array is copied whole, so give it no more than is to be read. */
    public ByteReader(ByteBuffer buffer) {
        if (buffer.hasArray()) {
            bytes = buffer.array();
            start = buffer.arrayOffset() + buffer.position();
        } else {
            bytes = new byte[buffer.remaining()];
            buffer.get(buffer.position(), bytes);
            start = 0;
        }
        end = start + buffer.remaining();
        next = start;
    }

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int from, int length) {
        Objects.checkFromIndexSize(from, length, bytes.length);
        this.bytes = bytes;
        start = from;
        end = from + length;
        next = from;
    }

    /** Reads one value that must fill the whole input. */
    public static <T> T decode(byte[] bytes, Function<ByteReader, T> read) {
        return new ByteReader(bytes).whole(read);
    }

    public static <T> T decode(ByteBuffer buffer, Function<ByteReader, T> read) {
        return new ByteReader(buffer).whole(read);
    }

    private <T> T whole(Function<ByteReader, T> read) {
        T value = read.apply(this);
        require(next == end, "bytes left over after the end");
        return value;
    }

    public int u8() {
        return bytes[take(1)] & 0xff;
    }

    public int u16() {
        return BigEndian.getU16(bytes, take(2));
    }

    /** The u16 that lies so many bytes ahead, without moving. */
    public int peekU16(int ahead) {
        require(ahead + 2 <= end - next, ENDS_EARLY);
        return BigEndian.getU16(bytes, next + ahead);
    }

    public long peekI64(int ahead) {
        require(ahead + 8 <= end - next, ENDS_EARLY);
        return BigEndian.getLong(bytes, next + ahead);
    }

    /** Reads four bytes whose top bit must be clear. */
    public int u32() {
        int value = BigEndian.getInt(bytes, take(4));
        MalformedException.requireU32(value);
        return value;
    }

    /** Reads a height, offset, view or the like. It must be below 2^62, so that adding to it cannot overflow. */
    public long u64() {
        long value = i64();
        MalformedException.requireU64(value);
        return value;
    }

    public long i64() {
        return BigEndian.getLong(bytes, take(8));
    }

    public boolean bool() {
        int value = u8();
        require(value <= 1, "a flag is neither 0 nor 1");
        return value == 1;
    }

    public <E extends Enum<E>> E oneOf(E[] values) {
        int ordinal = u8();
        require(ordinal < values.length, "unknown enumeration value");
        return values[ordinal];
    }

    public byte[] raw(int length) {
        int from = take(length);
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    public <T> T fixed(int length, Fixed<T> read) {
        return read.at(bytes, take(length));
    }

    /** Moves so many bytes into the writer. */
    public void passOn(int length, ByteWriter out) {
        out.raw(bytes, take(length), length);
    }

    /** All that has been read since {@code position}. */
    public byte[] copyFrom(int position) {
        return Arrays.copyOfRange(bytes, start + position, next);
    }

    /** Moves past these bytes if they come next. */
    public boolean skipIfNext(byte[] expected) {
        boolean isNext = expected.length <= end - next
                && Arrays.equals(bytes, next, next + expected.length, expected, 0, expected.length);
        next += isNext ? expected.length : 0;
        return isNext;
    }

    public byte[] bytes(int maxLength) {
        return raw(lengthUpTo(maxLength));
    }

    /** Moves past what {@link #bytes} would return. */
    public void skipBytes(int maxLength) {
        skip(lengthUpTo(maxLength));
    }

    private int lengthUpTo(int maxLength) {
        int length = u32();
        require(length <= maxLength, "a byte string is too long");
        return length;
    }

    public String string(int maxBytes) {
        int length = u16();
        require(length <= maxBytes, "a text is too long");
        byte[] utf8 = raw(length);
        String text = new String(utf8, StandardCharsets.UTF_8);
        require(Arrays.equals(utf8, text.getBytes(StandardCharsets.UTF_8)), "a text is not UTF-8");
        return text;
    }

    public <T> @Nullable T optional(Function<ByteReader, T> read) {
        return bool() ? read.apply(this) : null;
    }

    public <T> List<T> list(int maxCount, Function<ByteReader, T> read) {
        int count = u32();
        require(count <= maxCount, "a list is too long");
        return repeat(count, read);
    }

    public <T> List<T> repeat(int count, Function<ByteReader, T> read) {
        require(count <= remaining(), ENDS_EARLY);
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(read.apply(this));
        }
        var items = new ArrayList<T>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            items.add(read.apply(this));
        }
        return List.copyOf(items);
    }

    /** A reader of the next so many bytes, which this one moves past. It shares the input. */
    public ByteReader part(int length) {
        return new ByteReader(bytes, take(length), length);
    }

    public void skip(int length) {
        take(length);
    }

    public int position() {
        return next - start;
    }

    public int remaining() {
        return end - next;
    }

    /** Moves on, and returns where it was. */
    private int take(int length) {
        int from = next;
        require(length >= 0 && length <= end - from, ENDS_EARLY);
        next = from + length;
        return from;
    }
}
