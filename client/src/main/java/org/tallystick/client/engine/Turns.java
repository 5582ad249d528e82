package org.tallystick.client.engine;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a publisher's lanes cuts the next slice. While there is room for all, they simply take turns. While there
 * is not, the oldest messages go first, or the busiest partition would do all the waiting.
 */
final class Turns {
    /** Bounds the work for one slice. A lane that has had its turn goes to the back, so every lane comes into view. */
    private static final int LANES_COMPARED = 32;

    /** Lanes that may have a slice to cut. */
    private final Line<Lane> ready = new Line<>();
    /** Those that may be able to go past {@link Congestion}. */
    private final Set<Lane> gathered = new LinkedHashSet<>(2);

    /** The lane has messages waiting. */
    void add(Lane lane) {
        ready.add(lane);
        if (lane.hasGathered()) {
            gathered.add(lane);
        }
    }

    void remove(Lane lane) {
        ready.leave(lane);
        if (!gathered.isEmpty()) {
            gathered.remove(lane);
        }
    }

    void clear() {
        ready.clear();
        gathered.clear();
    }

    boolean isEmpty() {
        for (Lane lane; (lane = ready.first()) != null && lane.queue.isEmpty(); ) {
            remove(lane);
        }
        return ready.isEmpty();
    }

    @Nullable
    Lane next(boolean isRoomShort) {
        return isRoomShort ? oldestOf(ready) : ready.first();
    }

    @Nullable
    Lane nextGathered() {
        for (Lane lane; (lane = oldestOf(gathered)) != null; gathered.remove(lane)) {
            if (lane.hasGathered()) {
                return lane;
            }
        }
        return null;
    }

    private static @Nullable Lane oldestOf(Iterable<Lane> lanes) {
        Lane oldest = null;
        long oldestMicros = Long.MAX_VALUE;
        int compared = 0;
        for (Lane lane : lanes) {
            Pending first = lane.queue.peek();
            long micros = first == null ? Long.MIN_VALUE : first.acceptedAtMicros;
            if (micros < oldestMicros) {
                oldest = lane;
                oldestMicros = micros;
            }
            if (++compared == LANES_COMPARED) {
                break;
            }
        }
        return oldest;
    }
}
