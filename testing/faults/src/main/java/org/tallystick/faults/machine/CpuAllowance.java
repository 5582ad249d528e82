package org.tallystick.faults.machine;

import java.time.Duration;

/** A token bucket of CPU time, which says when a starved process has to stand still. */
final class CpuAllowance {
    /** A process that rests saves up no more than its share of this time, so it cannot buy a long burst. */
    private static final long PERIOD_NANOS = Duration.ofMillis(5).toNanos();

    private double creditNanos;

    /** Returns true if the process has used more than {@code cores} allow it by now. */
    boolean isOverdrawnAfter(long elapsedNanos, long usedNanos, double cores) {
        creditNanos = Math.min(creditNanos + cores * elapsedNanos - usedNanos, cores * PERIOD_NANOS);
        return creditNanos < 0;
    }
}
