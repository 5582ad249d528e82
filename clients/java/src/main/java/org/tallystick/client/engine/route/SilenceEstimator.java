package org.tallystick.client.engine.route;

import org.tallystick.client.engine.time.Scheduler;

/**
 * How soon the member in use is usually heard from, and so how soon its silence means something. Every message that
 * goes through a frozen member waits for these times, so they are short where answers are quick. Distance and load
 * lengthen them, and so can a liar, but only to the limits that hold while nothing is known.
 */
final class SilenceEstimator {
    static final long MAX_QUIET_MICROS = 300 * Scheduler.MILLIS;
    private static final long MIN_QUIET_MICROS = 60 * Scheduler.MILLIS;
    static final long MAX_PONG_MICROS = 400 * Scheduler.MILLIS;
    /** With the quiet before it, this outlasts a node's pause for its collector several times over. */
    private static final long MIN_PONG_MICROS = 100 * Scheduler.MILLIS;

    /** Messages that come at random leave a gap of three times the mean once in twenty, which bounds the pings. */
    private static final int QUIET_PER_MEAN_GAP = 3;

    private static final int GAPS_REMEMBERED = 8;
    private static final int PATIENCE_PER_ANSWER = 2;

    private long answerMicros = MAX_PONG_MICROS;
    private long meanGapMicros = MAX_QUIET_MICROS / QUIET_PER_MEAN_GAP;

    /** From a ping, or from the start of a wait, to the next message. */
    void onAnswer(long tookMicros) {
        answerMicros = tookMicros;
    }

    /** Between two messages during one wait. */
    void onGap(long micros) {
        meanGapMicros += (Math.min(micros, MAX_QUIET_MICROS) - meanGapMicros) / GAPS_REMEMBERED;
    }

    /** The silence after which to ping, at the start of a wait. */
    long firstQuietMicros() {
        return quiet(PATIENCE_PER_ANSWER * answerMicros);
    }

    long laterQuietMicros() {
        return quiet(QUIET_PER_MEAN_GAP * meanGapMicros);
    }

    long pongMicros() {
        return Math.min(MAX_PONG_MICROS, MIN_PONG_MICROS + PATIENCE_PER_ANSWER * answerMicros);
    }

    private static long quiet(long wantedMicros) {
        return Math.max(MIN_QUIET_MICROS, Math.min(MAX_QUIET_MICROS, wantedMicros));
    }
}
