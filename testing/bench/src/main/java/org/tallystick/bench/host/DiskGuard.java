package org.tallystick.bench.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/** Says when to stop the load, early enough that what is still on its way, and the read-back's history, will fit. */
final class DiskGuard {
    enum State {
        ROOMY,
        FILLING,
        FULL
    }

    private static final long FULL_BYTES = 256L << 20;
    private static final long RESERVE_BYTES = 1L << 30;
    private static final long BRAKING_SECONDS = 5;
    private static final long WINDOW_MICROS = 3_000_000;
    /** The histories of seven read-backs take about this share of what seven nodes stored for 1 KB messages. */
    private static final double READ_BACK_SHARE = 0.03;

    private record Reading(long micros, long freeBytes) {}

    private final LongSupplier freeBytes;
    private final Deque<Reading> recent = new ArrayDeque<>();
    private long mostFreeBytes;

    DiskGuard(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    State check(long nowMicros) {
        long free = freeBytes.getAsLong();
        mostFreeBytes = Math.max(mostFreeBytes, free);
        recent.addLast(new Reading(nowMicros, free));
        while (recent.getFirst().micros < nowMicros - WINDOW_MICROS) {
            recent.removeFirst();
        }
        Reading oldest = recent.getFirst();
        double bytesPerSecond =
                Math.max(0, oldest.freeBytes - free) * 1e6 / Math.max(1e6, (double) (nowMicros - oldest.micros));
        double needed = RESERVE_BYTES + BRAKING_SECONDS * bytesPerSecond + READ_BACK_SHARE * (mostFreeBytes - free);
        return free < FULL_BYTES ? State.FULL : free < needed ? State.FILLING : State.ROOMY;
    }
}
