package org.tallystick.consensus;

/**
 * How long a busy peer may be unheard before it is missed. A seventh of all messages wait this long for a frozen leader,
 * so it is as short as the pauses that have lately ended well allow. A liar can lengthen it, but only to the limit that
 * holds for a quiet peer.
 */
final class HeartbeatGaps {
    private static final int TIMES_LONGEST_GAP = 2;
    private static final int TIMES_SLOWNESS = 3;
    private static final long WINDOW_MICROS = 10_000_000;

    private final Context context;
    private final LeaderTimeout leaderTimeout;
    private long windowStartedAt = Context.NEVER;
    private long longest;
    private long longestBefore;

    HeartbeatGaps(Context context, LeaderTimeout leaderTimeout) {
        this.context = context;
        this.leaderTimeout = leaderTimeout;
    }

    /** A busy peer has been heard again after this long. The pause may have been this node's own. */
    void onGap(long micros) {
        if (context.since(windowStartedAt) >= WINDOW_MICROS) {
            longestBefore = context.since(windowStartedAt) < 2 * WINDOW_MICROS ? longest : 0;
            longest = 0;
            windowStartedAt = context.now;
        }
        longest = Math.max(longest, micros);
    }

    /** Two and a half heartbeats at least. Slow leaders show a loaded machine, where a first long pause may come any time. */
    long allowedMicros() {
        long usual = Math.max(
                TIMES_LONGEST_GAP * Math.max(longest, longestBefore), TIMES_SLOWNESS * leaderTimeout.slownessMicros());
        return Math.max(context.tuning.heartbeatMicros() * 5 / 2, usual);
    }
}
