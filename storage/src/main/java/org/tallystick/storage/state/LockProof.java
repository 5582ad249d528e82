package org.tallystick.storage.state;

import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.proof.QuorumProof;

/** A partition's lock. Most are replaced before anyone asks for their proof, so it is cut only on demand. */
final class LockProof {
    private final int index;
    private @Nullable IntFunction<QuorumProof> quorum;
    private @Nullable QuorumProof proof;

    LockProof(IntFunction<QuorumProof> quorum, int index) {
        this.quorum = quorum;
        this.index = index;
    }

    LockProof(QuorumProof proof) {
        this.proof = proof;
        this.index = 0;
    }

    /** Also lets go of the bundle, which an idle partition would otherwise keep in memory for ever. */
    synchronized QuorumProof cut() {
        if (quorum != null) {
            proof = quorum.apply(index);
            quorum = null;
        }
        return Objects.requireNonNull(proof);
    }
}
