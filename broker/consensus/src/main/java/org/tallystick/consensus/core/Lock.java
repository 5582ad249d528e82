package org.tallystick.consensus.core;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/**
 * The highest leaf that a replica knows a quorum to have prepared. A certificate counts, as it implies such a quorum.
 * A replica holds every batch up to its lock.
 *
 * @param proof null only for the lock that a partition is born with, and returns to if a recovery gives up its own
 */
public record Lock(Leaf leaf, @Nullable Supplier<QuorumProof> proof) {
    static Lock at(ChainHead genesis) {
        return new Lock(new Leaf(genesis.partition(), 0, 0, genesis.hash()), null);
    }

    static Lock of(QuorumProof proof) {
        return new Lock(proof.leaf(), () -> proof);
    }
}
