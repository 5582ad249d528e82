package org.tallystick.consensus.env;

import org.tallystick.ledger.log.Limits;

/**
 * A replica's timers and bounds. None of them bears on safety.
 *
 * @param paceMicros under load, the least time between two proposals, two relays or two envelopes; a short burst goes at once
 * @param heartbeatMicros the time between heartbeats
 * @param silenceMicros a peer not heard for this long is taken for dead
 * @param minPatienceMicros the least time that a slice may take before it counts as late
 * @param probationMicros how long a member must be well before it is handed its partitions back
 * @param clockToleranceMillis how far a new batch's time may be from this node's clock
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
    public static final Tuning DEFAULT =
            new Tuning(3_000, 100_000, 1_000_000, 500_000, 15_000_000, 30_000, Limits.MAX_UNCERTIFIED_BYTES);
}
