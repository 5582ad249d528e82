package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/** Asks for the certified batches that follow these heights. */
public record HistoryQuery(long id, List<Height> after) implements PeerMessage {
    public static final int MAX_PARTITIONS = 256;

    /** A query with this ID wants certificates to compare, so each range of its answer ends at the first there is. */
    public static final long FOR_COMPARISON = Long.MAX_VALUE;

    static final int TYPE = 10;

    public HistoryQuery {
        requireAtMost(MAX_PARTITIONS, after);
    }

    static HistoryQuery readBody(ByteReader in) {
        return new HistoryQuery(in.i64(), in.list(MAX_PARTITIONS, Height::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).i64(id).list(after);
    }
}
