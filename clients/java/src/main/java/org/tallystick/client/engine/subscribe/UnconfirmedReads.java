package org.tallystick.client.engine.subscribe;

import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Whether what a partition has delivered rests on a proof with retired keys that no quorum has confirmed. That ends when a confirmed
 * range continues the chain, or a quorum shows that the client had missed no change of the roster.
 */
final class UnconfirmedReads {
    private static final int NONE = Integer.MAX_VALUE;

    /** The roster's epoch under which the proof passed. */
    private int epoch = NONE;

    /** After a jump to a trim point, no later range says anything about what came before. */
    private boolean hasJumped;

    /** The hash of the checkpoint for that jump, if nothing else before it was unconfirmed. A chain that holds it vouches for the jump. */
    private @Nullable Digest soleCheckpoint;

    private int reopenedInEpoch;
    private long count;

    boolean exist() {
        return epoch != NONE;
    }

    void onRange(CertifiedRange range, boolean isUnconfirmed, int presentEpoch) {
        if (soleCheckpoint != null
                && range.batches().stream().anyMatch(batch -> batch.hash().equals(soleCheckpoint))) {
            soleCheckpoint = null;
            hasJumped = false;
        }
        count += isUnconfirmed ? 1 : 0;
        if (!hasJumped) {
            epoch = isUnconfirmed ? presentEpoch : NONE;
        }
    }

    void onJump(CertifiedCheckpoint proof, boolean isUnconfirmed, int presentEpoch) {
        soleCheckpoint = isUnconfirmed && !exist() ? proof.batch().header().hash() : null;
        if (isUnconfirmed) {
            count++;
            epoch = Math.min(epoch, presentEpoch);
        }
        hasJumped = exist();
    }

    /** Call it when a quorum is asked, and give the result to {@link #onQuorum}. */
    long count() {
        return count;
    }

    void onQuorum(long countWhenAsked, int presentEpoch) {
        if (countWhenAsked == count && epoch == presentEpoch) {
            epoch = NONE;
            hasJumped = false;
        }
    }

    boolean canNeverBeConfirmed(int presentEpoch) {
        return hasJumped && epoch < presentEpoch;
    }

    boolean needReadingAgain(int presentEpoch) {
        return epoch < presentEpoch && reopenedInEpoch < presentEpoch;
    }

    void onReopened(int presentEpoch) {
        reopenedInEpoch = presentEpoch;
    }
}
