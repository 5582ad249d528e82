package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.RecoveryRefusedException;
import org.tallystick.ledger.governance.ApprovedRecovery;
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
