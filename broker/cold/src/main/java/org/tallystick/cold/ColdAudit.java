package org.tallystick.cold;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.storage.history.HeightSet;
import org.tallystick.storage.state.LogBranch;

/**
 * Lists one partition after another. It deletes the segments below the certified trim point, and has those refilled that are missing.
 * A round is spread over an hour, so partitions that are trimmed together do not all delete together. One thread at a time uses it.
 */
final class ColdAudit {
    /** The next round finds any others. */
    private static final int MAX_GAPS = 64;

    /** A refill can take days, and rounds must not follow each other without a rest meanwhile. */
    private static final int PARTS_BETWEEN_ROUNDS = 12;

    private final ColdParts parts;
    private final Function<Integer, SegmentUploader> uploaders;
    private final StartKeeper starts;
    private final Queue<Integer> left = new ArrayDeque<>();
    private long pauseMillis;
    private boolean areSealsRenewed;

    ColdAudit(ColdParts parts, Function<Integer, SegmentUploader> uploaders) {
        this.parts = parts;
        this.uploaders = uploaders;
        starts = parts.starts();
    }

    /** Returns how long to rest. A store that has lost something has probably lost more, so then it goes on at once. */
    long step() throws IOException {
        if (left.isEmpty()) {
            left.addAll(parts.partitions());
            pauseMillis = parts.settings().auditMillis() / (left.size() + 1);
            parts.reserve().lookAgain();
            new LostTopics(parts).expire();
            starts.renewGovernance();
        }
        boolean isWhole = left.isEmpty() || audit(left.remove());
        if (left.isEmpty()) {
            parts.counters().auditRounds.increment();
            renewSeals();
            return Math.max(pauseMillis, parts.settings().auditMillis() / PARTS_BETWEEN_ROUNDS);
        }
        return isWhole ? pauseMillis : 0;
    }

    /** It comes at the end of a round, so that a store which is too full for it still has its expired segments deleted. */
    private void renewSeals() throws IOException {
        if (!areSealsRenewed) {
            parts.bucket().renewSeals();
            areSealsRenewed = true;
        }
    }

    /** How far the store must have the log. Ask before listing. */
    long owedHeight(int partition) {
        return Math.max(
                uploaders.apply(partition).uploadedHeight(),
                parts.store().localLog().nextOnDisk(partition, 0) - 1);
    }

    private boolean audit(int partition) throws IOException {
        long owed = owedHeight(partition);
        HeightSet named = listAndExpire(partition);
        long reached = named.endOfRunAfter(parts.store().startHeight(partition));
        boolean isWhole = reached >= owed;
        for (int gaps = 0; reached < owed && gaps < MAX_GAPS; gaps++) {
            long end = Math.min(owed, named.endOfGapAfter(reached));
            parts.refill(partition, reached, end);
            if (parts.store().localLog().nextOnDisk(partition, reached) <= end) {
                uploaders.apply(partition).rewind();
            }
            reached = named.endOfRunAfter(end);
        }
        return isWhole;
    }

    /** Returns the heights that the remaining segments claim to hold. */
    private HeightSet listAndExpire(int partition) throws IOException {
        long head = parts.store().height(partition);
        long trimmed = parts.store().startHeight(partition);
        long trimmedMillis = parts.store().localLog().startMillis(partition);
        LogBranch branch = parts.store().localLog().branch(partition);
        // A restored folder may be on a branch that a recovery gave up, whose trim point says nothing about the true
        // log.
        int known = parts.store().localLog().enactedRecovery().number();
        Predicate<SegmentName> isJudged =
                name -> branch.isKept() && branch.enacted().number() == known && name.recovery() <= known;
        // A quiet log may never reach the heights of a branch that it gave up. Its own later batches are never older
        // than its trim point.
        Predicate<SegmentName> isExpired = isJudged.and(name -> name.lastHeight() <= trimmed
                || (name.recovery() < branch.recovery() && name.lastMillis() < trimmedMillis));
        var named = new HeightSet();
        boolean isStartKept = false;
        SegmentName last = null;
        List<SegmentName> page;
        do {
            page = parts.bucket().namesAfter(partition, last == null ? "" : last.text(), NodeBucket.KEYS_PER_LISTING);
            if (!isStartKept && page.stream().anyMatch(isExpired)) {
                isStartKept = parts.reserve().ifNeedBeFor(() -> starts.keep(partition)) >= trimmed;
            }
            for (SegmentName name : page) {
                if (isStartKept && isExpired.test(name)) {
                    parts.bucket().delete(name);
                    parts.counters().expiredSegments.increment();
                } else {
                    named.add(name.afterHeight(), name.lastHeight());
                }
                last = name;
            }
        } while (page.size() == NodeBucket.KEYS_PER_LISTING && page.getFirst().lastHeight() <= head);
        // It names publishers, and so must not outlast a topic that has been deleted or has fallen silent.
        if (last != null && named.isEmpty()) {
            parts.bucket().deleteResumePoint(partition);
        }
        if (!isStartKept) {
            starts.renew(partition, last != null && isJudged.test(last));
        }
        return named;
    }
}
