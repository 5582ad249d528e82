package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.history.LocalLog;

/**
 * Expires the objects of topics whose creation a recovery has lost. No trim point will ever pass them, and their retention is lost too.
 * They may be the only copy of what was lost, so they stay until an operator has rescued their messages, and at least for the default
 * retention from that recovery on, by certified time.
 */
final class LostTopics {
    private final ColdParts parts;
    private final LocalLog local;

    LostTopics(ColdParts parts) {
        this.parts = parts;
        local = parts.store().localLog();
    }

    void expire() throws IOException {
        long statedAt = local.recoveryStatedAt();
        if (statedAt > 0 && isLongAgo(statedAt)) {
            for (int partition : parts.bucket().partitions()) {
                if (local.isLost(partition) && parts.store().height(partition) == 0) {
                    deleteIfRescued(partition);
                }
            }
        }
    }

    private boolean isLongAgo(long governanceHeight) {
        try {
            return parts.store()
                    .readBatch(Catalog.GOVERNANCE_PARTITION, governanceHeight)
                    .filter(stated -> local.newestMillis() - stated.batch().timeMillis() > Retention.DEFAULT.millis())
                    .isPresent();
        } catch (DamagedHistoryException awaitsRepair) {
            return false;
        }
    }

    /** Later rounds go on with a long one. */
    private void deleteIfRescued(int partition) throws IOException {
        NodeBucket bucket = parts.bucket();
        List<SegmentName> names = bucket.namesAfter(partition, "", NodeBucket.KEYS_PER_LISTING);
        List<RescuedHeights> rescued = bucket.rescued().stream()
                .filter(done -> done.partition() == partition)
                .toList();
        if (names.isEmpty() || !names.stream().allMatch(name -> rescued.stream().anyMatch(done -> done.covers(name)))) {
            return;
        }
        bucket.deleteResumePoint(partition);
        for (String start : bucket.startsAfter(partition, "")) {
            bucket.deleteStart(partition, start);
        }
        for (SegmentName name : names) {
            bucket.delete(name);
            parts.counters().expiredSegments.increment();
        }
    }
}
