package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDraft;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.history.LocalLog;
import org.tallystick.storage.state.LogSize;

/**
 * Copies one partition's new batches to the object store within minutes, with a resume point behind them. That is for a node which
 * loses its disk. It proves nothing, and lets nothing leave the disk: see {@link SegmentReleaser}. One thread at a time takes its steps.
 */
final class SegmentUploader {
    private static final long NOT_DUE = Long.MAX_VALUE;

    /** @param totalBytesBefore about the log's total before the first batch that waits */
    private record Waiting(long sinceMillis, long totalBytesBefore) {}

    private final int partition;
    private final ColdParts parts;
    private final LocalLog local;
    private final AtomicReference<@Nullable ResumePoint> point = new AtomicReference<>();
    private final AtomicBoolean isRewound = new AtomicBoolean();
    private volatile long uploadedHeight;
    private volatile long dueSinceMillis = NOT_DUE;
    private volatile boolean awaitsCheckpoint;

    /** False until a listing has shown that the store has nothing beyond {@link #uploadedHeight}. */
    private boolean isAtTheEnd;

    /** That of the batch at {@link #uploadedHeight}, or an earlier one. */
    private int uploadedEpoch;

    private long listAgainAtMillis;
    private long lookedAtMillis;
    private @Nullable Waiting waiting;

    /** The log's total when its last batch had been uploaded. Without it, what waits has to be read to be measured. */
    private OptionalLong totalBytesUploaded = OptionalLong.empty();

    SegmentUploader(int partition, ColdParts parts) {
        this.partition = partition;
        this.parts = parts;
        local = parts.store().localLog();
    }

    /** How far the store should have the log. */
    long uploadedHeight() {
        return uploadedHeight;
    }

    long overdueMillis(long nowMillis) {
        return Math.max(0, nowMillis - dueSinceMillis);
    }

    /** Has it look again at what the store lacks. Any thread may call this. */
    void rewind() {
        isRewound.set(true);
    }

    /** Returns false if there was nothing to do. */
    boolean step(ColdMoment now) throws IOException {
        if (isRewound.getAndSet(false)) {
            goOnAfter(0);
            isAtTheEnd = false;
        }
        LogSize size = local.size(partition);
        // A failure lets the point go, so that an outage does not keep one for every partition.
        ResumePoint taken = point.getAndSet(null);
        boolean hasMore = size.height() > uploadedHeight && parts.settings().takes(size.retention());
        if (taken != null && taken.head().height() <= uploadedHeight) {
            parts.bucket().putResumePoint(taken);
        } else if (hasMore && (isAtTheEnd ? taken != null || isDue(size, now) : now.millis() >= listAgainAtMillis)) {
            if (dueSinceMillis == NOT_DUE) {
                dueSinceMillis = now.millis();
            }
            if (isAtTheEnd) {
                uploadNext(size, now, taken);
            } else {
                passWhatIsThere(size, now);
            }
            point.compareAndSet(null, taken);
        } else {
            dueSinceMillis = NOT_DUE;
            lookedAtMillis = now.millis();
            return false;
        }
        lookedAtMillis = now.millis();
        return true;
    }

    /** A segment whose time has come waits a little longer for a checkpoint, so that the resume point lies near its end. */
    private boolean isDue(LogSize size, ColdMoment now) {
        if (hasNewKeys(size)) {
            return true;
        }
        if (waiting == null) {
            if (totalBytesUploaded.isEmpty()) {
                return true;
            }
            waiting = new Waiting(lookedAtMillis, totalBytesUploaded.getAsLong());
        }
        ColdSettings settings = parts.settings();
        long bytes = size.totalBytes() - waiting.totalBytesBefore;
        long lateMillis =
                now.millis() - waiting.sinceMillis - settings.waitMillis(partition, bytes, now.isShortOfSpace());
        if (lateMillis >= 0) {
            askForResumePoint();
        }
        long graceMillis = Math.min(
                2 * size.retention().checkpointIntervalMillis(),
                now.isShortOfSpace() ? 0 : settings.uploadMillis() / 2);
        return bytes >= settings.segmentBytes() || lateMillis >= graceMillis;
    }

    /**
     * A recovery keeps nothing for which only retired keys vouch. So the checkpoint that follows a change of keys does not wait, however
     * idle its partition is (P1).
     */
    private boolean hasNewKeys(LogSize size) {
        if (uploadedEpoch < size.epoch() && uploadedHeight > 0) {
            try {
                uploadedEpoch = parts.store()
                        .readBatch(partition, uploadedHeight)
                        .map(last -> last.batch().epoch())
                        .orElse(uploadedEpoch);
            } catch (DamagedHistoryException unknown) {
                // An early upload does no harm.
            }
        }
        return uploadedEpoch < size.epoch();
    }

    private void uploadNext(LogSize size, ColdMoment now, @Nullable ResumePoint taken) throws IOException {
        long first = local.nextOnDisk(partition, uploadedHeight);
        if (first > size.height()) {
            goOnAfter(size.height());
            return;
        }
        if (first > uploadedHeight + 1) {
            // What repairs bring into this hole is the releaser's to upload, and must not wait for the log's end.
            goOnAfter(first - 1);
        }
        SegmentCutter.Cut cut = parts.cutter().cut(partition, first, Long.MAX_VALUE);
        SegmentDraft draft = cut.draft();
        if (draft != null
                && waiting == null
                && taken == null
                && !hasNewKeys(size)
                && cut.lastHeight() >= size.height()
                && draft.weightBytes() < parts.settings().segmentBytes()) {
            waiting = new Waiting(now.at(draft.firstMillis()), size.totalBytes() - draft.batchBytes());
            return;
        }
        upload(cut);
        if (cut.lastHeight() >= size.height()) {
            totalBytesUploaded = OptionalLong.of(size.totalBytes());
            uploadedEpoch = size.epoch();
        }
        // A point lies just before its checkpoint.
        if (taken == null || cut.lastHeight() > taken.head().height() + 1) {
            askForResumePoint();
        }
    }

    /** After a start, or a loss in the store. Within the log it goes by names alone, and fills the gaps between them from the disk. */
    private void passWhatIsThere(LogSize size, ColdMoment now) throws IOException {
        long first = local.nextOnDisk(partition, uploadedHeight);
        List<SegmentName> names = parts.bucket().namesFrom(partition, first, NodeBucket.MAX_CANDIDATES);
        long reached = first - 1;
        for (SegmentName name : names) {
            reached = name.holds(reached + 1) && parts.cutter().endsInOwnLog(name) ? name.lastHeight() : reached;
        }
        goOnAfter(reached);
        long end = SegmentCutter.endOfGap(names, first);
        if (names.size() < NodeBucket.MAX_CANDIDATES && !mayContinueLog(names, reached)) {
            isAtTheEnd = true;
        } else if (reached < first && end <= size.height()) {
            upload(parts.cutter().cut(partition, first, end));
        } else if (reached < first) {
            // The log is catching up with the store, or a recovery has cut it back. Less than a segment can wait to see
            // which.
            SegmentCutter.Cut cut = parts.cutter().cut(partition, first, end);
            if (cut.lastHeight() < size.height()) {
                upload(cut);
            } else {
                listAgainAtMillis = now.millis() + parts.settings().hurriedMillis();
            }
        }
    }

    /** False if all that lies beyond the height is made up, or is of a branch that a recovery has given up. */
    private boolean mayContinueLog(List<SegmentName> names, long reached) throws IOException {
        long head = parts.store().height(partition);
        for (SegmentName name : names) {
            if (name.lastHeight() > reached && (name.lastHeight() <= head || isSealedAndKept(name))) {
                return true;
            }
        }
        return false;
    }

    private boolean isSealedAndKept(SegmentName name) throws IOException {
        try {
            return !local.enactedRecovery()
                    .givesUp(parts.bucket().directoryOf(name).blocks().getLast().last());
        } catch (MalformedException madeUp) {
            return false;
        }
    }

    private void upload(SegmentCutter.Cut cut) throws IOException {
        if (cut.draft() != null) {
            var _ = parts.put(partition, cut.draft());
        }
        goOnAfter(cut.lastHeight());
    }

    private void goOnAfter(long height) {
        uploadedHeight = height;
        totalBytesUploaded = OptionalLong.empty();
        waiting = null;
    }

    private void askForResumePoint() {
        if (!awaitsCheckpoint) {
            awaitsCheckpoint = true;
            local.atNextCheckpoint(partition, taken -> {
                point.set(taken);
                awaitsCheckpoint = false;
            });
        }
    }
}
