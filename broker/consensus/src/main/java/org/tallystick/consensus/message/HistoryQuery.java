package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/** Asks for the certified batches that follow these heights. */
public record HistoryQuery(Purpose purpose, long id, List<Height> after) implements PeerMessage {
    public static final int MAX_PARTITIONS = 256;

    /** The reply repeats it, and so reaches the part of the node that asked. */
    public enum Purpose {
        /** The asker lacks these batches. */
        CATCH_UP,
        /** The asker wants certificates to compare with its own, so each range of the reply ends at the first there is. */
        COMPARISON,
        /** The asker's stored copy is damaged, so the reply goes to its store. */
        REPAIR
    }

    static final int TYPE = 10;

    public HistoryQuery {
        requireAtMost(MAX_PARTITIONS, after);
    }

    static HistoryQuery readBody(ByteReader in) {
        return new HistoryQuery(in.oneOf(Purpose.values()), in.i64(), in.list(MAX_PARTITIONS, Height::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(purpose.ordinal()).i64(id).list(after);
    }
}
