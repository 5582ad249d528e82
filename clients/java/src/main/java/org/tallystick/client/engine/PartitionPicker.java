package org.tallystick.client.engine;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a publisher's lanes cuts the next slice. While there is room for all, they simply take turns. While there
 * is not, the oldest messages go first, or the busiest partition would do all the waiting.
 */
final class PartitionPicker {
    /** Bounds the work for one slice. A lane that has had its turn goes to the back, so every lane comes into view. */
    private static final int LANES_COMPARED = 32;

    /** Lanes that may have a slice to cut. */
    private final IntrusiveQueue<Sequencer> ready = new IntrusiveQueue<>();
    /** Those that may be able to go past {@link CongestionWindow}. */
    private final Set<Sequencer> gathered = new LinkedHashSet<>(2);

    /** The lane has messages waiting. */
    void add(Sequencer sequencer) {
        ready.add(sequencer);
        if (sequencer.hasGathered()) {
            gathered.add(sequencer);
        }
    }

    void remove(Sequencer sequencer) {
        ready.leave(sequencer);
        if (!gathered.isEmpty()) {
            gathered.remove(sequencer);
        }
    }

    void clear() {
        ready.clear();
        gathered.clear();
    }

    boolean isEmpty() {
        for (Sequencer sequencer; (sequencer = ready.first()) != null && sequencer.queue.isEmpty(); ) {
            remove(sequencer);
        }
        return ready.isEmpty();
    }

    @Nullable
    Sequencer next(boolean isRoomShort) {
        return isRoomShort ? oldestOf(ready) : ready.first();
    }

    @Nullable
    Sequencer nextGathered() {
        for (Sequencer sequencer; (sequencer = oldestOf(gathered)) != null; gathered.remove(sequencer)) {
            if (sequencer.hasGathered()) {
                return sequencer;
            }
        }
        return null;
    }

    private static @Nullable Sequencer oldestOf(Iterable<Sequencer> lanes) {
        Sequencer oldest = null;
        long oldestMicros = Long.MAX_VALUE;
        int compared = 0;
        for (Sequencer sequencer : lanes) {
            PendingMessage first = sequencer.queue.peek();
            long micros = first == null ? Long.MIN_VALUE : first.acceptedAtMicros;
            if (micros < oldestMicros) {
                oldest = sequencer;
                oldestMicros = micros;
            }
            if (++compared == LANES_COMPARED) {
                break;
            }
        }
        return oldest;
    }
}
