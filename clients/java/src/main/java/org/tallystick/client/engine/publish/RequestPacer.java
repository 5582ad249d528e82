package org.tallystick.client.engine.publish;

import org.tallystick.client.engine.time.Scheduler;

/**
 * How long after one request the next may follow, while earlier ones are out. A request costs a signature and a packet
 * however little it holds, so the wait is a small share of what acknowledgements lose in queues: the busier the exchange,
 * the fewer requests it gets. Distance alone does not lengthen it.
 */
final class RequestPacer {
    static final long MIN_MICROS = Scheduler.MILLIS;
    static final long MAX_MICROS = 4 * Scheduler.MILLIS;
    private static final int SHARE = 12;

    /** Falls at once and rises slowly, so that one late leader does not slow down the other leaders' partitions. */
    private long micros = MIN_MICROS;

    private long quickestMicros = Long.MAX_VALUE;

    void onAcknowledged(long tookMicros) {
        quickestMicros = Math.min(quickestMicros, tookMicros);
        long fitting = Math.max(MIN_MICROS, Math.min(MAX_MICROS, (tookMicros - quickestMicros) / SHARE));
        micros = Math.min(fitting, micros + (fitting - micros) / 8);
    }

    long micros() {
        return micros;
    }
}
