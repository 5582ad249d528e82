package org.tallystick.client.audit;

import org.tallystick.ledger.proof.QuorumProof;

/** What the members say when they are asked to tie a batch to the present keys. */
public sealed interface Anchoring {
    /** @param certificate the batch's own, under its log's latest checkpoint */
    record Anchored(QuorumProof certificate) implements Anchoring {}

    enum Missing implements Anchoring {
        /** A quorum shows that the log does not hold the batch. It has expired, a recovery has lost it, or it was never there. */
        DENIED,
        /** More members than may lie say that the app may not read that log. That says nothing of the batch. */
        REFUSED,
        /** Too few have answered, or no checkpoint covers the batch yet. That says nothing of it either. */
        UNANSWERED
    }

    default QuorumProof orElse(QuorumProof other) {
        return this instanceof Anchored anchored ? anchored.certificate() : other;
    }
}
