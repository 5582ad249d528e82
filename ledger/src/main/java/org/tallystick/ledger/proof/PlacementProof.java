package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.governance.Placement;

/** Proves a placement by its path to the root that a checkpoint of the governance log states. */
public record PlacementProof(Placement placement, InclusionProof path, CertifiedCheckpoint checkpoint)
        implements Encodable {
    /** That of the keys which vouch for it. */
    public int epoch() {
        return checkpoint.batch().header().epoch();
    }

    public static PlacementProof read(ByteReader in) {
        return new PlacementProof(Placement.read(in), InclusionProof.read(in), CertifiedCheckpoint.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(placement).put(path).put(checkpoint);
    }
}
