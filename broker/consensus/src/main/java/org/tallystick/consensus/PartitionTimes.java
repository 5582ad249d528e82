package org.tallystick.consensus;

/** The moments from which one partition's leader is timed. They are plain numbers, so an idle partition costs nothing. */
final class PartitionTimes {
    private static final long MICROS_PER_HURRY = 10_000_000;
    private static final int HURRIES_SAVED_UP = 6;

    long viewEnteredAt = Context.NEVER;
    /** When the present leader took over from one that failed. Nothing is held against it from before then. */
    long leaderSince = Context.NEVER;
    /** When this replica last asked for a view with blame. */
    long blamedAt = Context.NEVER;

    /** Since when batches have been waiting for a certificate with none coming, or NEVER. */
    long unfinishedSince = Context.NEVER;

    /** Since when a checkpoint has been due, or NEVER. */
    long checkpointDueSince = Context.NEVER;

    long catchUpReservedUntil = Context.NEVER;
    /** Bit m is set if member m has had its turn to supply the partition's missing batches. */
    int fetchedFrom;

    long certifiedAt = Context.NEVER;

    /** The leaders in a row that have had their time and left work waiting. */
    private int failedLeaders;

    private int stretch = 1;

    private long hurriedFromView = -1;
    private long hurrySpentUntil = Context.NEVER;

    /**
     * A planned change buys no time, or a leader could stall for ever by asking for one after another.
     *
     * <p>Once more than f leaders in a row have failed, one was honest, and the fault may be in the timeout. So each further
     * one gets one more timeout than the last, without a ceiling. Doubling would make the wait after an outage as long as
     * the outage. A leader that was given up early does not count, so only waiting makes a timeout long.
     */
    void onNewView(Context context, boolean leaderFailed) {
        viewEnteredAt = context.now;
        if (!leaderFailed) {
            return;
        }
        // Half of the timeout is enough, so that replicas whose timeouts differ a little still count the same leaders.
        boolean hadTime = context.since(leaderSince) >= backOff(context.tuning.minPatienceMicros());
        leaderSince = context.now;
        failedLeaders += hadTime ? 1 : 0;
        stretch = 1 + Math.max(0, failedLeaders - context.seat.maxFaulty());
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

    boolean isFromBeforeLastBlame(long since) {
        return since != Context.NEVER && since <= Math.max(leaderSince, blamedAt);
    }

    void onCertificate(long now) {
        certifiedAt = now;
        unfinishedSince = Context.NEVER;
    }

    boolean hasFailedLeaders() {
        return failedLeaders > 0;
    }

    void forgetFailedLeaders() {
        failedLeaders = 0;
        stretch = 1;
    }

    /** Every wait that can end a view must go through this, or it would be a ceiling on the time that a view may take. */
    long backOff(long micros) {
        return micros * stretch;
    }
}
