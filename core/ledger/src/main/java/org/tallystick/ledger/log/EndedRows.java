package org.tallystick.ledger.log;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * All that a partition remembers of one member's rows that it has removed because the governance log ended their IDs. A recovery
 * can lose that decision and keep the partition. Nothing else would then refuse those IDs, and their slices could be logged
 * again (P4). So they may begin no row unless the governance log still has the decision.
 *
 * <p>Each set may cover too many IDs, but only the member's own.
 *
 * @param endings the latest by rising height. A recovery loses the end of a log, so they are kept apart, and the first stands for all the earlier ones
 * @param barred the IDs whose decisions had been lost already when it was written
 */
public record EndedRows(int member, List<Ending> endings, EndedIds barred) implements Encodable {
    static final int MOST_ENDINGS = 4;

    /** The governance log as the caller has it. */
    public interface Decisions {
        boolean hasRevision(long height, Digest chainHash);
    }

    /** The IDs whose rows were removed on the word of the governance log up to this batch. */
    public record Ending(long height, Digest chainHash, EndedIds ids) implements Encodable {
        private boolean isLostFrom(Decisions log) {
            return !log.hasRevision(height, chainHash);
        }

        private Ending covering(Ending notLater) {
            return new Ending(height, chainHash, ids.and(notLater.ids));
        }

        static Ending read(ByteReader in) {
            return new Ending(in.u64(), Digest.read(in), EndedIds.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(height).put(chainHash).put(ids);
        }
    }

    /** For one row, which that governance batch has ended. */
    public static EndedRows of(RowKey key, long height, Digest chainHash) {
        return new EndedRows(key.member(), List.of(new Ending(height, chainHash, EndedIds.of(key))), EndedIds.NONE);
    }

    /** True if the ID may have had a row, and that log does not show why it has none. */
    public boolean bars(RowKey key, Decisions log) {
        return key.member() == member
                && (barred.covers(key)
                        || endings.stream().anyMatch(ending -> ending.isLostFrom(log) && ending.ids.covers(key)));
    }

    /** What is remembered after a further removal of the same member's rows, whatever their order. The log must reach all heights. */
    public EndedRows followedBy(EndedRows next, Decisions log) {
        EndedIds lost = barred.and(next.barred);
        var kept = new TreeMap<Long, Ending>();
        for (Ending ending :
                Stream.concat(endings.stream(), next.endings.stream()).toList()) {
            if (ending.isLostFrom(log)) {
                lost = lost.and(ending.ids);
            } else {
                kept.merge(ending.height, ending, Ending::covering);
            }
        }
        while (kept.size() > MOST_ENDINGS) {
            Ending oldest = kept.pollFirstEntry().getValue();
            kept.merge(kept.firstKey(), oldest, Ending::covering);
        }
        return new EndedRows(member, List.copyOf(kept.values()), lost);
    }

    public static EndedRows read(ByteReader in) {
        return new EndedRows(in.u8(), in.list(MOST_ENDINGS, Ending::read), EndedIds.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member).list(endings).put(barred);
    }
}
