package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.GROUP;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.LASTING;
import static org.tallystick.consensus.LeakedKeys.LYING_LEADER;
import static org.tallystick.consensus.LeakedKeys.PARTITION;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** A lock that a leaked key has completed is the base, and the liars have kept the certificate of its shorter rival (P2). */
class DoubtedBaseTest {
    private final LeakedKeys rig = new LeakedKeys();

    /** Enacting gives the lock to every node, so all of them report it if publishing does not resume. */
    @Test
    void theRivalIsStillRefusedAfterAFurtherRecovery() throws InvalidProofException {
        rig.publish(0);
        CertifiedRange lost = rig.log().getFirst();
        List<Batch> rivals = rig.rivals(2);
        rig.exchange.rotate(GROUP, 0);
        var forged = new NodeReport.Claim(
                PARTITION,
                null,
                new LockChain(rig.proof(Phase.PREPARE, Leaf.of(0, rivals.getLast()), LASTING), rivals));
        RecoveryBases first = rig.planner(1, RecoveryBases.NONE, Map.of(LYING_LEADER, forged))
                .plan()
                .bases();
        assertThat(first.givesUp(lost.certificate().leaf())).isTrue();

        Map<Integer, NodeReport.Claim> ofAll =
                IntStream.range(0, MEMBERS).boxed().collect(Collectors.toMap(member -> member, _ -> forged));
        rig.restartEmptyAfter(rig.planner(2, first, ofAll).plan().bases());
        rig.show(HOME, lost);

        assertThat(rig.log()).as("what is certified of the lost branch").isEmpty();
    }
}
