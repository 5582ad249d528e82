package org.tallystick.client.model;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/**
 * The proof that a certified checkpoint continues the very history in which a position was saved.
 *
 * @param path null for a position before the first batch, which every history of the partition continues
 * @param positionAtCheckpoint reading from here skips what lies between, without leaving that history
 */
public record ExtensionProof(
        Position position,
        CertifiedCheckpoint checkpoint,
        @Nullable InclusionProof path,
        Position positionAtCheckpoint) {
    public ExtensionProof(Position position, CertifiedCheckpoint checkpoint, @Nullable InclusionProof path) {
        this(
                position,
                checkpoint,
                path,
                Position.after(
                        position.topicPartition(),
                        ChainHead.at(checkpoint.batch().header()),
                        checkpoint.batch().view()));
    }

    /** The client has done this already. Anybody with the roster can do it again, offline. */
    public void verify(Roster roster) throws InvalidProofException {
        ChainHead pinned = position.batch();
        InvalidProofException.check(
                positionAtCheckpoint
                        .batch()
                        .equals(ChainHead.at(checkpoint.batch().header())),
                "the position to go on from is not the checkpoint's");
        var verifier = new Verifier(roster, new SignatureCache(1));
        if (path != null) {
            verifier.verifyExtends(checkpoint, pinned.height(), pinned.hash(), path);
        } else {
            InvalidProofException.check(
                    pinned.equals(ChainHead.genesis(roster.exchange(), checkpoint.partition())),
                    "the checkpoint does not extend the position");
            verifier.verify(checkpoint);
        }
    }
}
