package org.tallystick.cold;

import java.io.IOException;
import java.util.List;
import org.tallystick.cold.segment.SegmentDraft;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.storage.Store;

/** What the steps of cold history's upkeep have in common. */
record ColdParts(
        Store store,
        NodeBucket bucket,
        ColdLog log,
        SegmentCutter cutter,
        StartKeeper starts,
        RoomReserve reserve,
        ColdSettings settings,
        ColdCounters counters) {
    /** All but the governance log, which every start replays, in their order. */
    List<Integer> partitions() {
        return store.localLog().partitions().stream()
                .filter(id -> id != Catalog.GOVERNANCE_PARTITION)
                .toList();
    }

    /** A segment that begins a trimmed log is of no use to a recovery without the trim point, so that goes first (P1). */
    SegmentName put(int partition, SegmentDraft draft) throws IOException {
        return reserve.beside(draft.weightBytes(), () -> {
            if (draft.afterHeight() > 0 && draft.afterHeight() <= store.startHeight(partition)) {
                var _ = starts.keep(partition);
            }
            return bucket.put(draft);
        });
    }

    /** Keeps whatever the disk still has of these heights, and has the rest fetched from peers. Both are then uploaded again. */
    void refill(int partition, long afterHeight, long lastHeight) throws IOException {
        if (!log.lacksOnlyACertificate(partition, afterHeight + 1)) {
            counters.onFault(partition, "it has no good copy of height " + (afterHeight + 1));
            bucket.stampAgain();
        }
        log.forget(partition);
        store.localLog().recall(partition, afterHeight, lastHeight);
        // Each repair adds the next height if that is missing too.
        store.listIfDamaged(partition, afterHeight + 1);
    }
}
