package org.tallystick.checker.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;

/**
 * The unit of a history file: a header (shard, length, CRC-32C; four bytes each) and the events of one shard. All
 * events of a partition go to one shard, so the checker needs only one shard in memory at a time. A file ends with an
 * empty block of shard {@link #CLOSING}; without it events may be missing, and the checker refuses to judge.
 */
final class EventBlock {
    static final int PARTITION_SHARDS = 256;
    /** Holds the events that belong to no partition. */
    static final int RUN_SHARD = PARTITION_SHARDS;

    static final int CLOSING = -1;
    static final int HEADER_BYTES = 12;
    static final int FULL_BYTES = 32 * 1024;

    /** A monitor that has once been contended costs a look-up in a table at every use. */
    final ReentrantLock lock = new ReentrantLock();

    private byte[] bytes = new byte[256];
    private int end = HEADER_BYTES;

    boolean isFull() {
        return end >= FULL_BYTES;
    }

    boolean isEmpty() {
        return end == HEADER_BYTES;
    }

    EventBlock start(EventKind kind) {
        return number(kind.ordinal());
    }

    EventBlock message(ObservedMessage message) {
        return number(message.partition())
                .fingerprint(message.publisher())
                .number(message.sequence())
                .fingerprint(message.content());
    }

    /** Seven bits a byte, lowest first. */
    EventBlock number(long value) {
        reserve(10);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[end++] = (byte) (rest | 0x80);
        }
        bytes[end++] = (byte) rest;
        return this;
    }

    EventBlock fingerprint(long value) {
        reserve(Fingerprint.BYTES);
        for (int i = 0; i < Fingerprint.BYTES; i++) {
            bytes[end++] = (byte) (value >>> (8 * i));
        }
        return this;
    }

    EventBlock blob(byte[] value) {
        number(value.length).reserve(value.length);
        System.arraycopy(value, 0, bytes, end, value.length);
        end += value.length;
        return this;
    }

    /** Returns the finished block, which is valid until the next event is added, and starts an empty one. */
    ByteBuffer drain(int shard) {
        int length = end - HEADER_BYTES;
        var crc = new CRC32C();
        crc.update(bytes, HEADER_BYTES, length);
        var block = ByteBuffer.wrap(bytes, 0, end);
        block.putInt(0, shard).putInt(4, length).putInt(8, (int) crc.getValue());
        end = HEADER_BYTES;
        if (bytes.length > 2 * FULL_BYTES) {
            bytes = new byte[FULL_BYTES];
        }
        return block;
    }

    private void reserve(int more) {
        if (end + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, end + more));
        }
    }
}
