package org.tallystick.ledger.governance;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;

/** Proves a placement by its path to the root that a checkpoint of the governance log states. */
public record PlacementProof(Placement placement, InclusionProof path, CertifiedCheckpoint checkpoint)
        implements Encodable {
    /** That of the keys which vouch for it. */
    public int epoch() {
        return checkpoint.batch().header().epoch();
    }

    /** Checks that a certified checkpoint of the governance log states this placement (P10). */
    public void verify(Verifier verifier) throws InvalidProofException {
        Checkpoint stating = checkpoint.checkpoint();
        InvalidProofException.check(
                checkpoint.partition() == Catalog.GOVERNANCE_PARTITION, "the checkpoint is not of the governance log");
        InvalidProofException.check(
                path.size() == stating.placements()
                        && path.rootFrom(MerkleTree.leafHash(placement)).equals(stating.placementsRoot()),
                "the placement is not in the checkpoint");
        verifier.verify(checkpoint);
    }

    public static PlacementProof read(ByteReader in) {
        return new PlacementProof(Placement.read(in), InclusionProof.read(in), CertifiedCheckpoint.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(placement).put(path).put(checkpoint);
    }
}
