package org.tallystick.consensus.health;

import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;

/**
 * The time between two {@link Waves waves} under load. Each costs the group system calls, wake-ups and
 * signature checks however little is in it, so a node that is short of CPU sends fewer and fuller ones. It can tell that
 * it is by how late its turns begin.
 */
public final class SendInterval {
    private static final long TIMES_LATENESS = 16;

    private static final long MAX_STRETCH = 3;

    private static final int SAMPLES = 128;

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
            latenessSum += Math.min(now - dueAt, Timings.MAX_LATENESS_MICROS) - latenessSum / SAMPLES;
            // It goes no higher than has an effect, so that the pace is back soon after a burst of long turns.
            long mostMicros = Timings.USUAL_LATENESS_MICROS + MAX_STRETCH * leastMicros / TIMES_LATENESS;
            latenessSum = Math.min(latenessSum, SAMPLES * mostMicros);
            long excess = Math.max(0, latenessSum / SAMPLES - Timings.USUAL_LATENESS_MICROS);
            long stretch = TIMES_LATENESS * excess / Timings.PACE_STEP_MICROS * Timings.PACE_STEP_MICROS;
            long wanted = Math.min(leastMicros + stretch, MAX_STRETCH * leastMicros);
            if (wanted < micros) {
                micros = wanted;
            } else if (wanted > micros && now - risenAt >= Timings.PACE_RISE_MICROS) {
                micros = Math.min(wanted, micros + Timings.PACE_STEP_MICROS);
                risenAt = now;
            }
        }
    }
}
