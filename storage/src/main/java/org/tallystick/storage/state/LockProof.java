package org.tallystick.storage.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.Quorum;
import org.tallystick.ledger.proof.QuorumProof;

/** A partition's lock. Most are replaced before anyone asks for their proof, so it is cut only on demand. */
final class LockProof {
    private final int index;
    private @Nullable Quorum quorum;
    private @Nullable QuorumProof proof;

    LockProof(Quorum quorum, int index) {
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
            proof = quorum.proofOf(index);
            quorum = null;
        }
        return Objects.requireNonNull(proof);
    }
}
