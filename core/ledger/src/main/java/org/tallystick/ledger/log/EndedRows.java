package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;

/**
 * All that a partition remembers of one member's rows that it has removed because the governance log ended their IDs. A recovery
 * can lose that decision and keep the partition. Nothing else would then refuse those IDs, and their slices could be logged
 * again (P4). So their credentials may begin no row unless the governance log still has the decision.
 *
 * <p>Each set may cover too many IDs, but only the member's own.
 *
 * @param height of the last governance batch on which a removal has rested
 * @param chainHash of that batch, which stands for all the earlier ones too
 * @param credentials those that have had a row removed on the word of that governance log
 * @param barred those whose decisions had been lost already when it was written
 */
public record EndedRows(int member, long height, Digest chainHash, EndedIds credentials, EndedIds barred)
        implements Encodable {
    /** The governance log as the caller has it. */
    public interface Decisions {
        boolean hasRevision(long height, Digest chainHash);
    }

    /** For one row, which that governance batch has ended. */
    public static EndedRows of(RowKey key, long height, Digest chainHash) {
        return new EndedRows(key.member(), height, chainHash, EndedIds.of(key), EndedIds.NONE);
    }

    /** True if the ID may have had a row, and that log does not show why it has none. */
    public boolean bars(RowKey key, Decisions log) {
        return key.member() == member
                && (barred.covers(key) || (!log.hasRevision(height, chainHash) && credentials.covers(key)));
    }

    /** What is remembered after a further removal of the same member's rows. The log must reach both heights. */
    public EndedRows followedBy(EndedRows next, Decisions log) {
        if (!log.hasRevision(height, chainHash)) {
            return new EndedRows(member, next.height, next.chainHash, next.credentials, barred.and(credentials));
        }
        EndedRows later = next.height > height ? next : this;
        return new EndedRows(member, later.height, later.chainHash, credentials.and(next.credentials), barred);
    }

    public static EndedRows read(ByteReader in) {
        return new EndedRows(in.u8(), in.u64(), Digest.read(in), EndedIds.read(in), EndedIds.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member).i64(height).put(chainHash).put(credentials).put(barred);
    }
}
