package org.tallystick.node.stages;

import java.util.function.LongSupplier;

/**
 * Picks every nth event, with n set so that about 100 are picked a second. It counts events rather than picking one every so often,
 * because that would pass over the crowd that arrives after a stall. It reads the clock only when it picks. Thread-safe.
 */
public final class Sampler {
    private static final long MICROS_PER_PICK = 10_000;
    private static final long WINDOW_MICROS = 100_000;

    private final LongSupplier clock;
    private long windowFromMicros;
    private long seenInWindow;
    private long stride = 1;

    public Sampler(LongSupplier clockMicros) {
        clock = clockMicros;
    }

    public synchronized boolean picks() {
        if (++seenInWindow % stride != 0) {
            return false;
        }
        long elapsed = clock.getAsLong() - windowFromMicros;
        if (elapsed >= WINDOW_MICROS) {
            stride = Math.max(1, seenInWindow * MICROS_PER_PICK / elapsed);
            windowFromMicros += elapsed;
            seenInWindow = 0;
        }
        return true;
    }
}
