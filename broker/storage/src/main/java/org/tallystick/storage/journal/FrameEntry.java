package org.tallystick.storage.journal;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/**
 * What a record does to the store's memory. An append makes these while it writes, and a restart while it reads, so both are applied
 * by the same code. A record for one leaf is like one for a bundle of one.
 */
public sealed interface FrameEntry {
    /** @param position of the batch's record in the journal */
    record Holding(BatchNote batch, long position) implements FrameEntry {}

    /** The leaves at {@code indexes} become their partitions' last prepared ones, or their last committed ones. */
    record OwnVotes(boolean areCommits, Leaves leaves, BitSet indexes) implements FrameEntry {
        static OwnVotes on(boolean isCommit, Leaf leaf) {
            return new OwnVotes(isCommit, Leaves.of(leaf), onlyFirst());
        }
    }

    /**
     * A quorum voted for the leaves at {@code indexes}.
     *
     * @param byIndex cuts a leaf's proof
     * @param record from which they can be read again
     */
    record Proofs(Phase phase, Leaves leaves, BitSet indexes, IntFunction<QuorumProof> byIndex, Extent record)
            implements FrameEntry {
        static Proofs of(QuorumProof proof, Extent record) {
            return new Proofs(proof.phase(), Leaves.of(proof.leaf()), onlyFirst(), _ -> proof, record);
        }
    }

    /** Any record that is about neither batches nor votes. */
    record Other(JournalRecord record) implements FrameEntry {}

    private static BitSet onlyFirst() {
        return BitSet.valueOf(new long[] {1});
    }
}
