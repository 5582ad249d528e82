package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.require;
import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/**
 * Asks for the certified batches that follow these heights.
 *
 * @param until empty, or from format level 4 on a height for each of them. The asker has what lies above, so a range may end there.
 *     It is {@link Long#MAX_VALUE} where the asker has nothing
 */
public record HistoryQuery(Purpose purpose, long id, List<Height> after, List<Long> until) implements PeerMessage {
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
    static final int TYPE_WITH_ENDS = 18;

    public HistoryQuery {
        requireAtMost(MAX_PARTITIONS, after);
        require(until.isEmpty() || until.size() == after.size(), "a query lacks an end");
    }

    public HistoryQuery(Purpose purpose, long id, List<Height> after) {
        this(purpose, id, after, List.of());
    }

    static HistoryQuery readBody(ByteReader in, boolean hasEnds) {
        Purpose purpose = in.oneOf(Purpose.values());
        long id = in.i64();
        List<Height> after = in.list(MAX_PARTITIONS, Height::read);
        require(!hasEnds || !after.isEmpty(), "a query has ends, and no heights");
        return new HistoryQuery(
                purpose, id, after, hasEnds ? after.stream().map(_ -> in.i64()).toList() : List.of());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(until.isEmpty() ? TYPE : TYPE_WITH_ENDS)
                .u8(purpose.ordinal())
                .i64(id)
                .list(after);
        until.forEach(out::i64);
    }
}
