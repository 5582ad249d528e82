package org.tallystick.cold;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.history.LocalLog;

/**
 * Lets one partition's old batches leave the disk, each only once its segment has just been read back and verified (P1). If the store
 * has no good segment, it writes one. That is also how batches get back there which were fetched from peers.
 *
 * <p>It goes up through all that is on the disk, until it comes to a segment that is too young. One thread at a time takes its steps.
 */
final class SegmentReleaser {
    private static final long RESTING = -1;

    private final int partition;
    private final ColdParts parts;
    private final LocalLog local;
    private long reachedHeight = RESTING;
    private long dueAtMillis = Long.MAX_VALUE;

    /** The next pass is also due once this height has been uploaded. */
    private long dueAtHeight = 1;

    /** When the next segment was made. It is worked out only once, so that a date far ahead cannot keep that on the disk. */
    private long youngSinceMillis;

    private @Nullable SegmentName young;

    SegmentReleaser(int partition, ColdParts parts) {
        this.partition = partition;
        this.parts = parts;
        local = parts.store().localLog();
    }

    /** Returns false if there was nothing to do. */
    boolean step(ColdMoment now, long uploadedHeight) throws IOException {
        if (reachedHeight == RESTING) {
            boolean isHurried = now.isShortOfSpace() && dueAtHeight == Long.MAX_VALUE;
            if (!local.takeRecall(partition)
                    && now.millis() < dueAtMillis
                    && uploadedHeight < dueAtHeight
                    && !isHurried) {
                return false;
            }
            reachedHeight = 0;
            dueAtMillis = Long.MAX_VALUE;
            dueAtHeight = Long.MAX_VALUE;
        }
        long height = local.nextUnreleased(partition, reachedHeight);
        if (height > uploadedHeight) {
            dueAtHeight = height;
            reachedHeight = RESTING;
        } else {
            reachedHeight = releaseFrom(height, now);
        }
        return true;
    }

    /** Returns how far it has come. */
    private long releaseFrom(long height, ColdMoment now) throws IOException {
        List<SegmentName> names = parts.bucket().namesFrom(partition, height, 1);
        if (!names.isEmpty() && names.getFirst().holds(height) && isTooYoung(names.getFirst(), now)) {
            return RESTING;
        }
        var tried = new HashSet<SegmentName>();
        for (int round = 0; round < 2; round++) {
            names = round == 0 ? names : parts.bucket().namesFrom(partition, height, NodeBucket.MAX_CANDIDATES);
            for (SegmentName name : ColdLog.holding(names, height)) {
                if (tried.add(name) && parts.cutter().endsInOwnLog(name) && releaseIfWhole(name)) {
                    return name.lastHeight();
                }
            }
        }
        SegmentCutter.Cut cut = parts.cutter().cut(partition, height, SegmentCutter.endOfGap(names, height));
        if (cut.draft() == null) {
            dueAtMillis = Math.min(dueAtMillis, now.millis() + parts.settings().uploadMillis());
        } else if (!releaseIfWhole(parts.put(partition, cut.draft()))) {
            throw parts.bucket().notGivenBack();
        }
        return cut.lastHeight();
    }

    private boolean isTooYoung(SegmentName name, ColdMoment now) {
        if (!name.equals(young)) {
            young = name;
            youngSinceMillis = now.at(name.lastMillis());
        }
        long oldAtMillis = youngSinceMillis + parts.settings().keepMillis();
        boolean isTooYoung = now.millis() < oldAtMillis && !now.isShortOfSpace();
        dueAtMillis = isTooYoung ? Math.min(dueAtMillis, oldAtMillis) : dueAtMillis;
        return isTooYoung;
    }

    private boolean releaseIfWhole(SegmentName name) throws IOException {
        try {
            int bytes = parts.log().verify(name);
            local.release(partition, name.afterHeight(), name.lastHeight());
            parts.counters().releasedBytes.add(bytes);
            return true;
        } catch (MalformedException e) {
            if (!parts.log().isGivenUp(name)) {
                parts.counters()
                        .onFault(partition, "the segment " + name.text() + " is of no use, because " + e.getMessage());
            }
            return false;
        }
    }
}
