package org.tallystick.consensus;

/** Bounds how often something costly is done. A short burst goes at once, so a lone message never waits. */
public final class Pacer {
    private final long intervalMicros;
    private final int burst;
    private long paidUntil = Context.NEVER;

    public Pacer(long intervalMicros, int burst) {
        this.intervalMicros = intervalMicros;
        this.burst = burst;
    }

    /** The earliest time for the next. */
    public long nextAt() {
        return paidUntil - (burst - 1) * intervalMicros;
    }

    public void spend(long now) {
        // Pacers of one interval keep one beat. So a proposal and a relay leave together, and wake each peer only once.
        paidUntil = Math.max(paidUntil, now - Math.floorMod(now, intervalMicros)) + intervalMicros;
    }
}
