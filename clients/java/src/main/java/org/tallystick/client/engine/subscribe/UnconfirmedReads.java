package org.tallystick.client.engine.subscribe;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.engine.verify.TrustedRoster;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;

/**
 * Whether what a partition has delivered rests on a proof with retired keys that no quorum has confirmed. That ends when a confirmed
 * range continues the chain, or a quorum shows that the client had missed no change of the roster.
 */
final class UnconfirmedReads {
    private static final int NONE = Integer.MAX_VALUE;

    /** After so many jumps it no longer keeps their proofs. */
    private static final int MAX_PROOFS = 16;

    /** The roster's epoch under which the proof passed. */
    private int epoch = NONE;

    /** After a jump to a trim point, no later range says anything about what came before. */
    private boolean hasJumped;

    /** The checkpoint for that jump, if nothing else before it was unconfirmed. A chain that holds it vouches for the jump. */
    private @Nullable CertifiedCheckpoint soleCheckpoint;

    /** Whether the last range since that jump was unconfirmed too. */
    private boolean hasReadOn;

    /** What the reads rest on: the last proof before each jump, those for the jumps, and the last one since. */
    private final List<CertifiedHeader> proofs = new ArrayList<>(0);

    private @Nullable CertifiedHeader lastProof;

    private int reopenedInEpoch;
    private long count;

    boolean exist() {
        return epoch != NONE;
    }

    void onRange(CertifiedRange range, boolean isUnconfirmed, int presentEpoch) {
        hasReadOn = isUnconfirmed;
        Digest awaited =
                soleCheckpoint == null ? null : soleCheckpoint.batch().header().hash();
        if (awaited != null
                && range.batches().stream().anyMatch(batch -> batch.hash().equals(awaited))) {
            soleCheckpoint = null;
            hasJumped = false;
        }
        count += isUnconfirmed ? 1 : 0;
        lastProof = isUnconfirmed ? new CertifiedHeader(List.of(range.last().header()), range.certificate()) : null;
        if (!hasJumped) {
            epoch = isUnconfirmed ? presentEpoch : NONE;
        }
    }

    void onJump(CertifiedCheckpoint proof, boolean isUnconfirmed, int presentEpoch) {
        if (!hasJumped) {
            proofs.clear();
        }
        Stream.of(exist() ? lastProof : null, isUnconfirmed ? proof.batch() : null)
                .filter(each -> each != null && proofs.size() < MAX_PROOFS)
                .forEach(proofs::add);
        lastProof = null;
        soleCheckpoint = isUnconfirmed && !exist() ? proof : null;
        hasReadOn = false;
        if (isUnconfirmed) {
            count++;
            epoch = Math.min(epoch, presentEpoch);
        }
        hasJumped = exist();
    }

    /** Whether nothing before the jump is unconfirmed, so that the members can still bear it out. */
    boolean hasOneJump() {
        return soleCheckpoint != null;
    }

    /** Takes the trim point that a quorum shows. If that has reached the jump's, what was skipped is truly gone. */
    void onTrimPoint(ChainHead shown, long inRecovery) {
        if (soleCheckpoint != null) {
            ChainHead jumpedTo = soleCheckpoint.checkpoint().start().head();
            boolean isPassed = shown.height() > jumpedTo.height() && shown.nextOffset() >= jumpedTo.nextOffset();
            if (soleCheckpoint.batch().recovery() <= inRecovery && (shown.equals(jumpedTo) || isPassed)) {
                hasJumped = false;
                epoch = hasReadOn ? epoch : NONE;
            }
        }
    }

    void onJumpChecked() {
        soleCheckpoint = null;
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

    /** By reading on. */
    boolean canNeverBeConfirmed(int presentEpoch) {
        return hasJumped && epoch < presentEpoch;
    }

    /** Whether all its proofs pass under the present roster too. They are then as good as if they had just come, and await a quorum. */
    boolean passAgain(TrustedRoster trusted) {
        boolean pass = proofs.size() < MAX_PROOFS
                && Stream.concat(proofs.stream(), Stream.ofNullable(lastProof)).allMatch(trusted::stillProves);
        epoch = pass ? trusted.roster().epoch() : epoch;
        return pass;
    }

    boolean needReadingAgain(int presentEpoch) {
        return epoch < presentEpoch && reopenedInEpoch < presentEpoch;
    }

    void onReopened(int presentEpoch) {
        reopenedInEpoch = presentEpoch;
    }
}
