package org.tallystick.client.engine.publish;

import org.tallystick.client.engine.time.Scheduler;
import org.tallystick.ledger.log.Limits;

/**
 * How many bytes a publisher keeps unanswered. What the exchange cannot take yet only waits for the node to admit it, where it
 * looks like a slow member and can no longer be called back. So the window shrinks while acknowledgements are slow, and
 * the rest waits in the publisher's own buffer.
 */
final class SendWindow {
    static final int MIN_BYTES = 256 * Limits.KIB;
    /** Less than a node lets wait for one connection before it stops reading. */
    static final int MAX_BYTES = 4 * Limits.MIB;

    private static final long SLACK_MICROS = 500 * Scheduler.MILLIS;

    private int bytes = MAX_BYTES;
    /** The distance, as far as it is known. Only a longer wait than it explains is a queue. */
    private long fastestMicros = Scheduler.SECONDS;

    /** Only for new messages: a resend is answered from the log, sooner than anything can be logged. */
    void onAcknowledged(int sliceBytes, long tookMicros) {
        onAcknowledged(sliceBytes, tookMicros, false);
    }

    /** @param isShared whether the whole group is known to be that slow */
    void onAcknowledged(int sliceBytes, long tookMicros, boolean isShared) {
        fastestMicros = Math.min(fastestMicros, tookMicros);
        boolean hasQueued = isQueued(tookMicros) && !isShared;
        bytes = hasQueued ? Math.max(MIN_BYTES, bytes - sliceBytes / 2) : Math.min(MAX_BYTES, bytes + sliceBytes / 2);
    }

    boolean isQueued(long tookMicros) {
        return tookMicros > 2 * fastestMicros + SLACK_MICROS;
    }

    int bytes() {
        return bytes;
    }
}
