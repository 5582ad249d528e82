package org.tallystick.consensus.durable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SequenceTree;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.LogStart;

/**
 * What a partition's next checkpoint is computed from. It is a function of the batches alone, so every replica expects
 * the same checkpoint and a leader has no say in what is trimmed. The replica and the store each keep one.
 */
public final class LogSummary implements Encodable {
    /** Of the checkpoints in each such part of the retention, only the last can become the trim point. */
    private static final int MARKS_PER_RETENTION = 32;

    private static final int MAX_MARKS = 1 << 16;
    private static final long NO_MARK = -1;

    /** A checkpoint that may become the trim point. Every record before it was written by about its time. */
    private record Mark(long timeMillis, Snapshot snapshot) implements Encodable {
        static Mark read(ByteReader in) {
            return new Mark(in.u64(), Snapshot.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(timeMillis).put(snapshot);
        }
    }

    private final Accumulator history;

    /** Oldest first. The list is never changed, only replaced, so copies share it. */
    private List<Mark> marks;

    /** The first mark's time, if there is one. It is needed after every batch. */
    private long oldestMarkMillis;

    private Snapshot start;
    private long totalBytes;
    /** The size of the batches of records since the last checkpoint, and the time of the first. */
    private long unsealedBytes;

    private long unsealedSinceMillis;
    private long lastCheckpointMillis;

    private LogSummary(
            Accumulator history,
            List<Mark> marks,
            Snapshot start,
            long totalBytes,
            long unsealedBytes,
            long unsealedSinceMillis,
            long lastCheckpointMillis) {
        this.history = history;
        setMarks(marks);
        this.start = start;
        this.totalBytes = totalBytes;
        this.unsealedBytes = unsealedBytes;
        this.unsealedSinceMillis = unsealedSinceMillis;
        this.lastCheckpointMillis = lastCheckpointMillis;
    }

    public static LogSummary empty(ChainHead genesis) {
        return new LogSummary(new Accumulator(), List.of(), Snapshot.empty(genesis), 0, 0, 0, 0);
    }

    /** The summary at a trim point. Once it has been given the batches up to the proving checkpoint, it is like any. */
    public static LogSummary at(LogStart logStart) {
        return new LogSummary(
                logStart.history().copy(),
                List.of(),
                logStart.snapshot(),
                logStart.snapshot().totalBytes(),
                0,
                0,
                0);
    }

    public LogSummary copy() {
        return new LogSummary(
                history.copy(), marks, start, totalBytes, unsealedBytes, unsealedSinceMillis, lastCheckpointMillis);
    }

    /** The trim point. */
    public Snapshot start() {
        return start;
    }

    /** The tree over the chain hashes so far. */
    public Accumulator history() {
        return history.copy();
    }

    /** True if the checkpoint that follows this height may yet become the trim point. */
    public boolean mayStartAt(long height) {
        return marks.stream().anyMatch(mark -> mark.snapshot().height() == height);
    }

    public void add(Batch batch, Retention retention) {
        history.append(batch.hash());
        count(batch, retention);
    }

    /** Adds the next batch, and shows {@code completed} the subtrees of the history that it fills. */
    public void add(Batch batch, Retention retention, Consumer<Accumulator.Subtree> completed) {
        history.append(batch.hash(), completed);
        count(batch, retention);
    }

    private void count(Batch batch, Retention retention) {
        totalBytes += batch.sizeBytes();
        long time = batch.header().timeMillis();
        Checkpoint checkpoint = batch.checkpoint();
        if (checkpoint == null) {
            unsealedSinceMillis = unsealedBytes == 0 ? time : unsealedSinceMillis;
            unsealedBytes += batch.sizeBytes();
            return;
        }
        var kept = new ArrayList<>(marks);
        if (unsealedBytes > 0) {
            var mark = new Mark(time, checkpoint.here());
            if (!kept.isEmpty() && isSamePart(kept.getLast(), mark, retention)) {
                kept.removeLast();
            }
            kept.add(mark);
        }
        if (checkpoint.start().height() > start.height()) {
            start = checkpoint.start();
        }
        while (!kept.isEmpty() && kept.getFirst().snapshot().height() <= start.height()) {
            kept.removeFirst();
        }
        setMarks(kept);
        unsealedBytes = 0;
        unsealedSinceMillis = 0;
        lastCheckpointMillis = time;
    }

    private void setMarks(List<Mark> all) {
        marks = all;
        oldestMarkMillis = all.isEmpty() ? NO_MARK : all.getFirst().timeMillis();
    }

    private static boolean isSamePart(Mark a, Mark b, Retention retention) {
        long millis = retention.millis() / MARKS_PER_RETENTION;
        long bytes = retention.bytes() / MARKS_PER_RETENTION;
        return a.timeMillis() / millis == b.timeMillis() / millis
                && a.snapshot().totalBytes() / bytes == b.snapshot().totalBytes() / bytes;
    }

    /** The earliest time that the next checkpoint may bear. It is never, if there is nothing to seal or to trim. */
    public long checkpointDueAtMillis(Retention retention) {
        long dueAt = Long.MAX_VALUE;
        if (unsealedBytes > 0) {
            dueAt = unsealedSinceMillis
                    + (unsealedBytes >= retention.checkpointIntervalBytes() ? 0 : retention.checkpointIntervalMillis());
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
    public Checkpoint checkpointAt(long timeMillis, ChainHead head, SequenceTree sequences, Retention retention) {
        var here = new Snapshot(head, totalBytes, history.root(), sequences.size(), sequences.root());
        Snapshot trimTo = start;
        for (Mark mark : marks) {
            if (timeMillis < expiresAt(mark.timeMillis(), retention)
                    && totalBytes - mark.snapshot().totalBytes() < retention.bytes()) {
                break;
            }
            trimTo = mark.snapshot();
        }
        // With no record left, the checkpoints in between are of no use either.
        boolean isAllGone = trimTo.head().nextOffset() == head.nextOffset();
        return new Checkpoint(here, isAllGone ? here : trimTo);
    }

    /** A liar may have dated the mark one slack early, and may date the trim one slack late. */
    private static long expiresAt(long markMillis, Retention retention) {
        return markMillis + retention.millis() + 2 * retention.clockSlackMillis();
    }

    public static LogSummary read(ByteReader in) {
        return new LogSummary(
                Accumulator.read(in),
                in.list(MAX_MARKS, Mark::read),
                Snapshot.read(in),
                in.u64(),
                in.u64(),
                in.u64(),
                in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(history)
                .list(marks)
                .put(start)
                .i64(totalBytes)
                .i64(unsealedBytes)
                .i64(unsealedSinceMillis)
                .i64(lastCheckpointMillis);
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
