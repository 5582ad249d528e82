package org.tallystick.consensus;

import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** One leaf of one round, and how far this replica has got with it. */
final class Slot {
    /** What a slot costs in memory beyond its batch. */
    private static final int OVERHEAD_BYTES = 512;

    final Round round;
    final int index;
    final Leaf leaf;
    final Batch batch;
    /** True if its slices are known to come from their publishers. */
    final boolean isAdmitted;
    /** True if a tag may have stood in for a signature. */
    final boolean hasTags;

    /** Null until the governance log has created it here. */
    @Nullable
    Partition partition;

    /** The chain's {@link Chain#rewinds} when it backed this batch. While they agree, it still does. */
    long backedAt = -1;

    boolean isRejected;
    boolean isPrepared;
    boolean isLocked;
    boolean isAttested;
    boolean isClosed;

    Slot(Round round, int index, Proposal.Entry entry, boolean isAdmitted) {
        this.round = round;
        this.index = index;
        this.batch = entry.batch();
        this.leaf = Leaf.of(entry.view(), batch);
        this.hasTags = entry.hasTags();
        this.isAdmitted = isAdmitted;
    }

    int votes(Phase phase) {
        return round.voteCount(phase).votesFor(index);
    }

    int costBytes() {
        return batch.sizeBytes() + OVERHEAD_BYTES;
    }
}
