package org.tallystick.storage.state;

import java.util.function.Supplier;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;

/** A partition's lock. Most are replaced before anyone asks for their proof, so it is cut only on demand. */
final class LockProof {
    private final Leaf leaf;
    private volatile Supplier<QuorumProof> source;

    LockProof(Leaf leaf, Supplier<QuorumProof> source) {
        this.leaf = leaf;
        this.source = source;
    }

    static LockProof of(QuorumProof proof) {
        return new LockProof(proof.leaf(), () -> proof);
    }

    Leaf leaf() {
        return leaf;
    }

    /** Also lets go of the bundle, which an idle partition would otherwise keep in memory for ever. */
    QuorumProof cut() {
        QuorumProof proof = source.get();
        source = () -> proof;
        return proof;
    }
}
