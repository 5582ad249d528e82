package org.tallystick.client.engine;

/**
 * How long after one request the next may follow, while earlier ones are out. A request costs a signature and a packet
 * however little it holds, so the wait is a small share of what an acknowledgement takes anyway: the busier the exchange,
 * the fewer requests it gets.
 */
final class Pace {
    static final long MIN_MICROS = Agenda.MILLIS;

    /** Low, because acknowledgements may be slow from distance alone. */
    static final long MAX_MICROS = 4 * Agenda.MILLIS;

    private static final int SHARE = 16;

    /** Falls at once and rises slowly, so that one late leader does not slow down the other leaders' partitions. */
    private long micros = MIN_MICROS;

    void onAcknowledged(long tookMicros) {
        long fitting = Math.max(MIN_MICROS, Math.min(MAX_MICROS, tookMicros / SHARE));
        micros = Math.min(fitting, micros + (fitting - micros) / 8);
    }

    long micros() {
        return micros;
    }
}
