package org.tallystick.consensus.core;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** The locks and certificates that one step finds in one round. They are journalled together, so the votes go once. */
final class RoundProofs {
    /** One leaf's own proof takes about as much room as this many leaves of a bundle. */
    private static final int LEAVES_PER_PROOF = 24;

    private record Found(Quorum quorum, IntFunction<QuorumProof> proofs, BitSet indexes) {}

    private final Round round;
    private final @Nullable Found[] byPhase = new Found[Round.PHASES];

    RoundProofs(Round round) {
        this.round = round;
    }

    /** Returns the proofs of that phase, by index. */
    IntFunction<QuorumProof> add(Phase phase, int index) {
        Found entry = byPhase[phase.ordinal()];
        if (entry == null) {
            Quorum quorum = round.quorum(phase);
            entry = new Found(quorum, quorum.proofs(), new BitSet(round.slots.length));
            byPhase[phase.ordinal()] = entry;
        }
        entry.indexes().set(index);
        return entry.proofs();
    }

    void journal(GroupCommit groupCommit) {
        for (Found entry : byPhase) {
            if (entry == null) {
                continue;
            }
            if (entry.indexes().cardinality() * LEAVES_PER_PROOF <= round.slots.length) {
                entry.indexes().stream()
                        .forEach(i -> groupCommit.record(
                                new JournalRecord.Adopted(entry.quorum().proofOf(i))));
            } else {
                groupCommit.record(new JournalRecord.Proven(entry.quorum().cutTo(entry.indexes()), entry.indexes()));
            }
        }
    }
}
