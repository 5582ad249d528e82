package org.tallystick.ledger.proof;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** One member's vote on a bundle. The phase and the bundle are given by whatever holds it. */
public record SignedVote(LeafSet leaves, StatementProof statementProof) implements Encodable {
    public int signer() {
        return statementProof.signer();
    }

    public static SignedVote read(ByteReader in) {
        return new SignedVote(LeafSet.read(in), StatementProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(leaves).put(statementProof);
    }
}
