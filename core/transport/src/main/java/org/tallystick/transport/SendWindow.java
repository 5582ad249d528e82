package org.tallystick.transport;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.log.Limits;

/**
 * Decides whether much may wait for one connection. Little may as a rule, since a member has thousands (P9). But then every few packets
 * cost a wake-up, and the next frames are made only once the last have gone. So a few of each member's fastest readers get more.
 * Runs on the connection's loop.
 */
final class SendWindow {
    static final long PERIOD_MICROS = 250_000;

    /** At this pace, all that may wait delays a later frame by under 50 ms. */
    static final int FAST_BYTES_PER_PERIOD = 16 * Limits.MIB;

    static final int WIDE_UNSENT_BYTES = Limits.MIB;
    static final int WIDE_WRITABLE_BYTES = 2 * Limits.MIB;

    /** The kernel takes so much under the narrow limit only if it has sent what it took under the wide one. */
    static final int DRAINED_BYTES = 256 * Limits.KIB;

    private @Nullable Semaphore heldPlace;
    private boolean isWide;
    private long periodStartMicros;
    private long bytes;

    /** The kernel has taken so many. Returns true if that gives its place back. */
    boolean onWritten(int written) {
        bytes += written;
        boolean isDrained = heldPlace != null && !isWide && bytes >= DRAINED_BYTES;
        if (isDrained) {
            release();
        }
        return isDrained;
    }

    /** For a socket that was full and has moved on. If it returns true, call {@link #staysWide} after each period. */
    boolean widens(Semaphore places, long nowMicros) {
        long micros = nowMicros - periodStartMicros;
        if (isWide || (micros >= 0 && micros < PERIOD_MICROS)) {
            return false;
        }
        isWide = heldPlace == null
                && micros > 0
                && (double) bytes / micros >= (double) FAST_BYTES_PER_PERIOD / PERIOD_MICROS
                && places.tryAcquire();
        heldPlace = isWide ? places : heldPlace;
        periodStartMicros = nowMicros;
        bytes = heldPlace == null || isWide ? 0 : bytes;
        return isWide;
    }

    boolean staysWide() {
        isWide &= bytes >= FAST_BYTES_PER_PERIOD;
        bytes = 0;
        return isWide;
    }

    /** Also when the connection ends. */
    void release() {
        isWide = false;
        if (heldPlace != null) {
            heldPlace.release();
            heldPlace = null;
        }
    }
}
