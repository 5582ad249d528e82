package org.tallystick.consensus;

import java.util.Arrays;
import org.tallystick.ledger.log.Limits;

/** Limits the bytes that each peer can draw with questions, so that a flood of them cannot hold up a change of leader. */
final class Rations {
    private static final long BYTES_PER_MICRO = 32;
    private static final long SAVED_UP_MICROS = 1_000_000;
    /** The least that an answer costs: its proofs, and its place in a queue. */
    private static final int ANSWER_BYTES = 8 * Limits.KIB;

    private final Context context;
    /** By peer, the time up to which its ration is spent. */
    private final long[] spentUntil;

    Rations(Context context) {
        this.context = context;
        spentUntil = new long[context.seat.size()];
        Arrays.fill(spentUntil, Context.NEVER);
    }

    /** An honest peer that is refused asks again. */
    boolean allows(int member) {
        return spentUntil[member] < context.now;
    }

    void spend(int member, long batchBytes) {
        spentUntil[member] = Math.max(spentUntil[member], context.now - SAVED_UP_MICROS)
                + (ANSWER_BYTES + batchBytes) / BYTES_PER_MICRO;
    }
}
