package org.tallystick.ledger.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds big-endian byte strings in a buffer that grows as needed. */
public final class ByteWriter {
    private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public ByteWriter u8(int value) {
        requireFit(value, 0xff);
        int at = reserve(1);
        buffer[at] = (byte) value;
        return this;
    }

    public ByteWriter u16(int value) {
        requireFit(value, 0xffff);
        int at = reserve(2);
        buffer[at] = (byte) (value >> 8);
        buffer[at + 1] = (byte) value;
        return this;
    }

    public ByteWriter u32(int value) {
        requireFit(value, Integer.MAX_VALUE);
        int at = reserve(4);
        BigEndian.putInt(buffer, at, value);
        return this;
    }

    public ByteWriter i64(long value) {
        int at = reserve(8);
        BigEndian.putLong(buffer, at, value);
        return this;
    }

    public ByteWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    /** Writes the bytes as they are, with no length. */
    public ByteWriter raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public ByteWriter raw(byte[] bytes, int from, int length) {
        int at = reserve(length);
        System.arraycopy(bytes, from, buffer, at, length);
        return this;
    }

    /** Writes a u32 length, then the bytes. */
    public ByteWriter bytes(byte[] bytes) {
        return u32(bytes.length).raw(bytes);
    }

    /** Writes a u16 length, then UTF-8. */
    public ByteWriter string(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return u16(bytes.length).raw(bytes);
    }

    public ByteWriter put(Encodable value) {
        value.write(this);
        return this;
    }

    public ByteWriter optional(@Nullable Encodable value) {
        return value == null ? bool(false) : bool(true).put(value);
    }

    /** Writes a u32 count, then the items. */
    public ByteWriter list(List<? extends Encodable> items) {
        u32(items.size());
        for (int i = 0; i < items.size(); i++) {
            items.get(i).write(this);
        }
        return this;
    }

    public int size() {
        return size;
    }

    /** The buffer itself, to save a copy. Only its first {@link #size} bytes count. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer, size);
    }

    public ByteWriter clear() {
        size = 0;
        return this;
    }

    /** Adds bytes for the caller to fill, and returns where they start. Ask for the {@link #array} only afterwards. */
    public int reserve(int length) {
        int at = size;
        if (length > buffer.length - at) {
            buffer = Arrays.copyOf(buffer, grownLength(buffer.length, Math.addExact(at, length)));
        }
        size = at + length;
        return at;
    }

    /** It doubles as far as an array can, or each further write would copy the whole buffer. */
    static int grownLength(int length, int neededLength) {
        return Math.max((int) Math.min(2L * length, MAX_ARRAY_BYTES), neededLength);
    }

    private static void requireFit(int value, int max) {
        if (value < 0 || value > max) {
            throw new IllegalArgumentException(value + " does not fit a field of at most " + max);
        }
    }
}
