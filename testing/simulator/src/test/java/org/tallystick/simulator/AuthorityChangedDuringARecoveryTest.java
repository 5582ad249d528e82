package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.RecoveryRefusedException;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.SeatChange;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Keyring;

/** Five members have enacted a recovery, and change an authority's key before the other two have. */
class AuthorityChangedDuringARecoveryTest extends SevenMemberStory {
    private final RandomRosterChanges changes = new RandomRosterChanges(exchange, true);
    private final List<SimulatedMachine> early = members(CUSTOMS, NORTH_PORT, SOUTH_PORT, SHIPPING_LINE, EAST_BANK);
    private final List<SimulatedMachine> late = members(WEST_BANK, INSURER);

    private void changeTheAuthorityOfCustoms() {
        changes.change(CUSTOMS, true, _ -> {});
        exchange.runUntil(changes::isComplete);
    }

    @Test
    void eachLateOperatorCanEnactOnceItsRosterIsUpdated() {
        publishAndWait("before");
        var attempt = new RecoveryAttempt(exchange, 1);
        exchange.machines().forEach(attempt::report);
        assertThat(attempt.plan(false)).isTrue();
        early.forEach(attempt::enact);
        early.forEach(SimulatedMachine::start);
        late.forEach(SimulatedMachine::kill);
        changeTheAuthorityOfCustoms();

        late.forEach(attempt::enact);

        exchange.startAll();
        publishAndWait("after");
        exchange.runUntilCaughtUp(exchange.machines());
        assertThat(readAt(INSURER)).containsExactly("before", "after");
    }

    @Test
    void theApprovedPlanCanBeSignedAgainButNoOtherOfItsNumber() throws Exception {
        publishAndWait("before");
        var recovery = new RecoveryAfterChanges(exchange, 1).report(exchange.machines());
        RecoveryPlan approved = recovery.finish(early).plan();
        Keyring keyring = exchange.context().keyring();
        var holder = new Member(
                keyring.latest().memberName(CUSTOMS),
                keyring.newAuthority(exchange.context().world().dice()));
        changes.enact(new SeatChange(1, CUSTOMS, holder, true, List.of()), _ -> {});
        exchange.runUntil(changes::isComplete);

        assertThat(recovery.planAgain(Set.of(approved))).isEqualTo(approved);
        assertThatThrownBy(() -> recovery.planAgain(Set.of())).hasMessageContaining("LOSS in the governance log");
    }

    @Test
    void theApprovedPlanCanBeSignedAgainAfterAReportersNodeKeyHasChangedToo() throws Exception {
        publishAndWait("before");
        var recovery = new RecoveryAfterChanges(exchange, 1).report(exchange.machines());
        RecoveryPlanner.Outcome approved = recovery.finish(early);
        changeTheAuthorityOfCustoms();

        assertThat(recovery.planAgain(approved)).isEqualTo(approved.plan());
    }

    @Test
    void aNodeThatDoesNotKnowTheNewKeyRefusesAndNamesTheRemedy() throws Exception {
        RecoveryPlanner.Outcome found = new RecoveryAfterChanges(exchange, 1)
                .report(exchange.machines())
                .finish(early);
        changeTheAuthorityOfCustoms();
        Keyring keyring = exchange.context().keyring();
        var signedAgain = new ApprovedRecovery(
                found.plan(),
                early.stream()
                        .map(SimulatedMachine::member)
                        .map(signer -> ApprovedRecovery.Approval.sign(
                                keyring.latest().exchange(), keyring.authority(signer), signer, found.plan()))
                        .toList());

        assertThatThrownBy(() -> member(INSURER).whileStopped(replica -> replica.enact(signedAgain, found.bases())))
                .isInstanceOf(RecoveryRefusedException.class)
                .hasMessageContainingAll("epoch 0", "tally roster update");
    }
}
