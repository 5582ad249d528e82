package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Proves one batch's header. The chain runs from it to the header that the certificate names, usually itself. */
public record CertifiedHeader(List<BatchHeader> chain, QuorumProof certificate) implements Encodable {
    public CertifiedHeader {
        MalformedException.require(!chain.isEmpty(), "a proof has no header");
    }

    public static CertifiedHeader of(CertifiedRange range, int batchIndex) {
        var chain = new BatchHeader[range.batches().size() - batchIndex];
        for (int i = 0; i < chain.length; i++) {
            chain[i] = range.batches().get(batchIndex + i).header();
        }
        return new CertifiedHeader(List.of(chain), range.certificate());
    }

    public BatchHeader header() {
        return chain.get(0);
    }

    /** The view that its certificate names. */
    public long view() {
        return certificate.leaf().view();
    }

    /** The number of the last recovery before its certificate was made, or 0. */
    public long recovery() {
        return LeaderSchedule.recoveryOf(view());
    }

    /** True if it is later in the log. A batch from before a recovery may be higher, if that recovery gave it up. */
    public boolean isLaterThan(long otherRecovery, long otherHeight) {
        return recovery() != otherRecovery ? recovery() > otherRecovery : header().height() > otherHeight;
    }

    public static CertifiedHeader read(ByteReader in) {
        return new CertifiedHeader(in.list(Limits.MAX_RANGE_BATCHES, BatchHeader::read), QuorumProof.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.list(chain).put(certificate);
    }
}
