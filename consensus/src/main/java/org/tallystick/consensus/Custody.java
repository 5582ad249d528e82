package org.tallystick.consensus;

import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;

/**
 * Bounds, for each leader, the uncertified batches that this replica holds on that leader's word alone. No timer would
 * notice them: a batch that only one follower was shown is never locked, and none of its slices was ever asked for.
 */
final class Custody {
    /** For a batch that a quorum stands behind, or that was held before this start. */
    static final int NOBODY = -1;

    /** Well above what an honest leader has under way, as it stops at a third of its allowance of rounds. */
    private static final long MAX_BYTES_PER_LEADER = 64L * Limits.MIB;

    private static final int OVERHEAD_BYTES = 1024;

    private final long[] byLeader;

    Custody(int members) {
        byLeader = new long[members];
    }

    boolean hasRoomFor(int leader) {
        return byLeader[leader] < MAX_BYTES_PER_LEADER;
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
