package org.tallystick.ledger.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds big-endian byte strings in a buffer that grows as needed. */
public final class ByteWriter {
    private ByteBuffer buffer;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes);
    }

    public ByteWriter u8(int value) {
        room(1).put((byte) fitting(value, 0xff));
        return this;
    }

    public ByteWriter u16(int value) {
        room(2).putShort((short) fitting(value, 0xffff));
        return this;
    }

    public ByteWriter u32(int value) {
        room(4).putInt(fitting(value, Integer.MAX_VALUE));
        return this;
    }

    public ByteWriter i64(long value) {
        room(8).putLong(value);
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
        room(length).put(bytes, from, length);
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
        for (Encodable item : items) {
            item.write(this);
        }
        return this;
    }

    public int size() {
        return buffer.position();
    }

    /** The buffer itself, to save a copy. Only its first {@link #size} bytes count. */
    public byte[] array() {
        return buffer.array();
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer.array(), size());
    }

    public ByteWriter clear() {
        buffer.clear();
        return this;
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + bytes))
                    .put(buffer.flip());
        }
        return buffer;
    }

    private static int fitting(int value, int max) {
        if (value < 0 || value > max) {
            throw new IllegalArgumentException(value + " does not fit a field of at most " + max);
        }
        return value;
    }
}
