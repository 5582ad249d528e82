package org.tallystick.client.engine.verify;

import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Position;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.KeptHead;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Ties a position at a checkpoint to the last batch with messages, so that the loss of checkpoints alone does not end it (P6). */
public final class LastMessages {
    private final TrustedRoster trusted;
    private final Position checkpoint;

    public LastMessages(TrustedRoster trusted, Position checkpoint) {
        this.trusted = trusted;
        this.checkpoint = checkpoint;
    }

    /** For a log that has never had a message. */
    public Position atGenesis() {
        return checkpoint.following(trusted.genesis(checkpoint.batch().partition()), 0);
    }

    /** Null unless the range begins with that batch. */
    public @Nullable Position at(VerifiedRange range) {
        return range.firstBatchHolds(checkpoint.nextOffset() - 1) && !trusted.mayBeLost(range.certificate())
                ? following(range.batches().get(0).head(), range.view())
                : null;
    }

    /** Once that batch has expired, the trim point is the earliest place that can be proven. */
    public Position atTrimPoint(Position trimPoint) {
        Position tied = following(trimPoint.batch(), trimPoint.view());
        return tied == null ? checkpoint : tied;
    }

    /**
     * P2: the log of one recovery has one batch at each height. A batch that was certified in an earlier recovery's views is in that
     * log only if it was kept, which takes the signed bases to tell.
     */
    private @Nullable Position following(ChainHead earlier, long coveringView) {
        KeptHead kept = trusted.keptOf(earlier.partition());
        long view = kept == null ? coveringView : kept.earliestViewOf(coveringView, earlier.height());
        long recovery = LeaderSchedule.recoveryOf(checkpoint.view());
        long itsRecovery = LeaderSchedule.recoveryOf(view);
        boolean isInItsLog =
                itsRecovery == recovery || (itsRecovery < recovery && kept != null && kept.recovery() >= recovery);
        return isInItsLog
                        && earlier.nextOffset() == checkpoint.nextOffset()
                        && earlier.height() < checkpoint.batch().height()
                ? checkpoint.following(earlier, view)
                : null;
    }
}
