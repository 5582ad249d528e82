package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.LASTING;
import static org.tallystick.consensus.LeakedKeys.PARTITION;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A message is acknowledged at height 1. All members restore their backups, nobody notices, and other batches take its place. */
class ReceiptOfARolledBackLogTest {
    private final LeakedKeys rig = new LeakedKeys();
    private final CertifiedHeader lost;
    private final List<Batch> kept;

    ReceiptOfARolledBackLogTest() {
        rig.publish(0);
        lost = CertifiedHeader.of(rig.log().getFirst(), 0);
        kept = rig.rivals(4);
    }

    @Test
    void aRivalOfTheBaseIsALoss() throws InvalidProofException {
        assertThat(losses(keptAt(1, 0), lost)).containsExactly(new RecoveryPlan.Loss(PARTITION, 1, 1));
    }

    @Test
    void soIsARivalOfItsParentThoughALaterReceiptIsKept() throws InvalidProofException {
        assertThat(losses(keptAt(2, 0), lost, keptAt(2, 0))).containsExactly(new RecoveryPlan.Loss(PARTITION, 2, 1));
    }

    @Test
    void andARivalOfAnotherReceipt() throws InvalidProofException {
        assertThat(losses(keptAt(4, 1), lost, keptAt(1, 0))).containsExactly(new RecoveryPlan.Loss(PARTITION, 4, 1));
    }

    @Test
    void receiptsOfTheKeptLogAreNone() throws InvalidProofException {
        assertThat(losses(keptAt(4, 1), keptAt(1, 0), keptAt(3, 0), keptAt(4, 0)))
                .isEmpty();
    }

    @Test
    void norIsOneThatAnEarlierRecoveryLost() throws InvalidProofException {
        long viewOfRecoveryOne = 1L << 40;
        assertThat(LeaderSchedule.recoveryOf(viewOfRecoveryOne)).isOne();

        assertThat(losses(keptAt(1, viewOfRecoveryOne), lost)).isEmpty();
    }

    private CertifiedHeader keptAt(int height, long view) {
        Batch batch = kept.get(height - 1);
        return new CertifiedHeader(List.of(batch.header()), rig.proof(Phase.ATTEST, Leaf.of(view, batch), LASTING));
    }

    private List<RecoveryPlan.Loss> losses(CertifiedHeader head, CertifiedHeader... receipts)
            throws InvalidProofException {
        var claim = new NodeReport.Claim(PARTITION, head, null);
        RecoveryPlanner planner = rig.planner(2, RecoveryBases.NONE, Map.of(0, claim, 1, claim, 2, claim));
        for (CertifiedHeader receipt : receipts) {
            planner.addReceipt(receipt);
        }
        return planner.plan().losses();
    }
}
