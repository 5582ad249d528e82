package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.MerklePath;

/** The claim that a quorum voted for one leaf. With {@link Phase#ATTEST} it is a certificate. See {@link Verifier}. */
public record QuorumProof(Phase phase, Leaf leaf, MerklePath path, Votes votes) implements Encodable {
    public QuorumProof(Phase phase, Leaf leaf, MerklePath path, List<SignedVote> votes) {
        this(phase, leaf, path, Votes.of(votes));
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return 1 + Leaf.BYTES + path.sizeBytes() + votes.sizeBytes();
    }

    public static QuorumProof read(ByteReader in) {
        return new QuorumProof(in.oneOf(Phase.values()), Leaf.read(in), MerklePath.read(in), Votes.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(phase.ordinal()).put(leaf).put(path).put(votes);
    }
}
