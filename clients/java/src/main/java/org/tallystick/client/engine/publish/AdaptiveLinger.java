package org.tallystick.client.engine.publish;

import org.tallystick.client.engine.time.Scheduler;

/**
 * Lets a publisher's messages gather while they queue anyway. Beside a message of a kilobyte, its own slice, batch and
 * proofs take half as much disk again and most of the processors' time. So the longer the queue, the more an exchange can
 * take, and a mild overload ends in a short queue instead of a growing one.
 */
final class AdaptiveLinger {
    /** A shorter queue is no overload. */
    static final long TOLERATED_MICROS = 60 * Scheduler.MILLIS;

    static final long MAX_MICROS = 250 * Scheduler.MILLIS;

    /** Falls at once and rises slowly, so that one or two late leaders do not slow down the others' partitions. */
    private long queuedMicros;

    private long quickestMicros = Long.MAX_VALUE;

    /** Only for new messages: a resend is answered from the log, sooner than anything can be logged. */
    void onAcknowledged(long tookMicros) {
        quickestMicros = Math.min(quickestMicros, tookMicros);
        long latestMicros = Math.min(tookMicros - quickestMicros, TOLERATED_MICROS + 2 * MAX_MICROS);
        queuedMicros = Math.min(latestMicros, queuedMicros + (latestMicros - queuedMicros) / 8);
    }

    /** How long after one request the next may follow, while earlier ones are out. */
    long micros() {
        return Math.max(0, queuedMicros - TOLERATED_MICROS) / 2;
    }
}
