package org.tallystick.client.engine.publish;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.verify.Sequencer;
import org.tallystick.ledger.log.Limits;

/**
 * Decides which of a publisher's partitions cuts the next slice. While there is room for all, they simply take turns. While there
 * is not, the oldest messages go first, or the busiest partition would do all the waiting.
 */
final class PartitionPicker {
    /** Small, because a node admits whole slices and others wait behind them. */
    static final int SLICE_BYTES = 64 * Limits.KIB;

    /** Enough for a partition that has no slice out. One that has needs eight times as many. */
    private static final int GATHERED_MESSAGES = 4;

    /** Bounds the work for one slice. A partition that has had its turn goes to the back, so every partition comes into view. */
    private static final int PARTITIONS_COMPARED = 32;

    /** Partitions that may have a slice to cut. */
    private final Set<Sequencer<PendingMessage>> ready = new LinkedHashSet<>(2);

    /** The partition has messages waiting. */
    void add(Sequencer<PendingMessage> sequencer) {
        ready.add(sequencer);
    }

    void remove(Sequencer<PendingMessage> sequencer) {
        ready.remove(sequencer);
    }

    void clear() {
        ready.clear();
    }

    boolean isEmpty() {
        for (Sequencer<PendingMessage> sequencer; (sequencer = first()) != null && sequencer.queuedCount() == 0; ) {
            remove(sequencer);
        }
        return ready.isEmpty();
    }

    @Nullable
    Sequencer<PendingMessage> next(boolean isRoomShort, boolean mayBeThin) {
        if (mayBeThin && !isRoomShort) {
            return first();
        }
        Sequencer<PendingMessage> oldest = null;
        long oldestMicros = Long.MAX_VALUE;
        int compared = 0;
        for (Sequencer<PendingMessage> sequencer : ready) {
            PendingMessage first = sequencer.firstQueued();
            long micros = first == null ? Long.MIN_VALUE : first.acceptedAtMicros;
            if (micros < oldestMicros && (mayBeThin || !isThin(sequencer))) {
                oldest = sequencer;
                oldestMicros = micros;
            }
            if (++compared == PARTITIONS_COMPARED) {
                break;
            }
        }
        return oldest;
    }

    /**
     * Whether so few messages wait that more should gather in an overload. Without the exception for the rest, a busy publisher's
     * many partitions would take turns at a few slices, and each message would wait several slow round trips.
     */
    static boolean isThin(Sequencer<PendingMessage> sequencer) {
        PendingMessage first = sequencer.firstQueued();
        boolean mayFillASlice = first != null && (long) sequencer.queuedCount() * first.sizeBytes() >= SLICE_BYTES / 2;
        int enough = sequencer.pipelinedCount() == 0 ? GATHERED_MESSAGES : 8 * GATHERED_MESSAGES;
        return sequencer.hasResends() || (!mayFillASlice && sequencer.queuedCount() < enough);
    }

    private @Nullable Sequencer<PendingMessage> first() {
        return ready.isEmpty() ? null : ready.iterator().next();
    }
}
