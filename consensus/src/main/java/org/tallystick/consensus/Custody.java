package org.tallystick.consensus;

import org.tallystick.ledger.log.Batch;

/**
 * Bounds, for each leader, the uncertified batches that this replica holds on that leader's word alone. No timer would
 * notice them: a batch that only one follower was shown is never locked, and none of its slices was ever asked for.
 */
final class Custody {
    /** For a batch that a quorum stands behind, or that was held before this start. */
    static final int NOBODY = -1;

    private static final int OVERHEAD_BYTES = 1024;

    private final long maxBytesEach;
    private final long[] byLeader;

    Custody(int members, long maxBytesEach) {
        this.maxBytesEach = maxBytesEach;
        byLeader = new long[members];
    }

    boolean hasRoomFor(int leader) {
        return byLeader[leader] < maxBytesEach;
    }

    void charge(int leader, Batch batch) {
        add(leader, batch.sizeBytes() + OVERHEAD_BYTES);
    }

    void release(int leader, Batch batch) {
        add(leader, -(batch.sizeBytes() + OVERHEAD_BYTES));
    }

    private void add(int leader, long bytes) {
        if (leader != NOBODY) {
            byLeader[leader] += bytes;
        }
    }
}
