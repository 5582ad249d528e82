package org.tallystick.client.engine.publish;

import static org.tallystick.client.engine.time.ClientTimings.PATIENCE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.QUEUE_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.REQUEST_GAP_MICROS;
import static org.tallystick.client.engine.time.ClientTimings.TIMEOUT_MICROS;

import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.log.Limits;

/**
 * Decides how much a publisher keeps under way. Its one signal is the queueing delay q: what acknowledgements take beyond the
 * least that they have lately taken. It starts at full speed. Messages that would queue anyway gather into fuller slices, which
 * cost the exchange less, so it gets faster as it falls behind.
 *
 * <p>The gap between requests is q × q/(q + 400 ms), for q up to half a second. While nothing is acknowledged within
 * that time, only four slices are out that hold few messages, and only two once the queue has proved to be lasting.
 *
 * <p>The window shrinks by half of each slice that has queued for too long, and grows by half of any other. What the exchange
 * cannot take then waits in the publisher, where it can be withdrawn, and does not look like a slow member.
 */
final class SendController {
    static final int MIN_WINDOW_BYTES = 256 * Limits.KIB;
    /** Less than a node lets wait for one connection before it stops reading. */
    static final int MAX_WINDOW_BYTES = 4 * Limits.MIB;

    /** No distance explains more, so a lasting queue is never taken for one. */
    private static final long MAX_LEAST_MICROS = PATIENCE_MICROS / 2;

    private static final int SAMPLES_TO_RISE = 8;
    private static final int MAX_THIN_SLICES = 4;

    private int windowBytes = MAX_WINDOW_BYTES;

    /** Falls at once and rises slowly, so that one or two late leaders do not slow down the others' partitions. */
    private long queuedMicros;

    /** When the first request went out after the last acknowledgement that had not queued for long. */
    private long waitingSinceMicros = Scheduler.NEVER;

    // The least of this period and of the one before, so that one quick answer is forgotten.
    private long leastMicros = MAX_LEAST_MICROS;
    private long earlierLeastMicros = MAX_LEAST_MICROS;
    private long periodEndMicros = Long.MIN_VALUE;

    void onRequest(long nowMicros) {
        waitingSinceMicros = Math.min(waitingSinceMicros, nowMicros);
    }

    /**
     * Only for new messages: a resend is answered from the log, sooner than anything can be logged.
     *
     * @param patienceMicros it is longer when hedges have shown that the queue is everybody's, and not this publisher's doing
     */
    void onAcknowledged(long nowMicros, int sliceBytes, long tookMicros, long patienceMicros) {
        if (nowMicros >= periodEndMicros) {
            periodEndMicros = nowMicros + TIMEOUT_MICROS;
            earlierLeastMicros = leastMicros;
            leastMicros = MAX_LEAST_MICROS;
        }
        leastMicros = Math.min(leastMicros, tookMicros);
        long sampleMicros = tookMicros - leastMicros();
        waitingSinceMicros = sampleMicros < PATIENCE_MICROS ? Scheduler.NEVER : waitingSinceMicros;
        long riseMicros = (Math.min(sampleMicros, PATIENCE_MICROS) - queuedMicros) / SAMPLES_TO_RISE;
        queuedMicros = Math.min(sampleMicros, queuedMicros + riseMicros);
        // Only a slice that was late enough to be hedged counts, or a liar could shrink the window and never lose a
        // race.
        windowBytes = sampleMicros > patienceMicros
                ? Math.max(MIN_WINDOW_BYTES, windowBytes - sliceBytes / 2)
                : Math.min(MAX_WINDOW_BYTES, windowBytes + sliceBytes / 2);
    }

    /** How long after one request the next may follow, while earlier ones are out. A full window has gathered enough. */
    long gapMicros(boolean isWindowFull) {
        long gatherMicros = queuedMicros * queuedMicros / (queuedMicros + QUEUE_MICROS);
        return isWindowFull ? REQUEST_GAP_MICROS : Math.max(REQUEST_GAP_MICROS, gatherMicros);
    }

    /** One late leader never makes this false, as long as the others answer. */
    boolean allowsThinSlice(long nowMicros, int thinSlicesOut) {
        int most = queuedMicros > PATIENCE_MICROS / 2 ? MAX_THIN_SLICES / 2 : MAX_THIN_SLICES;
        return thinSlicesOut < most || waitingSinceMicros >= nowMicros - PATIENCE_MICROS;
    }

    int windowBytes() {
        return windowBytes;
    }

    long leastMicros() {
        return Math.min(leastMicros, earlierLeastMicros);
    }
}
