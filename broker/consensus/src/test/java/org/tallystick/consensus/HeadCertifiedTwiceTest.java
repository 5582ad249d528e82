package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** A later view inherits a batch and certifies it again, so honest members may hold one head under two certificates. */
class HeadCertifiedTwiceTest {
    private final LeakedKeys rig = new LeakedKeys();

    /** It has nothing above the floor to supply, and a member that is said to lack a supply cannot sign (P8). */
    @Test
    void theMemberWithTheLaterCertificateHasNothingLeftToSupply() throws InvalidProofException {
        rig.publish(0);
        Batch head = rig.log().getFirst().first();
        NodeReport.Claim earlier = claimIn(0, head);

        RecoveryPlanner.Outcome outcome = rig.planner(
                        1, RecoveryBases.NONE, Map.of(0, claimIn(3, head), 1, earlier, 3, earlier))
                .plan();

        assertThat(outcome.unsupplied()).isEmpty();
        assertThat(outcome.bases().of(LeakedKeys.PARTITION).leaf()).isEqualTo(Leaf.of(3, head));
    }

    private NodeReport.Claim claimIn(long view, Batch head) {
        var range = new CertifiedRange(List.of(head), rig.proof(Phase.ATTEST, Leaf.of(view, head), LeakedKeys.LASTING));
        return new NodeReport.Claim(LeakedKeys.PARTITION, CertifiedHeader.of(range, 0), null);
    }
}
