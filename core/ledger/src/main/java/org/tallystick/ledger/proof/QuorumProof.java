package org.tallystick.ledger.proof;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerklePath;

/** The claim that a quorum voted for one leaf. With {@link Phase#ATTEST} it is a certificate. See {@link Verifier}. */
public record QuorumProof(
        Phase phase,
        Leaf leaf,
        MerklePath path,
        Votes votes,
        @Nullable Anchor anchor) implements Encodable {
    /** In place of the phase, for a certificate that an anchor follows. */
    private static final int ANCHORED = 3;

    public QuorumProof {
        MalformedException.require(anchor == null || phase == Phase.ATTEST, "only a certificate can have an anchor");
    }

    public QuorumProof(Phase phase, Leaf leaf, MerklePath path, List<SignedVote> votes) {
        this(phase, leaf, path, Votes.of(votes), null);
    }

    public QuorumProof with(@Nullable Anchor other) {
        return anchor == null && other == null ? this : new QuorumProof(phase, leaf, path, votes, other);
    }

    /**
     * What its anchor's certificate is for, or else its own leaf. An anchor does not prove the view of the certificate that rests on
     * it, so whoever refuses a batch by its view must judge this leaf too.
     */
    public Leaf anchorLeaf() {
        return anchor == null ? leaf : anchor.checkpoint().batch().certificate().leaf();
    }

    /** As it is stored. An anchor is made afresh for each reader, since it too grows old. */
    public QuorumProof bare() {
        return with(null);
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return 1 + Leaf.BYTES + path.sizeBytes() + votes.sizeBytes() + (anchor == null ? 0 : anchor.encode().length);
    }

    public static QuorumProof read(ByteReader in) {
        if (in.peekU16(0) >> 8 != ANCHORED) {
            return readBare(in);
        }
        in.skip(1);
        return new QuorumProof(Phase.ATTEST, Leaf.read(in), MerklePath.read(in), Votes.read(in), Anchor.read(in));
    }

    static QuorumProof readBare(ByteReader in) {
        return new QuorumProof(Phase.read(in), Leaf.read(in), MerklePath.read(in), Votes.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(anchor == null ? phase.ordinal() : ANCHORED).put(leaf).put(path).put(votes);
        if (anchor != null) {
            out.put(anchor);
        }
    }
}
