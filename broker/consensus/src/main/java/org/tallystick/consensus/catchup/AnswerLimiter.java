package org.tallystick.consensus.catchup;

import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/** Limits the bytes that each peer can draw with questions, so that a flood of them cannot hold up a change of leader. */
final class AnswerLimiter {
    private static final long BYTES_PER_MICRO = 32;
    private static final int SAVED_UP_MICROS = 1_000_000;
    /** The least that an answer costs: its proofs, and its place in a queue. */
    private static final int ANSWER_BYTES = 8 * Limits.KIB;

    private final Environment env;
    private final TokenBucket[] byPeer;

    AnswerLimiter(Environment env) {
        this.env = env;
        byPeer = TokenBucket.several(env.seat().size(), 1, SAVED_UP_MICROS);
    }

    /** An honest peer that is refused asks again. */
    boolean allows(int member) {
        return byPeer[member].nextAt() <= env.now();
    }

    void spend(int member, long batchBytes) {
        byPeer[member].spend(env.now(), (ANSWER_BYTES + batchBytes) / BYTES_PER_MICRO);
    }
}
