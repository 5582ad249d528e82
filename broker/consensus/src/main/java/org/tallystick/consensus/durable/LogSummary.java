package org.tallystick.consensus.durable;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.LogStart;

/**
 * What a partition's next checkpoint is computed from. It is a function of the batches alone, so every replica expects
 * the same checkpoint and a leader has no say in what is trimmed. The replica and the store each keep one.
 */
public final class LogSummary implements Encodable {
    /** Of the checkpoints in each such part of the retention, only the last can become the trim point. */
    private static final int MARKS_PER_RETENTION = 32;

    /** Records that have waited so much longer than an interval for their checkpoint make it a late one. */
    private static final long LATE_MILLIS = 20_000;

    private static final long NO_MARK = -1;

    private final Accumulator history;

    private final TrimPoints trimPoints;
    private final RetainedBytes retained;

    /** The earliest time of any mark, if there is one. It is needed after every batch. */
    private long oldestMarkMillis;

    private long totalBytes;
    /** The size of the batches of records since the last checkpoint, and the time of the first. */
    private long uncoveredBytes;

    private long uncoveredSinceMillis;
    private long lastCheckpointMillis;
    private long checkpointedUnder;

    /** The last checkpoint's removal, without its rows. */
    private RowRemoval lastRemoval = RowRemoval.NONE;

    private LogSummary(Accumulator history, TrimPoints trimPoints, RetainedBytes retained, long totalBytes) {
        this.history = history;
        this.trimPoints = trimPoints;
        this.retained = retained;
        this.totalBytes = totalBytes;
        onMarksChanged();
    }

    public static LogSummary empty(ChainHead genesis) {
        return new LogSummary(new Accumulator(), new TrimPoints(Snapshot.empty(genesis)), new RetainedBytes(), 0);
    }

    /** The summary at a trim point. Once it has been given the batches up to the proving checkpoint, it is like any. */
    public static LogSummary at(LogStart logStart) {
        return new LogSummary(
                logStart.history().copy(),
                new TrimPoints(logStart.snapshot()),
                new RetainedBytes(),
                logStart.snapshot().totalBytes());
    }

    public LogSummary copy() {
        var copy = new LogSummary(history.copy(), trimPoints.copy(), retained.copy(), totalBytes);
        copy.uncoveredBytes = uncoveredBytes;
        copy.uncoveredSinceMillis = uncoveredSinceMillis;
        copy.lastCheckpointMillis = lastCheckpointMillis;
        copy.checkpointedUnder = checkpointedUnder;
        copy.lastRemoval = lastRemoval;
        return copy;
    }

    /** The trim point. */
    public Snapshot start() {
        return trimPoints.start();
    }

    /** The governance height of the last checkpoint, or 0. */
    public long checkpointedUnder() {
        return checkpointedUnder;
    }

    /** The time of the last checkpoint, or 0. */
    public long lastCheckpointMillis() {
        return lastCheckpointMillis;
    }

    public RowRemoval lastRemoval() {
        return lastRemoval;
    }

    /** Adds to each member's total, or with a sign of -1 takes from it, what its apps have above the trim point. */
    public void addRetainedTo(long[] bytesByMember, int sign) {
        retained.addTo(bytesByMember, sign);
    }

    /** The tree over the chain hashes so far. */
    public Accumulator history() {
        return history.copy();
    }

    public void add(Batch batch) {
        history.append(batch.hash());
        totalBytes += batch.sizeBytes();
        long time = batch.header().timeMillis();
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint == null) {
            uncoveredSinceMillis = uncoveredBytes == 0 ? time : uncoveredSinceMillis;
            uncoveredBytes += batch.sizeBytes();
            retained.add(batch);
            return;
        }
        if (uncoveredBytes > 0) {
            long markMillis = time + doubtMillis(time, checkpoint.retention());
            if (isInPartOfLastMark(markMillis, checkpoint.here().totalBytes(), checkpoint.retention())) {
                trimPoints.removeLast();
            }
            retained.onMark(trimPoints.lastHeight(), checkpoint.here().height());
            trimPoints.add(markMillis, checkpoint.here());
        }
        trimPoints.trimTo(checkpoint.start());
        retained.trimTo(checkpoint.start().height());
        onMarksChanged();
        uncoveredBytes = 0;
        uncoveredSinceMillis = 0;
        lastCheckpointMillis = time;
        lastRemoval = checkpoint.removal().with(RowRemoval.NONE.rows());
        checkpointedUnder = batch.header().governanceHeight();
    }

    private void onMarksChanged() {
        oldestMarkMillis = trimPoints.count() == 0 ? NO_MARK : trimPoints.timeMillis(0);
        for (int mark = 1; mark < trimPoints.count(); mark++) {
            oldestMarkMillis = Math.min(oldestMarkMillis, trimPoints.timeMillis(mark));
        }
    }

    /**
     * How much more than the slack the next checkpoint's time may be wrong. Clocks that are further apart than the slack agree on no time,
     * so a late checkpoint has the widest slack. To make up, it marks as if it were so much later, and trims as if it were so much earlier.
     */
    private long doubtMillis(long timeMillis, Retention retention) {
        boolean isLate = uncoveredBytes > 0
                && timeMillis >= uncoveredSinceMillis + retention.checkpointIntervalMillis() + LATE_MILLIS;
        return isLate ? Retention.MAX_CLOCK_SLACK_MILLIS - retention.clockSlackMillis() : 0;
    }

    /**
     * True if by this clock, give or take the slack, a next checkpoint with this time dates no mark early and trims no mark early. Any
     * other error in its time only keeps data longer.
     */
    public boolean keepsAllThatIsOwed(long timeMillis, long clockMillis, Retention retention) {
        long doubt = doubtMillis(timeMillis, retention);
        long slack = retention.clockSlackMillis();
        return (uncoveredBytes == 0 || timeMillis + doubt >= clockMillis - slack)
                && expiredMarks(timeMillis - doubt, retention) <= expiredMarks(clockMillis + slack, retention);
    }

    /** A mark that has expired takes those before it along, whatever their times: all their records are older. */
    private int expiredMarks(long timeMillis, Retention retention) {
        int expired = trimPoints.count();
        while (expired > 0
                && timeMillis < expiresAt(trimPoints.timeMillis(expired - 1), retention)
                && totalBytes - trimPoints.totalBytes(expired - 1) < retention.bytes()) {
            expired--;
        }
        return expired;
    }

    private boolean isInPartOfLastMark(long timeMillis, long bytesSoFar, Retention retention) {
        long millis = retention.millis() / MARKS_PER_RETENTION;
        long bytes = retention.bytes() / MARKS_PER_RETENTION;
        int last = trimPoints.count() - 1;
        return last >= 0
                && trimPoints.timeMillis(last) / millis == timeMillis / millis
                && trimPoints.totalBytes(last) / bytes == bytesSoFar / bytes;
    }

    /** The earliest time that the next checkpoint may bear. It is never, if there is nothing to cover or to trim. */
    public long checkpointDueAtMillis(Retention retention) {
        long dueAt = Long.MAX_VALUE;
        if (uncoveredBytes > 0) {
            dueAt = uncoveredSinceMillis
                    + (uncoveredBytes >= retention.checkpointIntervalBytes()
                            ? 0
                            : retention.checkpointIntervalMillis());
        }
        if (oldestMarkMillis != NO_MARK) {
            dueAt = Math.min(
                    dueAt,
                    Math.max(
                            expiresAt(oldestMarkMillis, retention),
                            lastCheckpointMillis + retention.checkpointIntervalMillis()));
        }
        return dueAt;
    }

    /** The one checkpoint that may follow {@code head} with this time. */
    public Checkpoint checkpointAt(
            long timeMillis, ChainHead head, SequenceTable sequences, Retention retention, RowRemoval removal) {
        var here = new Snapshot(head, totalBytes, history.root(), sequences.size(), sequences.root());
        int expired = expiredMarks(timeMillis - doubtMillis(timeMillis, retention), retention);
        Snapshot trimTo = expired == 0 ? trimPoints.start() : trimPoints.snapshot(expired - 1);
        // With no record left, the checkpoints in between are of no use either.
        boolean isAllGone = trimTo.head().nextOffset() == head.nextOffset();
        return new Checkpoint(here, isAllGone ? here : trimTo, retention, removal);
    }

    /** A liar may have dated the mark one slack early, and may date the trim one slack late. */
    private static long expiresAt(long markMillis, Retention retention) {
        return markMillis + retention.millis() + 2 * retention.clockSlackMillis();
    }

    public static LogSummary read(ByteReader in) {
        var summary = new LogSummary(Accumulator.read(in), TrimPoints.read(in), RetainedBytes.read(in), in.u64());
        summary.uncoveredBytes = in.u64();
        summary.uncoveredSinceMillis = in.u64();
        summary.lastCheckpointMillis = in.u64();
        summary.checkpointedUnder = in.u64();
        summary.lastRemoval = RowRemoval.read(in);
        return summary;
    }

    @Override
    public void write(ByteWriter out) {
        out.put(history)
                .put(trimPoints)
                .put(retained)
                .i64(totalBytes)
                .i64(uncoveredBytes)
                .i64(uncoveredSinceMillis)
                .i64(lastCheckpointMillis)
                .i64(checkpointedUnder)
                .put(lastRemoval);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LogSummary that && Arrays.equals(encode(), that.encode());
    }

    @Override
    public int hashCode() {
        return history.hashCode();
    }
}
