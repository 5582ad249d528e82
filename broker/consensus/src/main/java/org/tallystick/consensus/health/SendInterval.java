package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;

/**
 * The time between two {@link Waves waves} under load. Each costs the group system calls, wake-ups and
 * signature checks however little is in it, so a node that is short of CPU sends fewer and fuller ones. It can tell that
 * it is by how late its turns begin.
 */
public final class SendInterval {
    private static final long TIMES_LATENESS = 16;

    /** A busy replica is this late with cores to spare, since timers fall due during its own turns. */
    private static final long USUAL_LATENESS_MICROS = 500;

    private static final long MAX_STRETCH = 3;
    private static final long STEP_MICROS = 2_000;

    /** A collector's pause says nothing about the load. */
    private static final long MAX_SAMPLE_MICROS = 4_000;

    private static final int SAMPLES = 128;

    /** A burst, such as a failed member's view changes, is over before a longer pace could win back what it costs. */
    private static final long MICROS_BETWEEN_RISES = 350_000;

    private final long leastMicros;
    private long micros;
    private long dueAt = Long.MAX_VALUE;
    private long latenessSum;
    private long risenAt = Clock.NEVER;

    public SendInterval(long leastMicros) {
        this.leastMicros = leastMicros;
        micros = leastMicros;
    }

    public long micros() {
        return micros;
    }

    public void onTurnEnded(long nextDueAt) {
        dueAt = nextDueAt;
    }

    public void onTurnBegun(long now) {
        if (now >= dueAt) {
            latenessSum += Math.min(now - dueAt, MAX_SAMPLE_MICROS) - latenessSum / SAMPLES;
            // It goes no higher than has an effect, so that the pace is back soon after a burst of long turns.
            long mostMicros = USUAL_LATENESS_MICROS + MAX_STRETCH * leastMicros / TIMES_LATENESS;
            latenessSum = Math.min(latenessSum, SAMPLES * mostMicros);
            long excess = Math.max(0, latenessSum / SAMPLES - USUAL_LATENESS_MICROS);
            long stretch = TIMES_LATENESS * excess / STEP_MICROS * STEP_MICROS;
            long wanted = Math.min(leastMicros + stretch, MAX_STRETCH * leastMicros);
            if (wanted < micros) {
                micros = wanted;
            } else if (wanted > micros && now - risenAt >= MICROS_BETWEEN_RISES) {
                micros = Math.min(wanted, micros + STEP_MICROS);
                risenAt = now;
            }
        }
    }
}
