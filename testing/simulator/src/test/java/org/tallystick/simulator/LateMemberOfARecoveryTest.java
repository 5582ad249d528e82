package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.machine.SimulatedStorage;

/**
 * OPS-1407. A recovery does without the one member that holds the latest batches. Its refusal to enact that recovery says on what
 * condition another would save them, and each story puts that to the test.
 */
class LateMemberOfARecoveryTest extends SevenMemberStory {
    private final List<SimulatedMachine> all = exchange.machines();
    private final List<SimulatedMachine> six = all.subList(1, 7);
    private final SimulatedMachine late = member(CUSTOMS);
    private long decidedHeight;

    @Test
    void itsMessagesAreSavedIfNobodyHasPublishedThoughTheOthersHaveRun() throws InvalidProofException {
        recoverWithout(() -> publishAndWait("late")).hasMessageContaining("If nobody has published since");
        runTheOthers();

        RecoveryPlanner.Outcome second = planAgain();

        assertThat(second.strayed()).isEmpty();
        assertThat(second.bases().of(RELEASES).height()).isEqualTo(2);
    }

    @Test
    void itsDecisionsAreSavedIfTheOthersHaveNotRun() throws InvalidProofException {
        recoverWithout(this::publishAndDecide).hasMessageContaining("If the other nodes have not run since");

        RecoveryPlanner.Outcome second = planAgain();

        assertThat(second.strayed()).isEmpty();
        assertThat(second.bases().of(Catalog.GOVERNANCE_PARTITION).height()).isEqualTo(decidedHeight);
    }

    @Test
    void itIsNotPromisedThatItsDecisionsAreSavedIfNobodyHasPublished() throws InvalidProofException {
        recoverWithout(this::publishAndDecide).hasMessageNotContaining("If nobody has published");
        runTheOthers();

        assertThat(planAgain().strayed()).containsExactly(CUSTOMS);
    }

    private void publishAndDecide() {
        publishAndWait("late");
        topicOf("newer", 1);
        decidedHeight = late.height(Catalog.GOVERNANCE_PARTITION);
    }

    /** The six others lose what the step has logged, and enact a recovery. Returns what the late member is told. */
    private AbstractThrowableAssert<?, ?> recoverWithout(Runnable step) throws InvalidProofException {
        publishAndWait("kept");
        exchange.runFor(SECOND);
        List<SimulatedStorage.Backup> backups =
                all.stream().map(machine -> machine.storage().backUp()).toList();
        step.run();
        exchange.runFor(SECOND);
        all.forEach(SimulatedMachine::kill);
        six.forEach(machine -> machine.storage().loseAllSince(backups.get(machine.member())));

        var first = new RecoveryRun(exchange, 1).report(six);
        ApprovedRecovery recovery = first.signedBy(six);
        exchange.context().checker().onRecoveryPlanned(first.plan().bases(), Map.of());
        for (SimulatedMachine machine : six) {
            first.enact(machine, recovery);
        }
        return assertThatThrownBy(() -> first.enact(late, recovery));
    }

    private void runTheOthers() {
        six.forEach(SimulatedMachine::start);
        exchange.runUntil(() -> six.stream().allMatch(SimulatedMachine::isVoting));
        exchange.runFor(5 * SECOND);
        six.forEach(SimulatedMachine::kill);
    }

    private RecoveryPlanner.Outcome planAgain() throws InvalidProofException {
        var second = new RecoveryRun(exchange, 2).report(all);
        all.forEach(second::supply);
        return second.plan();
    }
}
