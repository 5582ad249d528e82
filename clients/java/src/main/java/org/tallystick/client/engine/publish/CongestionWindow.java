package org.tallystick.client.engine.publish;

import org.tallystick.client.engine.time.Scheduler;

/**
 * Notices when no acknowledgement comes promptly. A publisher then keeps only a few slices out, and its other messages
 * gather into larger ones. So an exchange that falls behind gets less work for each message, and not ever more slices to
 * time and resend. One late leader does not count, as long as the others answer.
 *
 * <p>A partition may send besides once its messages have gathered: the more of them, the more slices it has out. Otherwise a busy publisher's many
 * partitions would take turns at the few slices, and each message would wait several slow round trips.
 */
final class CongestionWindow {
    static final int WINDOW_SLICES = 4;
    static final int GATHERED_MESSAGES = 4;
    static final long PROMPT_MICROS = 500 * Scheduler.MILLIS;

    /** Slices cut since the last prompt acknowledgement, up to the window's size, and when the first of them was. */
    private int slices;

    private long sinceMicros;

    static int messagesToGather(int slicesOut) {
        return slicesOut == 0 ? GATHERED_MESSAGES : 8 * GATHERED_MESSAGES;
    }

    void onCut(long nowMicros) {
        if (slices == 0) {
            sinceMicros = nowMicros;
        }
        slices = Math.min(slices + 1, WINDOW_SLICES);
    }

    void onAcknowledged(long tookMicros) {
        if (tookMicros < PROMPT_MICROS) {
            slices = 0;
        }
    }

    boolean holdsBack(int slicesOut, long nowMicros) {
        return slicesOut >= WINDOW_SLICES && slices == WINDOW_SLICES && nowMicros - sinceMicros > PROMPT_MICROS;
    }
}
