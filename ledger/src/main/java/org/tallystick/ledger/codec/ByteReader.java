package org.tallystick.ledger.codec;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads untrusted bytes. Every failure is a {@link MalformedException}, and nothing is allocated on the word of a
 * length field alone. All that it returns is copied, so the input may be reused afterwards.
 */
public final class ByteReader {
    private final ByteBuffer buffer;

    public ByteReader(ByteBuffer buffer) {
        this.buffer = buffer.slice();
    }

    public ByteReader(byte[] bytes) {
        this.buffer = ByteBuffer.wrap(bytes);
    }

    /** Reads one value that must fill the whole input. */
    public static <T> T decode(byte[] bytes, Function<ByteReader, T> read) {
        return decode(ByteBuffer.wrap(bytes), read);
    }

    public static <T> T decode(ByteBuffer bytes, Function<ByteReader, T> read) {
        var in = new ByteReader(bytes);
        T value = read.apply(in);
        require(in.remaining() == 0, "bytes left over after the end");
        return value;
    }

    public int u8() {
        return holding(1).get() & 0xff;
    }

    public int u16() {
        return holding(2).getShort() & 0xffff;
    }

    /** The u16 that lies so many bytes ahead, without moving. */
    public int peekU16(int ahead) {
        return holding(ahead + 2).getShort(buffer.position() + ahead) & 0xffff;
    }

    /** Reads four bytes whose top bit must be clear. */
    public int u32() {
        int value = holding(4).getInt();
        require(value >= 0, "a 32-bit number is out of range");
        return value;
    }

    /** Reads a height, offset, view or the like. It must be below 2^62, so that adding to it cannot overflow. */
    public long u64() {
        long value = i64();
        require(value >>> 62 == 0, "a 64-bit number is out of range");
        return value;
    }

    public long i64() {
        return holding(8).getLong();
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
        holding(length);
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return bytes;
    }

    public byte[] bytes(int maxLength) {
        int length = u32();
        require(length <= maxLength, "a byte string is too long");
        return raw(length);
    }

    public String string(int maxBytes) {
        int length = u16();
        require(length <= maxBytes, "a text is too long");
        byte[] bytes = raw(length);
        String text = new String(bytes, StandardCharsets.UTF_8);
        require(Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8)), "a text is not UTF-8");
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
        require(count <= remaining(), "the input ends too early");
        var items = new ArrayList<T>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            items.add(read.apply(this));
        }
        return Collections.unmodifiableList(items);
    }

    public void skip(int length) {
        holding(length).position(buffer.position() + length);
    }

    public int position() {
        return buffer.position();
    }

    public int remaining() {
        return buffer.remaining();
    }

    private ByteBuffer holding(int bytes) {
        require(bytes >= 0 && bytes <= buffer.remaining(), "the input ends too early");
        return buffer;
    }
}
