package org.tallystick.serving;

import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.SliceProof;

/**
 * Where a shard's latest acknowledged records lie, so that a resend needs no search of the log. An entry is only a hint, and whoever uses it
 * must find the record in that batch. Later entries push earlier ones out.
 */
final class RecentSlices {
    static final long UNKNOWN = 0;

    /** The table grows while it is in use, up to half a minute of a busy node's acknowledgements. */
    private static final int FIRST_ENTRIES = 1 << 9;

    private static final int MAX_ENTRIES = 1 << 18;
    private static final int GROWTH = 8;

    /** A long slice is nearly always sent again from its start. */
    private static final int RECORDS_NOTED = 4;

    private static final int HEIGHT_BITS = 40;
    private static final long HEIGHT_MASK = (1L << HEIGHT_BITS) - 1;
    private static final long MIXER = 0x9e3779b97f4a7c15L;

    /** Each has a height, below the top bits of its key. */
    private long[] entries = new long[FIRST_ENTRIES];

    private long added;

    void add(SliceProof logged) {
        if (++added > entries.length / GROWTH && entries.length < MAX_ENTRIES) {
            entries = new long[GROWTH * entries.length];
        }
        SliceHeader slice = logged.header();
        for (int i = 0; i < Math.min(slice.count(), RECORDS_NOTED); i++) {
            long key = keyOf(slice, slice.firstSequence() + i);
            entries[slotOf(key)] =
                    (key & ~HEIGHT_MASK) | (logged.batch().header().height() & HEIGHT_MASK);
        }
    }

    /** The likely height of the batch that holds the slice's first sequence number, or {@link #UNKNOWN}. */
    long heightOf(SliceHeader slice) {
        long key = keyOf(slice, slice.firstSequence());
        long entry = entries[slotOf(key)];
        return (entry ^ key) >>> HEIGHT_BITS == 0 ? entry & HEIGHT_MASK : UNKNOWN;
    }

    private static long keyOf(SliceHeader slice, long sequence) {
        long key = ((long) slice.publisher().hashCode() << Integer.SIZE | slice.partition()) * MIXER;
        return ((key ^ key >>> Integer.SIZE) + sequence) * MIXER;
    }

    private int slotOf(long key) {
        return (int) (key >>> Short.SIZE) & (entries.length - 1);
    }
}
