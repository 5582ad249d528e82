package org.tallystick.client.offline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.client.audit.RecoveryCut;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;

/** The period has the second of three batches. Its topic was created at height 4 of the governance log. */
class RecoveryCutTest {
    private final ProofVector.Maker log = new ProofVector.Maker();

    @Test
    void aRecoveryThatKeptNoBatchFromAfterThePeriodMayHaveCutIntoIt() {
        assertThat(isCut(recovery(1, 4, 1))).isTrue();
        assertThat(isCut(recovery(1, 4, 2))).isTrue();
        assertThat(isCut(recovery(1, 4, 3))).isFalse();
    }

    @Test
    void aRecoveryFromBeforeTheTopicOrThePeriodsStartHasNotCutIntoIt() {
        assertThat(isCut(RecoveryBases.NONE)).isFalse();
        assertThat(isCut(recovery(1, 3, 1))).isFalse();
        assertThat(isCut(recovery(1, 4, 0))).isFalse();
    }

    @Test
    void aLaterRecoveryDoesNotHideOneThatHasCut() {
        assertThat(isCut(new RecoveryBases(2, recovery(2, 4, 3).bases(), List.of(recovery(1, 4, 1)))))
                .isTrue();
    }

    private RecoveryBases recovery(int number, long keptDecisions, long keptHeight) {
        return new RecoveryBases(
                number,
                List.of(
                        new RecoveryBases.Base(0, 0, keptDecisions, log.first.hash()),
                        new RecoveryBases.Base(ProofFactory.PARTITION, 0, keptHeight, log.first.hash())));
    }

    private boolean isCut(RecoveryBases recovery) {
        var bounds = new PeriodProof.Bounds(header(log.first), null, header(log.third));
        return RecoveryCut.mayHaveCut(recovery, Map.of(ProofFactory.PARTITION, bounds), 4, log.third.timeMillis());
    }

    private CertifiedHeader header(Batch batch) {
        return CertifiedHeader.of(log.proofFactory.certified(batch), 0);
    }
}
