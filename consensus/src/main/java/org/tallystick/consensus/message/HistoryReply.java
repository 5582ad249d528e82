package org.tallystick.consensus.message;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.proof.CertifiedRange;

/** Answers a {@link HistoryQuery} with one range for each partition, for as many as fit. */
public record HistoryReply(long id, List<CertifiedRange> ranges) implements PeerMessage {
    static final int TYPE = 11;

    @Override
    public Lane lane() {
        return Lane.HISTORY;
    }

    static HistoryReply readBody(ByteReader in) {
        return new HistoryReply(in.i64(), in.list(HistoryQuery.MAX_PARTITIONS, CertifiedRange::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).i64(id).list(ranges);
    }
}
