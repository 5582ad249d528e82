package org.tallystick.ledger.wire;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.proof.Votes;

/**
 * Several acknowledgements and deliveries in one frame. It means just what its parts would in frames of their own. A bundle's votes are
 * as large as a small message, so a part leaves them out if they are those of the part before. Such parts are read with one {@link Votes}
 * object, which lets a verifier check the quorum once.
 *
 * @param parts a lone message of any kind, or else only such as it {@link #canHold}
 */
public record ProofFrame(List<ToClient> parts) implements Encodable {
    public static final int MAX_PARTS = 4096;

    /** Its first byte, which no {@link ToClient} has. */
    private static final int KIND = 23;

    private static final int LOGGED = 0;
    private static final int DELIVER = 1;

    /** True for an acknowledgement or a delivery whose certificate needs no anchor. */
    public static boolean canHold(ToClient message) {
        QuorumProof certificate = message instanceof ToClient.Deliver deliver
                ? deliver.range().certificate()
                : message instanceof ToClient.Logged logged
                        ? logged.proof().batch().certificate()
                        : null;
        return certificate != null && certificate.phase() == Phase.ATTEST && certificate.anchor() == null;
    }

    /** Reads any frame that a node sends a client. */
    public static List<ToClient> messagesOf(ByteReader in) {
        if (in.remaining() < 2 || in.peekU16(0) >> 8 != KIND) {
            return List.of(ToClient.read(in));
        }
        in.skip(1);
        int count = in.u16();
        MalformedException.require(count >= 2 && count <= MAX_PARTS, "a frame has too few parts or too many");
        var parts = new ArrayList<ToClient>(Math.min(count, in.remaining()));
        Votes votes = null;
        while (parts.size() < count) {
            if (in.bool()) {
                votes = Votes.read(in);
            } else if (votes == null) {
                throw new MalformedException("a frame's first part has no votes");
            }
            var certificate = new QuorumProof(Phase.ATTEST, Leaf.read(in), MerklePath.read(in), votes, null);
            parts.add(readPart(in, certificate));
        }
        return parts;
    }

    private static ToClient readPart(ByteReader in, QuorumProof certificate) {
        int kind = in.u8();
        if (kind == DELIVER) {
            var range = new CertifiedRange(in.list(Limits.MAX_RANGE_BATCHES, Batch::read), certificate);
            MalformedException.require(range.sizeBytes() <= Limits.MAX_RANGE_BYTES, "a range is too large");
            return new ToClient.Deliver(range);
        }
        MalformedException.require(kind == LOGGED, "unknown kind of part");
        return new ToClient.Logged(
                new SliceProof(
                        SliceHeader.read(in),
                        Authorship.read(in),
                        in.u32(),
                        MerklePath.read(in),
                        new CertifiedHeader(in.list(Limits.MAX_RANGE_BATCHES, BatchHeader::read), certificate)),
                in.list(Limits.MAX_SLICE_RECORDS, Digest::read));
    }

    /** A lone part is written as the plain message. */
    @Override
    public void write(ByteWriter out) {
        if (parts.size() == 1) {
            out.put(parts.get(0));
            return;
        }
        out.u8(KIND).u16(parts.size());
        Votes last = null;
        for (int i = 0; i < parts.size(); i++) {
            if (parts.get(i) instanceof ToClient.Deliver deliver) {
                last = writeCertificate(out, deliver.range().certificate(), last);
                out.u8(DELIVER).list(deliver.range().batches());
            } else {
                var logged = (ToClient.Logged) parts.get(i);
                SliceProof proof = logged.proof();
                last = writeCertificate(out, proof.batch().certificate(), last);
                out.u8(LOGGED).put(proof.header()).put(proof.authorship()).u32(proof.recordsBefore());
                out.put(proof.path()).list(proof.batch().chain()).list(logged.recordHashes());
            }
        }
    }

    /** The certificates of one bundle share their object, so equal votes need not be compared. */
    @SuppressWarnings("ReferenceEquality")
    private static Votes writeCertificate(ByteWriter out, QuorumProof certificate, @Nullable Votes last) {
        out.optional(certificate.votes() == last ? null : certificate.votes());
        out.put(certificate.leaf()).put(certificate.path());
        return certificate.votes();
    }
}
