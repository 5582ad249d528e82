package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;
import static org.tallystick.ledger.governance.Catalog.GOVERNANCE_PARTITION;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;

/** Recovery 1 lost the governance log, and the new one has changed the roster. Recovery 2 has only what one member supplies. */
class LostChangeOnAnotherBranchTest {
    private static final RecoveryBases KEPT_NOTHING = new RecoveryBases(1, List.of());

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final List<CertifiedRange> lost;

    LostChangeOnAnotherBranchTest() {
        IntStream.range(0, 3).forEach(i -> exchange.govern(new CreateTopic("lost-" + i, 1)));
        lost = log();
        long counter = Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
        for (int member = 0; member < MEMBERS; member++) {
            exchange.start(
                    0, member, List.of(exchange.enacted(0, counter, KEPT_NOTHING), new JournalRecord.Counter(counter)));
        }
        exchange.runFor(3 * SECOND);
        exchange.rotate(0, 3);
        exchange.runUntil(() -> log().getLast().last().header().epoch() == 1);
        assertThat(lost.getLast().last().height())
                .isGreaterThan(exchange.roster.seatHistory().startOf(1));
    }

    /** That log would be of epoch 0 at heights that the roster gives to epoch 1, and could decide nothing (P8). */
    @Test
    void noPlanKeepsTheLostBranchThoughItIsLongerThanTheLogWasAtTheChange() throws InvalidProofException {
        assertThatThrownBy(plannerWith(lost)::plan).hasMessageContaining("A lost change of the roster");
    }

    /** The control. */
    @Test
    void thereIsOneForTheBranchThatHasTheChange() throws InvalidProofException {
        assertThat(plannerWith(log()).plan().bases().of(GOVERNANCE_PARTITION).leaf())
                .isEqualTo(log().getLast().certificate().leaf());
    }

    private RecoveryPlanner plannerWith(List<CertifiedRange> supplied) throws InvalidProofException {
        var planner = new RecoveryPlanner(exchange.roster, 0, 2);
        for (int member = 0; member < MEMBERS; member++) {
            var report = new NodeReport(0, member, 2, 1, List.of(), KEPT_NOTHING);
            planner.addReport(member, report.signedBy(exchange.signingKeyOf(0, member), exchange.roster.exchange()));
        }
        for (CertifiedRange range : supplied) {
            planner.addSupplied(6, new SuppliedRange(null, range));
        }
        return planner;
    }

    private List<CertifiedRange> log() {
        return List.copyOf(exchange.node(0, 0).log(GOVERNANCE_PARTITION));
    }
}
