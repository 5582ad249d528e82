package org.tallystick.ledger.log;

import java.util.BitSet;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.roster.Group;

/**
 * The rows of sequence numbers that a checkpoint removes. A row goes only once every later batch must refuse its ID, or an old
 * slice could be logged again (P4). The rows are listed, so that a replica can take the checkpoint before it has the governance
 * height that revoked them.
 *
 * <p>Expired rows go in two steps, at least {@link #GRACE_MILLIS} apart: one checkpoint notes its time, and a later one removes
 * what had expired by then. So however long the partition has stood still, some checkpoint after an ID's expiry still has its
 * row, and proves how far the ID came.
 *
 * @param removedUpToMillis no row that expires later has been removed for its age, by this checkpoint or an earlier one
 * @param notedAtMillis the time that was noted last
 * @param rows the places of the rows that go, in the table of the checkpoint's {@code here}
 * @param ended by rising member, what is remembered of the rows that have gone before their time, here or earlier
 */
public record RowRemoval(long removedUpToMillis, long notedAtMillis, BitSet rows, List<EndedRows> ended)
        implements Encodable {
    public static final long GRACE_MILLIS = 60_000;

    public static final RowRemoval NONE = new RowRemoval(0, 0, new BitSet());

    /** For a partition in which no ID has been ended. */
    public RowRemoval(long removedUpToMillis, long notedAtMillis, BitSet rows) {
        this(removedUpToMillis, notedAtMillis, rows, List.of());
    }

    /** The times for the next checkpoint, with no rows yet. */
    public RowRemoval next(long timeMillis) {
        return timeMillis >= notedAtMillis + GRACE_MILLIS
                ? new RowRemoval(notedAtMillis, timeMillis, new BitSet(), ended)
                : with(new BitSet());
    }

    public RowRemoval with(BitSet otherRows) {
        return new RowRemoval(removedUpToMillis, notedAtMillis, otherRows, ended);
    }

    public RowRemoval remembering(List<EndedRows> otherEnded) {
        return new RowRemoval(removedUpToMillis, notedAtMillis, rows, otherEnded);
    }

    /** True if the ID's row may have been removed for a decision that this governance log does not have. */
    public boolean bars(RowKey key, EndedRows.Decisions log) {
        for (int i = 0; i < ended.size(); i++) {
            if (ended.get(i).bars(key, log)) {
                return true;
            }
        }
        return false;
    }

    /** When the next checkpoint is due for the sake of a row with this expiry. */
    public long dueAtMillis(long expiresAtMillis) {
        return Math.max(expiresAtMillis, notedAtMillis + GRACE_MILLIS);
    }

    public static RowRemoval read(ByteReader in) {
        long removedUpToMillis = in.u64();
        long notedAtMillis = in.u64();
        byte[] rows = in.bytes(Limits.MAX_ROWS_PER_PARTITION / Byte.SIZE);
        MalformedException.require(rows.length == 0 || rows[rows.length - 1] != 0, "a set of rows ends in a zero");
        return new RowRemoval(
                removedUpToMillis, notedAtMillis, BitSet.valueOf(rows), in.list(Group.MAX_SIZE, EndedRows::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(removedUpToMillis).i64(notedAtMillis).bytes(rows.toByteArray()).list(ended);
    }
}
