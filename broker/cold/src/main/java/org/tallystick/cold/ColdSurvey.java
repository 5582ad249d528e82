package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.HeightSpan;

/**
 * After a start, and after each resume point, lists the object store's segments for all that is not on the disk. That shows at once what it has
 * lost, which the audit would find only within its round. Thread-safe.
 */
record ColdSurvey(ColdParts parts) {
    /** Returns false if nothing waits. */
    boolean step() throws IOException {
        return parts.store().holeSurvey().seekNextInCold(this::seek);
    }

    private void seek(HeightSpan stretch) throws IOException {
        int partition = stretch.partition();
        long end = stretch.lastHeight();
        for (long reached = stretch.firstHeight() - 1; reached < end; ) {
            List<SegmentName> names = parts.bucket().namesFrom(partition, reached + 1, NodeBucket.KEYS_PER_LISTING);
            if (names.isEmpty()) {
                read(partition, end);
                return;
            }
            for (SegmentName name : names) {
                if (reached < end && name.afterHeight() > reached) {
                    read(partition, Math.min(end, name.afterHeight()));
                }
                reached = name.lastHeight();
            }
        }
    }

    private void read(int partition, long height) throws IOException {
        try {
            var _ = parts.store().readBatch(partition, height);
        } catch (DamagedHistoryException e) {
            if (e.isOutage()) {
                throw new IOException(e.getMessage(), e);
            }
            parts.refill(partition, height - 1, height);
        }
    }
}
