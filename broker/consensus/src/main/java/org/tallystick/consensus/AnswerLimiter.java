package org.tallystick.consensus;

import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/** Limits the bytes that each peer can draw with questions, so that a flood of them cannot hold up a change of leader. */
final class AnswerLimiter {
    private static final long BYTES_PER_MICRO = 32;
    private static final int SAVED_UP_MICROS = 1_000_000;
    /** The least that an answer costs: its proofs, and its place in a queue. */
    private static final int ANSWER_BYTES = 8 * Limits.KIB;

    private final Context context;
    private final TokenBucket[] byPeer;

    AnswerLimiter(Context context) {
        this.context = context;
        byPeer = TokenBucket.several(context.seat.size(), 1, SAVED_UP_MICROS);
    }

    /** An honest peer that is refused asks again. */
    boolean allows(int member) {
        return byPeer[member].nextAt() <= context.now;
    }

    void spend(int member, long batchBytes) {
        byPeer[member].spend(context.now, (ANSWER_BYTES + batchBytes) / BYTES_PER_MICRO);
    }
}
