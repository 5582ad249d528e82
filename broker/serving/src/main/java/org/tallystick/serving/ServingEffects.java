package org.tallystick.serving;

import java.util.List;
import java.util.function.Supplier;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.WaitReport;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/** A replica's effects, of which those that concern clients go to {@link Serving}. */
public interface ServingEffects extends Effects {
    Serving serving();

    @Override
    default void certified(List<Batch> batches, Supplier<CertifiedRange> range) {
        serving().certified(batches, range);
    }

    @Override
    default void governanceCommitted(long height) {
        serving().governanceCommitted(height);
    }

    @Override
    default void passed(SliceHeader slice) {
        serving().passed(slice);
    }

    @Override
    default void refused(SliceHeader slice, Refusal reason) {
        serving().refused(slice, reason);
    }

    @Override
    default void waitReported(WaitReport report) {
        serving().waitReported(report);
    }

    @Override
    default void recoveryLearned(RecoveryBases recovery) {
        serving().recoveryLearned(recovery);
    }

    @Override
    default void standingChanged(Standing standing) {
        serving().standingChanged(standing);
    }
}
