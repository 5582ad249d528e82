package org.tallystick.consensus;

import java.util.function.LongSupplier;

/** Bounds how often something costly is done. A short burst goes at once, so a lone message never waits. */
public final class Pacer {
    private final LongSupplier intervalMicros;
    private final int burst;
    private long paidUntil = Context.NEVER;

    public Pacer(LongSupplier intervalMicros, int burst) {
        this.intervalMicros = intervalMicros;
        this.burst = burst;
    }

    /** The earliest time for the next. */
    public long nextAt() {
        return paidUntil - (burst - 1) * intervalMicros.getAsLong();
    }

    public void spend(long now) {
        long interval = intervalMicros.getAsLong();
        // Pacers of one interval keep one beat. So a proposal and a relay leave together, and wake each peer only once.
        long next = Math.max(paidUntil, now) + interval;
        paidUntil = next - Math.floorMod(next, interval);
    }
}
