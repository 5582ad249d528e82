package org.tallystick.consensus;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** The locks and certificates that one step finds in one round. They are journalled together, so the votes go once. */
final class Proofs {
    /** One leaf's own proof takes about as much room as this many leaves of a bundle. */
    private static final int LEAVES_PER_PROOF = 24;

    private record Found(Quorum quorum, BitSet indexes) {}

    private final Round round;
    private final int quorumSize;
    private final Map<Phase, Found> found = new EnumMap<>(Phase.class);

    Proofs(Round round, int quorumSize) {
        this.round = round;
        this.quorumSize = quorumSize;
    }

    Supplier<QuorumProof> add(Phase phase, int index) {
        Found entry = found.computeIfAbsent(phase, _ -> new Found(round.quorum(phase, quorumSize), new BitSet()));
        entry.indexes().set(index);
        Quorum quorum = entry.quorum();
        return () -> quorum.proofOf(index);
    }

    void journal(Outbox outbox) {
        for (Found entry : found.values()) {
            if (entry.indexes().cardinality() * LEAVES_PER_PROOF < round.slots.length) {
                entry.indexes().stream()
                        .forEach(i -> outbox.record(
                                new JournalRecord.Adopted(entry.quorum().proofOf(i))));
            } else {
                outbox.record(new JournalRecord.Proven(entry.quorum(), entry.indexes()));
            }
        }
    }
}
