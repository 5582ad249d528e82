package org.tallystick.ledger.codec;

/** One array for each thread, into which input from outside the heap is copied to be read. It stays in the cache. */
final class ScratchBuffer {
    private static final int MAX_KEPT_BYTES = 4 << 20;
    private static final byte[] LENT = new byte[0];
    private static final ThreadLocal<ScratchBuffer> LOCAL = ThreadLocal.withInitial(ScratchBuffer::new);

    private byte[] kept = LENT;

    static ScratchBuffer ofThisThread() {
        return LOCAL.get();
    }

    byte[] borrow(int length) {
        if (length > kept.length) {
            return new byte[length > MAX_KEPT_BYTES ? length : Integer.highestOneBit(2 * length - 1)];
        }
        byte[] array = kept;
        kept = LENT;
        return array;
    }

    void giveBack(byte[] array) {
        if (array.length > kept.length && array.length <= MAX_KEPT_BYTES) {
            kept = array;
        }
    }
}
