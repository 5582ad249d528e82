package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.GROUP;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.LASTING;
import static org.tallystick.consensus.LeakedKeys.LYING_LEADER;
import static org.tallystick.consensus.LeakedKeys.PARTITION;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** A message is acknowledged, and one key is changed. All that is left at a recovery is a lock from before the change. */
class LockWithARetiredKeyTest {
    private final LeakedKeys rig = new LeakedKeys();
    private final CertifiedRange acknowledged;
    private final List<Batch> rivals;

    LockWithARetiredKeyTest() {
        rig.publish(0);
        acknowledged = rig.log().getFirst();
        rivals = rig.rivals(2);
        rig.exchange.rotate(GROUP, 0);
        rig.exchange.runUntil(() -> rig.log().getLast().last().header().epoch() == 1);
    }

    /** The lock is an honest backup's. A liar shows the certificate of the rekey checkpoint, and supplies nothing (P1). */
    @Test
    void aHeadThatIsNeverSuppliedDoesNotRuleItOut() throws InvalidProofException {
        var later = new NodeReport.Claim(PARTITION, CertifiedHeader.of(rig.log().getLast(), 0), null);

        RecoveryPlanner.Outcome outcome = rig.planner(
                        1, RecoveryBases.NONE, Map.of(HOME, lockOn(acknowledged.batches()), LYING_LEADER, later))
                .plan();

        assertThat(outcome.bases().of(PARTITION).batchHash())
                .isEqualTo(acknowledged.last().hash());
        assertThat(outcome.unsupplied()).containsExactly(LYING_LEADER);
    }

    /** The lock is a liar's, on a longer rival, and the leaked key has completed it. */
    @Test
    void aReceiptThatContradictsItShowsALoss() throws InvalidProofException {
        RecoveryPlanner planner = rig.planner(1, RecoveryBases.NONE, Map.of(LYING_LEADER, lockOn(rivals)));
        planner.addReceipt(CertifiedHeader.of(acknowledged, 0));

        assertThat(planner.plan().losses()).containsExactly(new RecoveryPlan.Loss(PARTITION, 0, 1));
    }

    @Test
    void andTellsItFromTheTrueLock() throws InvalidProofException {
        RecoveryPlanner planner = rig.planner(
                1, RecoveryBases.NONE, Map.of(HOME, lockOn(acknowledged.batches()), LYING_LEADER, lockOn(rivals)));
        planner.addReceipt(CertifiedHeader.of(acknowledged, 0));

        assertThat(planner.plan().bases().of(PARTITION).batchHash())
                .isEqualTo(acknowledged.last().hash());
        assertThat(planner.plan().losses()).isEmpty();
    }

    private NodeReport.Claim lockOn(List<Batch> batches) {
        return new NodeReport.Claim(
                PARTITION,
                null,
                new LockChain(rig.proof(Phase.PREPARE, Leaf.of(0, batches.getLast()), LASTING), batches));
    }
}
