package org.tallystick.storage;

/**
 * Says when the journal would take a restart too long to replay, however few bytes it has. An archive pass costs about as much as
 * applying 150,000 slices, so under heavy load the replay may be longer. See journal/a-bundle-in-the-journal.md. Thread-safe.
 */
final class ReplayLimit {
    /** About half a second in a process that has just started. */
    static final long USUAL_SLICES = 150_000;

    /** About half a second once its code is compiled. */
    static final long MOST_SLICES = 500_000;

    static final long LEAST_GAP_MILLIS = 10_000;

    private long sincePassMillis;

    /** Moves a member's first pass away from the others'. */
    private double stagger;

    /** @param stagger from 0 to 1, and different for each member */
    ReplayLimit(double stagger) {
        this.stagger = stagger;
    }

    synchronized void onTime(long millis) {
        sincePassMillis += millis;
    }

    synchronized void onPassBegun() {
        sincePassMillis = 0;
        stagger = 0;
    }

    synchronized boolean isReachedBy(long slices) {
        return slices >= MOST_SLICES * (1 - stagger / 2)
                || (slices >= USUAL_SLICES * (1 + stagger / 2) && sincePassMillis >= LEAST_GAP_MILLIS * (1 + stagger));
    }
}
