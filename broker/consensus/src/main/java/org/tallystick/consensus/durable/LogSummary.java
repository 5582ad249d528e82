package org.tallystick.consensus.durable;

import java.util.Arrays;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchOutline;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.LogStart;

/**
 * What a partition's next checkpoint is computed from. It is a function of the batches alone, so every replica expects
 * the same checkpoint, and a leader can only choose its times and to be wary. The replica and the store each keep one.
 */
public final class LogSummary implements Encodable {
    /** See {@link #prefetch}. */
    public static final int PREFETCH_DEPTHS = 3;

    /** The last checkpoint in each such part of the retention can become the trim point. */
    private static final int MARKS_PER_RETENTION = 32;

    // The finest steps at which marks are kept for a retention that may yet be shortened: about 17 minutes, and 1 MiB.
    private static final long LEAST_STEP_MILLIS = 1L << 20;
    private static final long LEAST_STEP_BYTES = 1L << 20;

    /** Records that have waited so much longer than an interval for their checkpoint make it a late one. */
    private static final long LATE_MILLIS = 20_000;

    /** More than all the slacks and doubts by which a mark may outlive the retention. */
    private static final long SURELY_EXPIRED_MILLIS = 4 * Retention.MAX_CLOCK_SLACK_MILLIS;

    /** Longer than a leader puts off a checkpoint that nobody waits for. */
    private static final long PUT_OFF_MILLIS = 1000;

    private static final long NO_MARK = -1;

    // The flags at the end of its byte form. Level 1 had only the first.
    private static final int LACKS_MARKS = 1;
    private static final int HAS_APPS = 2;
    private static final int HAS_STEPS = 4;
    private static final int IS_WATCHED = 8;
    private static final int HAS_EPOCHS = 16;
    private static final int MARKS_FINELY = 32;

    private final Accumulator history;

    private final TrimPoints trimPoints;
    private final RetainedBytes retained;
    private RetainedBytes retainedByApps = new RetainedBytes();

    // The earliest time of any mark and the time of the last, if there is one. They are needed after every batch.
    private long oldestMarkMillis;
    private long lastMarkMillis;

    /** The size of the batches between the first mark and the last. */
    private long markedBytes;

    /** Checkpoints do not count. Any node can have one made each minute, and could so push records past a size limit (P1). */
    private long totalBytes;

    /** The size of the batches of records since the last checkpoint, and the time of the first. */
    private long uncoveredBytes;

    private long uncoveredSinceMillis;
    private long lastCheckpointMillis;
    private long checkpointedUnder;

    // Of the batches since the last checkpoint: how far their times have moved on from it, and the longest step. See
    // Ageing.
    private long steppedMillis;
    private long longestStepMillis;

    /** True if the last checkpoint has stated its watched time. */
    private boolean isWatched;

    /** True if the records that no checkpoint covers end in a topic's batch of level 3 or later. */
    private boolean marksFinely;

    // The epochs of the last batch and of the last checkpoint. Their governance heights do not tell, as those may have
    // been lost.
    private int epoch;
    private int checkpointedIn;

    /** The rows at the last checkpoint, and one for each ID's first slice since. */
    private long rows;

    /** The last checkpoint's removal, without its rows. */
    private RowRemoval lastRemoval = RowRemoval.NONE;

    /** True from a jump until a checkpoint states that trim point or a later one. */
    private boolean lacksMarks;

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
        var summary = new LogSummary(
                logStart.history().copy(),
                new TrimPoints(logStart.snapshot()),
                new RetainedBytes(),
                logStart.snapshot().totalBytes());
        summary.lacksMarks = true;
        return summary;
    }

    /** Drops the marks up to a certified trim point, which may lie above any that this log's own checkpoints state. */
    public void trimTo(Snapshot start, boolean isAboveTheLogs) {
        lacksMarks = isAboveTheLogs;
        trimPoints.trimTo(start);
        retained.trimTo(start.height());
        retainedByApps.trimTo(start.height());
        onMarksChanged();
    }

    public LogSummary copy() {
        var copy = new LogSummary(history.copy(), trimPoints.copy(), retained.copy(), totalBytes);
        copy.retainedByApps = retainedByApps.copy();
        copy.uncoveredBytes = uncoveredBytes;
        copy.uncoveredSinceMillis = uncoveredSinceMillis;
        copy.lastCheckpointMillis = lastCheckpointMillis;
        copy.checkpointedUnder = checkpointedUnder;
        copy.steppedMillis = steppedMillis;
        copy.longestStepMillis = longestStepMillis;
        copy.isWatched = isWatched;
        copy.marksFinely = marksFinely;
        copy.epoch = epoch;
        copy.checkpointedIn = checkpointedIn;
        copy.rows = rows;
        copy.lastRemoval = lastRemoval;
        copy.lacksMarks = lacksMarks;
        return copy;
    }

    public int partition() {
        return trimPoints.partition();
    }

    /** The first offset above the trim point. */
    public long startOffset() {
        return trimPoints.startOffset();
    }

    /** The trim point. */
    public Snapshot start() {
        return trimPoints.start();
    }

    /** True if its trim point lies above the log's. That lasts if a recovery has lost the checkpoint which proved the jump. */
    public boolean lacksMarks() {
        return lacksMarks;
    }

    /** The governance height of the last checkpoint, or 0. */
    public long checkpointedUnder() {
        return checkpointedUnder;
    }

    /** The epoch of the last batch, or 0. */
    public int epoch() {
        return epoch;
    }

    /** The epoch of the last checkpoint, or 0. */
    public int checkpointedIn() {
        return checkpointedIn;
    }

    /** The time of the last checkpoint, or 0. */
    public long lastCheckpointMillis() {
        return lastCheckpointMillis;
    }

    /** False if its marks have aged by the dates alone. */
    public boolean isWatched() {
        return isWatched;
    }

    public RowRemoval lastRemoval() {
        return lastRemoval;
    }

    /** Adds to each member's total, or with a sign of -1 takes from it, what its apps have above the trim point, from its first epoch on. */
    public void addRetainedTo(long[] bytesByMember, int sign, int[] firstEpochs) {
        retained.addTo(bytesByMember, sign, firstEpochs);
    }

    /** Tells about how much each app has above the trim point, in parts. The app is named as in a row's key. */
    public void forEachAppsBytes(int[] firstEpochs, LongLongConsumer appAndBytes) {
        retainedByApps.forEachApp(firstEpochs, appAndBytes);
    }

    /** The size of the batches of records that a move of the trim point to there would drop. */
    public long bytesFreedBy(Snapshot trimPoint) {
        return Math.min(totalBytes, trimPoint.totalBytes()) - start().totalBytes();
    }

    /** The tree over the chain hashes so far. */
    public Accumulator history() {
        return history.copy();
    }

    /**
     * What each slice of the next batch pays for the table of rows, which history repeats at 112 bytes a row for as few as 128
     * batches. The shares allow for twice the charge, so a batch with less than a byte for each row pays half the difference (P9).
     */
    public long tableBytesPerSlice(BatchOutline next) {
        long missingBytes = rows - next.sizeBytes();
        return missingBytes <= 0 || next.partition() == Catalog.GOVERNANCE_PARTITION
                ? 0
                : Math.ceilDiv(missingBytes, 2L * Math.max(1, next.sliceCount()));
    }

    /** Only brings what {@link #add} needs into the processor's cache, as far as it lies so many references away. The result means nothing. */
    public long prefetch(int depth) {
        return switch (depth) {
            case 0 -> totalBytes + rows + (lacksMarks ? 1 : 0);
            case 1 -> history.size() + (retained.isEmpty() ? 1 : 0);
            default -> history.prefetch() + retained.prefetch();
        };
    }

    /** The same, for what a checkpoint needs. */
    public long prefetchMarks() {
        long sum = history.prefetch();
        for (int mark = 0; mark < trimPoints.count(); mark++) {
            sum += trimPoints.timeMillis(mark) + trimPoints.totalBytes(mark);
        }
        return sum;
    }

    /** False if adding this batch of records will leave {@link #markDueAtMillis} as it is, under a retention with that interval. */
    public boolean movesMarkDue(BatchOutline next, long intervalBytes) {
        return uncoveredBytes == 0 || uncoveredBytes + next.sizeBytes() >= Math.min(intervalBytes, LEAST_STEP_BYTES);
    }

    public void add(Batch batch) {
        add(batch, (_, _) -> {});
    }

    /** @param appAndBytes hears how a batch of records changes what {@link #forEachAppsBytes} tells */
    public void add(Batch batch, LongLongConsumer appAndBytes) {
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint == null) {
            addRecords(batch, appAndBytes);
        } else {
            addCheckpoint(batch, checkpoint);
        }
    }

    /** Like {@link #add}, for a batch that is no checkpoint. */
    public void addRecords(BatchOutline batch, LongLongConsumer appAndBytes) {
        history.append(batch.hash());
        epoch = batch.epoch();
        long time = batch.timeMillis();
        if (LevelRule.AGEING_IN_STRIDES.holdsAt(batch.level())) {
            longestStepMillis = longestStepUntil(time);
            steppedMillis = time - lastCheckpointMillis;
        }
        marksFinely = LevelRule.FINE_MARKS.holdsAt(batch.level()) && batch.partition() != Catalog.GOVERNANCE_PARTITION;
        retainedByApps.addSamples(batch, totalBytes, appAndBytes);
        totalBytes += batch.sizeBytes();
        uncoveredSinceMillis = uncoveredBytes == 0 ? time : uncoveredSinceMillis;
        uncoveredBytes += batch.sizeBytes();
        retained.add(batch, tableBytesPerSlice(batch));
        for (int i = 0; i < batch.sliceCount(); i++) {
            rows += batch.firstSequenceOf(i) == 0 ? 1 : 0;
        }
    }

    private void addCheckpoint(Batch batch, Checkpoint checkpoint) {
        history.append(batch.hash());
        epoch = batch.epoch();
        long time = batch.timeMillis();
        boolean agesInStrides = LevelRule.AGEING_IN_STRIDES.holdsAt(batch.level());
        trimPoints.pass(
                agesInStrides ? gapUntil(time, checkpoint.retention(), checkpoint.watchedMillis()) : Ageing.NONE);
        isWatched = checkpoint.watchedMillis() != Checkpoint.UNWATCHED;
        if (uncoveredBytes > 0) {
            retained.chargeCheckpoint();
            retained.onMark(trimPoints.lastHeight(), checkpoint.here().height());
            retainedByApps.onMark(trimPoints.lastHeight(), checkpoint.here().height());
            trimPoints.add(time + doubtMillis(time, checkpoint.retention()), checkpoint.here());
            thinOutMarks(
                    checkpoint.retention().forThinning(),
                    agesInStrides ? Ageing.spareMillis(checkpoint.retention()) : 0);
        }
        trimTo(checkpoint.start(), lacksMarks && checkpoint.start().height() < start().height());
        uncoveredBytes = 0;
        uncoveredSinceMillis = 0;
        marksFinely = false;
        steppedMillis = 0;
        longestStepMillis = 0;
        rows = checkpoint.here().publishers();
        lastCheckpointMillis = time;
        lastRemoval = checkpoint.removal().with(RowRemoval.NONE.rows());
        checkpointedUnder = batch.header().governanceHeight();
        checkpointedIn = epoch;
    }

    /** How a next checkpoint with these times ages the marks. */
    private Ageing gapUntil(long timeMillis, Retention retention, long watchedMillis) {
        if (retention.equals(Retention.SHORTEST)) {
            return Ageing.NONE;
        }
        if (watchedMillis == Checkpoint.UNWATCHED) {
            return Ageing.over(timeMillis - lastCheckpointMillis, longestStepUntil(timeMillis), awaitedAge(retention));
        }
        return isWatched
                ? Ageing.watched(lastCheckpointMillis, timeMillis, watchedMillis)
                : Ageing.firstWatched(lastCheckpointMillis, timeMillis, watchedMillis, retention);
    }

    private long longestStepUntil(long timeMillis) {
        return Math.max(longestStepMillis, timeMillis - lastCheckpointMillis - steppedMillis);
    }

    /** The age whose strides count. A least age's are shorter, and would cost an idle partition many checkpoints once it is reached. */
    private Retention awaitedAge(Retention retention) {
        return lastMarkMillis != NO_MARK && lastCheckpointMillis < mayGoBySizeAt(lastMarkMillis, retention)
                ? retention.leastAge()
                : retention;
    }

    /** How many marks that checkpoint trims. */
    private int trimmedMarks(Checkpoint next, long timeMillis, boolean isWary) {
        return expiredMarks(
                timeMillis - doubtMillis(timeMillis, next.retention()),
                gapUntil(timeMillis, next.retention(), next.watchedMillis()),
                next.retention(),
                isWary);
    }

    private void onMarksChanged() {
        oldestMarkMillis = trimPoints.count() == 0 ? NO_MARK : trimPoints.timeMillis(0);
        lastMarkMillis = trimPoints.count() == 0 ? NO_MARK : trimPoints.timeMillis(trimPoints.count() - 1);
        markedBytes =
                trimPoints.count() == 0 ? 0 : trimPoints.totalBytes(trimPoints.count() - 1) - trimPoints.totalBytes(0);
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
    public boolean keepsAllThatIsOwed(Checkpoint next, long timeMillis, long clockMillis, boolean isWary) {
        Retention retention = next.retention();
        long doubt = doubtMillis(timeMillis, retention);
        long slack = retention.clockSlackMillis();
        return (uncoveredBytes == 0 || timeMillis + doubt >= clockMillis - slack)
                && trimmedMarks(next, timeMillis, isWary)
                        <= expiredMarks(clockMillis + slack, Ageing.NONE, retention, isWary);
    }

    /** A mark that has expired takes those before it along, whatever their times: all their records are older. */
    private int expiredMarks(long timeMillis, Ageing gap, Retention retention, boolean isWary) {
        long byAge = timeMillis - (isWary ? Ageing.waryMillis(retention) : 0);
        long bySize =
                timeMillis - (isWary && retention.leastMillis() > 0 ? Ageing.waryMillis(retention.leastAge()) : 0);
        int expired = trimPoints.count();
        while (expired > 0
                && byAge < expiresAt(trimPoints.timeMillisAfter(expired - 1, gap), retention)
                && (totalBytes - trimPoints.totalBytes(expired - 1) < retention.bytes()
                        || bySize < mayGoBySizeAt(trimPoints.timeMillisAfter(expired - 1, gap), retention))) {
            expired--;
        }
        return expired;
    }

    /**
     * Drops each mark that shares a step of time and a step of bytes with the next. A log can be trimmed only to a mark, and a
     * quorum may shorten the retention to any length (P9), so steps are fine near the head and double with the distance from it.
     * A mark's fate depends only on later ones, so a replica that began at any trim point keeps the same.
     */
    private void thinOutMarks(Retention retention, long spareMillis) {
        long nowMillis = trimPoints.timeMillis(trimPoints.count() - 1);
        long nowBytes = trimPoints.totalBytes(trimPoints.count() - 1);
        for (int mark = trimPoints.count() - 2; mark >= 0; mark--) {
            int next = mark + 1;
            // While trims are put off, expired marks would pile up without end. Otherwise this checkpoint trims them
            // anyway.
            boolean isNextExpired =
                    nowMillis - trimPoints.timeMillis(next) >= retention.millis() + spareMillis + SURELY_EXPIRED_MILLIS
                            || nowBytes - trimPoints.totalBytes(next) >= retention.bytes();
            if (isNextExpired
                    || (shareAStep(
                                    trimPoints.timeMillis(mark),
                                    trimPoints.timeMillis(next),
                                    nowMillis,
                                    LEAST_STEP_MILLIS,
                                    retention.millis())
                            && shareAStep(
                                    trimPoints.totalBytes(mark),
                                    trimPoints.totalBytes(next),
                                    nowBytes,
                                    LEAST_STEP_BYTES,
                                    retention.bytes()))) {
                retained.merge(trimPoints.height(mark), trimPoints.height(next));
                retainedByApps.merge(trimPoints.height(mark), trimPoints.height(next));
                trimPoints.remove(mark);
            }
        }
    }

    private static boolean shareAStep(long earlier, long later, long now, long leastStep, long limit) {
        long part = limit / MARKS_PER_RETENTION;
        long step = Long.highestOneBit(Math.max(leastStep, (now - later) / 2));
        return earlier / part == later / part && (step >= part || earlier / step == later / step);
    }

    /** The earliest time that the next checkpoint may bear. It is never, if there is nothing to cover or to trim. */
    public long checkpointDueAtMillis(Retention retention) {
        return Math.min(
                markDueAtMillis(retention),
                Math.max(firstExpiryMillis(retention), lastCheckpointMillis + retention.checkpointIntervalMillis()));
    }

    /** The same, if nothing is to be trimmed. */
    public long markDueAtMillis(Retention retention) {
        long waitMillis = uncoveredBytes >= markBytes(retention) ? 0 : retention.checkpointIntervalMillis();
        Retention awaited = awaitedAge(retention);
        boolean isAgeing = Ageing.needsWitnesses(awaited)
                && lastMarkMillis != NO_MARK
                && lastCheckpointMillis < expiresAt(lastMarkMillis, retention);
        return Math.min(
                uncoveredBytes > 0 ? uncoveredSinceMillis + waitMillis : Long.MAX_VALUE,
                isAgeing ? witnessDueAtMillis(awaited, retention) : Long.MAX_VALUE);
    }

    /**
     * A limit by size may yet be set, and needs marks to trim to. A checkpoint hashes all rows, so each row puts it off. A retention that
     * is too short for the full slack frees its room soon anyway, and honest clocks can hold its checkpoints up.
     */
    private long markBytes(Retention retention) {
        return marksFinely && retention.clockSlackMillis() == Retention.MAX_CLOCK_SLACK_MILLIS
                ? Math.min(retention.checkpointIntervalBytes(), Math.max(LEAST_STEP_BYTES, rows * Limits.KIB))
                : retention.checkpointIntervalBytes();
    }

    /** A trim must wait an interval after the last checkpoint. So one that would come just before an expiry comes earlier. */
    private long witnessDueAtMillis(Retention awaited, Retention retention) {
        long usualMillis = lastCheckpointMillis + Ageing.intervalMillis(awaited);
        long expiryMillis = firstExpiryMillis(retention);
        long intervalMillis = retention.checkpointIntervalMillis();
        long earlyMillis =
                Math.max(lastCheckpointMillis + intervalMillis, expiryMillis - intervalMillis - PUT_OFF_MILLIS);
        return expiryMillis > usualMillis ? Math.min(usualMillis, earlyMillis) : usualMillis;
    }

    public boolean hasExpiredMarkAt(long timeMillis, Retention retention) {
        long watchedMillis = isWatched ? Retention.UNLIMITED : Checkpoint.UNWATCHED;
        return timeMillis >= firstExpiryMillis(retention)
                && expiredMarks(timeMillis, gapUntil(timeMillis, retention, watchedMillis), retention, false) > 0;
    }

    /** From when there is a mark to trim to, if no checkpoint is late. */
    public long firstExpiryMillis(Retention retention) {
        if (oldestMarkMillis == NO_MARK) {
            return Long.MAX_VALUE;
        }
        long byAge = expiresAt(oldestMarkMillis, retention);
        // Only a limit that has been lowered, a least age, or a trim that was put off, leaves a mark so far behind.
        return markedBytes >= retention.bytes()
                ? Math.min(byAge, mayGoBySizeAt(trimPoints.timeMillis(0), retention))
                : byAge;
    }

    Snapshot snapshotAt(ChainHead head, SequenceTable sequences) {
        return new Snapshot(head, totalBytes, history.root(), sequences.size(), sequences.root());
    }

    /** The size of all batches of records so far. */
    public long totalBytes() {
        return totalBytes;
    }

    /** The checkpoint that follows {@code head} with this time, if it states no watched time. */
    public Checkpoint checkpointAt(
            long timeMillis, ChainHead head, SequenceTable sequences, Retention retention, RowRemoval removal) {
        Snapshot here = snapshotAt(head, sequences);
        return withItsTrim(new Checkpoint(here, here, retention, removal), timeMillis, false);
    }

    /** That checkpoint with the trim point that follows from its times. */
    public Checkpoint withItsTrim(Checkpoint next, long timeMillis, boolean isWary) {
        return next.trimmingTo(startAfter(trimmedMarks(next, timeMillis, isWary), next.here()));
    }

    private Snapshot startAfter(int expired, Snapshot here) {
        Snapshot trimTo = expired == 0 ? trimPoints.start() : trimPoints.snapshot(expired - 1);
        // With no record left, the checkpoints in between are of no use either.
        // But everybody replays the governance log from its first batch, and recoveries may begin it with checkpoints.
        boolean isAllGone = here.head().partition() != Catalog.GOVERNANCE_PARTITION
                && trimTo.head().nextOffset() == here.head().nextOffset();
        return isAllGone ? here : trimTo;
    }

    /** A liar may have dated the mark one slack early, and may date the trim one slack late. It may hide some of a leap, too. */
    private static long expiresAt(long markMillis, Retention retention) {
        return markMillis + retention.millis() + 2 * retention.clockSlackMillis() + Ageing.spareMillis(retention);
    }

    private static long mayGoBySizeAt(long markMillis, Retention retention) {
        return retention.leastMillis() == 0
                ? 0
                : markMillis
                        + retention.leastMillis()
                        + 2 * retention.clockSlackMillis()
                        + Ageing.spareMillis(retention.leastAge());
    }

    public static LogSummary read(ByteReader in) {
        var summary = new LogSummary(
                Accumulator.read(in), TrimPoints.read(in), RetainedBytes.read(in, ByteReader::u8), in.u64());
        summary.uncoveredBytes = in.u64();
        summary.uncoveredSinceMillis = in.u64();
        summary.lastCheckpointMillis = in.u64();
        summary.checkpointedUnder = in.u64();
        summary.epoch = in.u32();
        summary.checkpointedIn = in.u32();
        summary.rows = in.u64();
        summary.lastRemoval = RowRemoval.read(in);
        int flags = in.u8();
        MalformedException.require(
                flags <= (LACKS_MARKS | HAS_APPS | HAS_STEPS | IS_WATCHED | HAS_EPOCHS | MARKS_FINELY),
                "a log's summary has an unknown flag");
        summary.lacksMarks = (flags & LACKS_MARKS) != 0;
        summary.marksFinely = (flags & MARKS_FINELY) != 0;
        summary.isWatched = (flags & IS_WATCHED) != 0;
        if ((flags & HAS_APPS) != 0) {
            summary.retainedByApps = RetainedBytes.read(in, ByteReader::i64);
        }
        if ((flags & HAS_STEPS) != 0) {
            summary.steppedMillis = in.i64();
            summary.longestStepMillis = in.u64();
            summary.trimPoints.readSteps(in);
        }
        if ((flags & HAS_EPOCHS) != 0) {
            summary.retained.readEpochs(in);
            summary.retainedByApps.readEpochs(in);
        }
        return summary;
    }

    @Override
    public void write(ByteWriter out) {
        boolean hasSteps = steppedMillis != 0 || trimPoints.hasSteps();
        out.put(history).put(trimPoints);
        retained.write(out, member -> out.u8((int) member));
        out.i64(totalBytes)
                .i64(uncoveredBytes)
                .i64(uncoveredSinceMillis)
                .i64(lastCheckpointMillis)
                .i64(checkpointedUnder)
                .u32(epoch)
                .u32(checkpointedIn)
                .i64(rows)
                .put(lastRemoval)
                .u8((lacksMarks ? LACKS_MARKS : 0)
                        | (retainedByApps.isEmpty() ? 0 : HAS_APPS)
                        | (retained.hasEpochs() ? HAS_EPOCHS : 0)
                        | (marksFinely ? MARKS_FINELY : 0)
                        | (hasSteps ? HAS_STEPS : 0)
                        | (isWatched ? IS_WATCHED : 0));
        if (!retainedByApps.isEmpty()) {
            retainedByApps.write(out, out::i64);
        }
        if (hasSteps) {
            out.i64(steppedMillis).i64(longestStepMillis);
            trimPoints.writeSteps(out);
        }
        if (retained.hasEpochs()) {
            retained.writeEpochs(out);
            retainedByApps.writeEpochs(out);
        }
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
