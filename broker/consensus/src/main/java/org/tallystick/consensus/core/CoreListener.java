package org.tallystick.consensus.core;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.QuorumProof;

/** What the core tells the heuristics, at the moment when it happens. A listener may read the core, and may ask for a view. */
public interface CoreListener {
    /** How a replica has come to enter a view. */
    enum Cause {
        QUORUM_ASKED,
        /** A new view message or a lock has shown that a quorum is there. */
        PROOF,
        /** It is the first of a recovery, or of a generation. */
        RECOVERY
    }

    /** The core has the partition looked at again only if the core itself has work there. */
    void onCertified(Partition partition, List<Batch> batches);

    /** Batches are certified in this step that this replica saw being proposed, and so has not met in catching up. */
    void onLiveBatches(int leader, List<Batch> batches);

    // These come before a round's steps, so that the listener can bring what they need into the processor's cache.

    default void beforePreparing(Proposal proposal) {}

    default void beforeVoting(@Nullable Slot[] slots) {}

    default void beforeCertifying(@Nullable Slot[] slots) {}

    /** The partition has jumped to a trim point. */
    void onSkipped(Partition partition);

    /** A batch that was held on this member's word will not be certified. */
    void onAbandoned(Batch batch, int member);

    /** A peer has shown a quorum's proof, which the core has yet to take or refuse. */
    void onProof(Partition partition, QuorumProof proof, List<Batch> batches);

    /** A certificate contradicts this replica's own commit at that height, so more than f members have lied. */
    void onFork(Partition partition, long height, QuorumProof proof, List<Batch> batches);

    void onAsk(int member, Partition partition, long view, boolean blames);

    /** More than f members ask for this later view, so an honest one does, and this replica should too. */
    void onViewWanted(Partition partition, long view, boolean blames);

    void onEntered(Partition partition, int formerLeader, Cause cause);

    /** To start its view the replica needs these members' locks. */
    void onLocksMissing(Partition partition, List<Integer> members);

    /** One more batch of the governance log has been applied, and has created these partitions. */
    void onGovernance(List<Partition> created);

    /** In a following group: this much of the governance log is on the disk, and peers may now be told so. */
    void onGovernanceSynced(long height);

    /** The roster has changed, which may have voided credentials. */
    void onEpoch();

    /** The replica has learned of a recovery from its peers. */
    void onRecovery();
}
