package org.tallystick.cold;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallystick.cold.segment.SegmentDraft;
import org.tallystick.cold.segment.SegmentName;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.Store;
import org.tallystick.storage.archive.RawRange;
import org.tallystick.storage.history.LocalLog;

/** Makes segments of what is on the disk. It only reads the node's store, so an object store that fails holds up no vote. */
final class SegmentCutter {
    /** What lies before a hole is uploaded only once it is this part of a segment, since a repair is adding to it. */
    private static final int PARTS_BEFORE_A_HOLE = 4;

    /**
     * @param draft null if nothing is worth uploading yet, for damage or because it was trimmed meanwhile
     * @param lastHeight where to go on from
     */
    record Cut(@Nullable SegmentDraft draft, long lastHeight) {}

    private final Store store;
    private final LocalLog local;
    private final ColdSettings settings;

    SegmentCutter(Store store, ColdSettings settings) {
        this.store = store;
        this.settings = settings;
        local = store.localLog();
    }

    /** From a height that is on the disk, until the segment is full, the disk has no more, or it holds {@code untilHeight}. */
    Cut cut(int partition, long firstHeight, long untilHeight) {
        // Asked first, so that no batch is said to have been held after a recovery that gave it up.
        int recovery = local.branch(partition).recovery();
        SegmentDraft draft = null;
        boolean isWhole = true;
        try {
            draft = local.stateAfter(partition, firstHeight - 1)
                    .map(start -> new SegmentDraft(start, recovery))
                    .orElse(null);
            if (draft != null) {
                fill(draft, partition, Math.min(untilHeight, store.height(partition)));
            }
        } catch (DamagedHistoryException | MalformedException awaitsRepair) {
            isWhole = false;
        }
        if (draft == null || draft.isEmpty()) {
            return new Cut(null, firstHeight);
        }
        boolean isWorthIt = isWhole || draft.weightBytes() >= settings.segmentBytes() / PARTS_BEFORE_A_HOLE;
        return new Cut(isWorthIt ? draft : null, draft.lastHeight());
    }

    private void fill(SegmentDraft draft, int partition, long untilHeight) {
        while (draft.weightBytes() < settings.segmentBytes() && draft.lastHeight() < untilHeight) {
            long reached = draft.lastHeight();
            // This throws at a hole, and has it repaired.
            Optional<RawRange> next = local.read(partition, reached, settings.blockBytes());
            if (next.isEmpty() || (!draft.isEmpty() && local.wasReadFromCold(partition, reached + 1))) {
                return;
            }
            draft.add(next.get());
        }
    }

    /** How far a segment from this height should go: to the end of the bad one that it replaces, or up to the next. */
    static long endOfGap(List<SegmentName> namesFromThere, long height) {
        return namesFromThere.stream()
                .mapToLong(name -> name.holds(height) ? name.lastHeight() : name.afterHeight())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether the name is that of a part of this log. It says nothing about the object. */
    boolean endsInOwnLog(SegmentName name) {
        try {
            return store.readBatch(name.partition(), name.lastHeight())
                    .filter(own -> own.batch().hash().a() == name.lastHash())
                    .isPresent();
        } catch (DamagedHistoryException unknown) {
            return false;
        }
    }
}
