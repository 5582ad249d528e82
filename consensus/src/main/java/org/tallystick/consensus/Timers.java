package org.tallystick.consensus;

/** The moments from which one partition's leader is timed. They are plain numbers, so an idle partition costs nothing. */
final class Timers {
    private static final int MAX_DOUBLINGS = 4;
    private static final long MICROS_PER_HURRY = 10_000_000;
    private static final int HURRIES_SAVED_UP = 6;

    long viewEnteredAt = Context.NEVER;
    /** When the present leader took over from one that failed. Nothing is held against it from before then. */
    long leaderSince = Context.NEVER;
    /** Since when batches have been waiting for a certificate with none coming, or NEVER. */
    long unfinishedSince = Context.NEVER;

    /** Since when a checkpoint has been due, or NEVER. */
    long checkpointDueSince = Context.NEVER;

    long catchUpReservedUntil = Context.NEVER;

    private int failedLeaders;

    private long hurriedFromView = -1;
    private long hurrySpentUntil = Context.NEVER;

    /** A planned change buys no time, or a leader could stall for ever by asking for one after another. */
    void onNewView(long now, boolean leaderFailed) {
        viewEnteredAt = now;
        if (leaderFailed) {
            leaderSince = now;
            failedLeaders++;
        }
    }

    /** Whether this view may be renewed however new it is. A few in a row may, and then one now and again. */
    boolean tryHurry(long now, long view) {
        if (view != hurriedFromView && hurrySpentUntil < now) {
            hurriedFromView = view;
            hurrySpentUntil = Math.max(hurrySpentUntil, now - HURRIES_SAVED_UP * MICROS_PER_HURRY) + MICROS_PER_HURRY;
        }
        return view == hurriedFromView;
    }

    boolean isFromBeforeThisLeader(long since) {
        return since != Context.NEVER && since <= leaderSince;
    }

    void onCertificate() {
        unfinishedSince = Context.NEVER;
        failedLeaders = 0;
    }

    /** Each leader in a row that fails doubles the next one's time, in case the fault is in the timeout. */
    long backOff(long patienceMicros) {
        return patienceMicros << Math.clamp(failedLeaders - 1, 0, MAX_DOUBLINGS);
    }
}
