package org.tallystick.consensus.core;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Group;

/** One leaf of one round, and how far this replica has got with it. */
public final class Slot {
    /** What a slot costs in memory beyond its batch. */
    private static final int OVERHEAD_BYTES = 512;

    final Round round;
    final int index;
    public final Leaf leaf;
    public final Batch batch;
    /** True if its slices are known to come from their publishers. This has nothing to do with admission control. */
    final boolean isAdmitted;
    /** True if a tag may have stood in for a signature. It is not found out for a topic that is known to allow that. */
    final boolean hasTags;

    final int costBytes;
    final boolean isCheckpoint;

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

    Slot(Round round, int index, Proposal.Entry entry, boolean isAdmitted, boolean mayRefuseTags) {
        this.round = round;
        this.index = index;
        this.batch = entry.batch();
        this.leaf = Leaf.of(entry.view(), batch);
        this.costBytes = batch.sizeBytes() + OVERHEAD_BYTES;
        this.isCheckpoint = batch.checkpoint() != null;
        this.hasTags = mayRefuseTags && entry.hasTags();
        this.isAdmitted = isAdmitted;
    }

    int votes(Phase phase) {
        return round.voteCount(phase).votesFor(index);
    }

    /** True for a checkpoint that voters may refuse for its date, though all clocks are as close as P8 asks. */
    public boolean needsCloseClocks() {
        Checkpoint checkpoint = batch.checkpoint();
        return checkpoint != null && checkpoint.retention().clockSlackMillis() < Retention.MAX_CLOCK_SLACK_MILLIS;
    }

    public @Nullable Partition partition() {
        return partition;
    }

    public int proposer() {
        return round.proposer;
    }

    public boolean isPrepared() {
        return isPrepared;
    }

    public boolean isLocked() {
        return isLocked;
    }

    /** True once a quorum has attested it, so that it lacks nothing but its parent. */
    public boolean hasCertificate() {
        return votes(Phase.ATTEST) >= round.quorum;
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** They may be fewer than a quorum. There is one of each member, who may have voted on the bundle's leaves a few at a time. */
    public QuorumProof votesSeen(Phase phase) {
        List<SignedVote> votes = Quorum.pick(round.voteCount(phase).votes(), Group.MAX_SIZE, index);
        votes.sort(Comparator.comparingInt(SignedVote::signer));
        return new QuorumProof(phase, leaf, round.bundle.pathOf(index), votes);
    }
}
