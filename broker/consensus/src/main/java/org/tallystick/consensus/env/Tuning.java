package org.tallystick.consensus.env;

import org.tallystick.ledger.log.Limits;

/**
 * Those of the {@link Timings} that an operator may change. None of them bears on safety.
 *
 * @param uncertifiedBytes how much of uncertified batches it holds on one member's word. What it has under way as a
 *     leader is derived from this. Only simulations lower it, so as to reach it with little data
 */
public record Tuning(
        long paceMicros,
        long heartbeatMicros,
        long silenceMicros,
        long minPatienceMicros,
        long probationMicros,
        long clockToleranceMillis,
        long uncertifiedBytes) {
    public static final Tuning DEFAULT = new Tuning(
            Timings.PACE_MICROS,
            Timings.HEARTBEAT_MICROS,
            Timings.SILENCE_MICROS,
            Timings.LEAST_PERIOD_MICROS,
            Timings.PROBATION_MICROS,
            Timings.CLOCK_TOLERANCE_MILLIS,
            Limits.MAX_UNCERTIFIED_BYTES);
}
