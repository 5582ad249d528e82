package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;

/**
 * How long a busy peer may be unheard before it is missed. A seventh of all messages wait this long for a frozen leader,
 * so it is as short as the pauses that have lately ended well allow. A liar can lengthen it, but only to the limit that
 * holds for a quiet peer.
 */
final class HeartbeatGaps {
    private static final int TIMES_LONGEST_GAP = 2;
    private static final int TIMES_SLOWNESS = 3;
    private static final long WINDOW_MICROS = 10_000_000;

    private final Environment env;
    private final LeaderTimeout timeout;
    private long windowStartedAt = Clock.NEVER;
    private long longest;
    private long longestBefore;

    HeartbeatGaps(Environment env, LeaderTimeout timeout) {
        this.env = env;
        this.timeout = timeout;
    }

    /** A busy peer has been heard again after this long. The pause may have been this node's own. */
    void onGap(long micros) {
        if (env.since(windowStartedAt) >= WINDOW_MICROS) {
            longestBefore = env.since(windowStartedAt) < 2 * WINDOW_MICROS ? longest : 0;
            longest = 0;
            windowStartedAt = env.now();
        }
        longest = Math.max(longest, micros);
    }

    /** Two and a half heartbeats at least. Slow leaders show a loaded machine, where a first long pause may come any time. */
    long allowedMicros() {
        long usual = Math.max(
                TIMES_LONGEST_GAP * Math.max(longest, longestBefore), TIMES_SLOWNESS * timeout.slownessMicros());
        return Math.max(env.tuning().heartbeatMicros() * 5 / 2, usual);
    }
}
