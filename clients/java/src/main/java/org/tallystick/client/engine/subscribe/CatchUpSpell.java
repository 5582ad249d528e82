package org.tallystick.client.engine.subscribe;

import static org.tallystick.client.engine.time.ClientTimings.SLOW_RETRY_MICROS;

import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * The time for which a subscriber that has been away is being given history. Its partitions take turns at the member, so one
 * that lacks a single batch may wait for seconds, and that is no reason to move.
 *
 * <p>Only the subscriber's own absence begins a spell. Old batches merely prolong it, because a lying leader can misdate them.
 */
final class CatchUpSpell {
    private long newestMillis;
    private long endsAtMicros = Long.MIN_VALUE;

    long endsAtMicros() {
        return endsAtMicros;
    }

    /** The subscriber begins to read from a member, or to read again. */
    void onReading(long deliveredAtMicros, long nowMicros) {
        if (nowMicros - deliveredAtMicros >= SLOW_RETRY_MICROS) {
            endsAtMicros = nowMicros + SLOW_RETRY_MICROS;
        }
    }

    /** A batch with this date has been proved to exist. */
    void onProven(long timeMillis) {
        newestMillis = Math.max(newestMillis, timeMillis);
    }

    void onDelivered(CertifiedRange range, long nowMicros) {
        onProven(range.last().timeMillis());
        long ageMicros = (newestMillis - range.first().timeMillis()) * Scheduler.MILLIS;
        if (nowMicros < endsAtMicros && ageMicros > SLOW_RETRY_MICROS) {
            endsAtMicros = nowMicros + SLOW_RETRY_MICROS;
        }
    }
}
