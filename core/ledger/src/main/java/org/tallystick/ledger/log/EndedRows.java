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
 * <p>A set of credentials has 64 bits, so that it never grows. It may hold too many, but only the member's own.
 *
 * @param height of the last governance batch on which a removal has rested
 * @param chainHash of that batch, which stands for all the earlier ones too
 * @param credentials those that have had a row removed on the word of that governance log
 * @param barred those whose decisions had been lost already when it was written
 */
public record EndedRows(int member, long height, Digest chainHash, long credentials, long barred) implements Encodable {
    /** The governance log as the caller has it. */
    public interface Decisions {
        boolean hasRevision(long height, Digest chainHash);
    }

    /** The key's credential, as a set. */
    public static long credentialOf(RowKey key) {
        return 1L << ((key.name() ^ key.signer()) & (Long.SIZE - 1));
    }

    /** True if the ID may have had a row, and that log does not show why it has none. */
    public boolean bars(RowKey key, Decisions log) {
        long credential = key.member() == member ? credentialOf(key) : 0;
        return (barred & credential) != 0 || ((credentials & credential) != 0 && !log.hasRevision(height, chainHash));
    }

    /** What is remembered after a further removal of the same member's rows. The log must reach both heights. */
    public EndedRows followedBy(EndedRows next, Decisions log) {
        if (!log.hasRevision(height, chainHash)) {
            return new EndedRows(member, next.height, next.chainHash, next.credentials, barred | credentials);
        }
        EndedRows later = next.height > height ? next : this;
        return new EndedRows(member, later.height, later.chainHash, credentials | next.credentials, barred);
    }

    public static EndedRows read(ByteReader in) {
        return new EndedRows(in.u8(), in.u64(), Digest.read(in), in.i64(), in.i64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(member).i64(height).put(chainHash).i64(credentials).i64(barred);
    }
}
