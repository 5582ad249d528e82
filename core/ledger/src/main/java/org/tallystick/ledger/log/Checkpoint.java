package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * What a batch holds in place of slices. It takes a height but no offset.
 *
 * @param here the log up to the batch before this one
 * @param start the trim point: batches up to its height may be dropped. It is genesis, or some checkpoint's {@code here}
 * @param retention the topic's, at the batch's governance height. A replica can thus take the batch before it has that height.
 * @param placementsRoot of the tree of all {@code placements} at the batch's governance height. Only the governance log's checkpoints state any
 * @param recovery the number of group 0's last recovery, or 0. Only the governance log's checkpoints state it
 * @param watchedMillis how much of the time since the last checkpoint counts towards the retention, by the voters' monotonic clocks.
 *     The first that states it takes time back. It is {@link #UNWATCHED} below level 3, and in the governance log
 */
public record Checkpoint(
        Snapshot here,
        Snapshot start,
        Retention retention,
        int placements,
        Digest placementsRoot,
        int recovery,
        RowRemoval removal,
        long watchedMillis)
        implements Encodable {
    public static final long UNWATCHED = Long.MIN_VALUE;

    /** Set beside the recovery if the watched time follows. Level 2 refuses such a number. */
    private static final int IS_WATCHED = 1 << 30;

    public Checkpoint {
        require(recovery >= 0 && recovery <= LeaderSchedule.MAX_RECOVERY, "a checkpoint's recovery is out of range");
        require(
                watchedMillis == UNWATCHED || Math.abs(watchedMillis) <= Retention.UNLIMITED,
                "a checkpoint's watched time is out of range");
    }

    /** One that states no placements and no recovery. */
    public Checkpoint(Snapshot here, Snapshot start, Retention retention, RowRemoval removal) {
        this(here, start, retention, 0, Accumulator.EMPTY_ROOT, 0, removal, UNWATCHED);
    }

    /** One that also removes no row. */
    public Checkpoint(Snapshot here, Snapshot start, Retention retention) {
        this(here, start, retention, RowRemoval.NONE);
    }

    /** The same, stating a tree of placements. */
    public Checkpoint stating(int count, Digest root) {
        return new Checkpoint(here, start, retention, count, root, recovery, removal, watchedMillis);
    }

    /** The same, stating that recovery. */
    public Checkpoint afterRecovery(int number) {
        return new Checkpoint(here, start, retention, placements, placementsRoot, number, removal, watchedMillis);
    }

    /** The same, stating that watched time. */
    public Checkpoint watchedFor(long millis) {
        return new Checkpoint(here, start, retention, placements, placementsRoot, recovery, removal, millis);
    }

    /** The same, with that trim point. */
    public Checkpoint trimmingTo(Snapshot point) {
        return new Checkpoint(here, point, retention, placements, placementsRoot, recovery, removal, watchedMillis);
    }

    /** The same, but dropping no record that follows that trim point. */
    public Checkpoint keepingRecordsAfter(Snapshot former) {
        return start.head().nextOffset() <= former.head().nextOffset() ? this : trimmingTo(former);
    }

    /** Stands in the batch's header where the root of its slices would. */
    public Digest hash() {
        return Sha256.hash(Sha256.Domain.CHECKPOINT, this);
    }

    public static Checkpoint read(ByteReader in) {
        Snapshot here = Snapshot.read(in);
        Snapshot start = Snapshot.read(in);
        Retention retention = Retention.read(in);
        int placements = in.u32();
        Digest placementsRoot = Digest.read(in);
        int recovery = in.u32();
        RowRemoval removal = RowRemoval.read(in);
        boolean isWatched = (recovery & IS_WATCHED) != 0;
        long watchedMillis = isWatched ? in.i64() : UNWATCHED;
        require(isWatched == (watchedMillis != UNWATCHED), "a checkpoint's watched time is out of range");
        return new Checkpoint(
                here, start, retention, placements, placementsRoot, recovery & ~IS_WATCHED, removal, watchedMillis);
    }

    @Override
    public void write(ByteWriter out) {
        out.put(here)
                .put(start)
                .put(retention)
                .u32(placements)
                .put(placementsRoot)
                .u32(watchedMillis == UNWATCHED ? recovery : recovery | IS_WATCHED)
                .put(removal);
        if (watchedMillis != UNWATCHED) {
            out.i64(watchedMillis);
        }
    }
}
