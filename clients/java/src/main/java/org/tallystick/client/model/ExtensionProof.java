package org.tallystick.client.model;

import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;
import org.tallystick.ledger.roster.Roster;

/** The proof that a certified checkpoint continues the very history in which a position was saved. */
public record ExtensionProof(Position position, CertifiedCheckpoint checkpoint, InclusionProof path) {
    /** The client has done this already. Anybody with the roster can do it again, offline. */
    public void verify(Roster roster) throws InvalidProofException {
        ChainHead pinned = position.batch();
        new Verifier(roster, new SignatureCache(1)).verifyExtends(checkpoint, pinned.height(), pinned.hash(), path);
    }

    /** Reading from here skips what lies between, without leaving that history. */
    public Position positionAtCheckpoint() {
        return Position.after(
                position.topicPartition(), ChainHead.at(checkpoint.batch().header()));
    }
}
