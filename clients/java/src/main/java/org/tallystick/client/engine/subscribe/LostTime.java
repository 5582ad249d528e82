package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.MEMORY_MICROS;
import static org.tallystick.client.engine.time.Scheduler.MILLIS;

/** How much further behind the log a reader has fallen at the mirrors, since it was nearest. */
final class LostTime {
    private static final long MOST_MICROS = MEMORY_MICROS / 2;

    private long micros;

    /** @param gainedMillis how far its place has moved meanwhile, by the batches' certified times */
    void add(long waitedMicros, long gainedMillis) {
        micros = Math.max(0, micros + waitedMicros - gainedMillis * MILLIS);
    }

    void forgive() {
        micros = 0;
    }

    boolean isTooMuch() {
        return micros > MOST_MICROS;
    }
}
