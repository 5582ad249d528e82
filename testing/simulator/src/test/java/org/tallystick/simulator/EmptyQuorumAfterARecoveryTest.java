package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.ApprovedRecovery;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.machine.SimulatedMachine;

/** Three empty nodes that a recovery has excused are a quorum with two liars, and none of the five shows the log that was kept. */
class EmptyQuorumAfterARecoveryTest extends SevenMemberStory {
    @Test
    void itDoesNotDenyATopicThatWasKept() throws Exception {
        publishAndWait("acknowledged");
        List<SimulatedMachine> all = exchange.machines();
        exchange.runUntilCaughtUp(all);
        liar(WEST_BANK);
        liar(INSURER);
        List<SimulatedMachine> empty = members(CUSTOMS, NORTH_PORT, SOUTH_PORT);
        List<SimulatedMachine> liars = members(WEST_BANK, INSURER);
        exchange.cutPowerEverywhere();
        empty.forEach(machine -> machine.storage().loseAll());
        var run = new RecoveryRun(exchange, 1).report(all);
        ApprovedRecovery recovery = run.signedBy(all);
        for (SimulatedMachine machine : exchange.honest()) {
            run.enact(machine, recovery);
        }
        liars.forEach(machine -> machine.storage().loseAll());
        liars.forEach(SimulatedMachine::start);
        empty.forEach(SimulatedMachine::start);
        exchange.runFor(SECOND);
        assertThat(empty).allMatch(machine -> machine.height(0) == 0 && machine.is(Standing.CURRENT));

        var reader = new AppProcess(exchange.context(), exchange.newApp(CUSTOMS, "reader"), ClientOptions.DEFAULT);
        var failures = new ArrayList<Failure>();
        reader.use(client -> reader.whenDone(client.topic(releases.name()), _ -> {}, e -> failures.add(e.failure())));
        exchange.runFor(20 * SECOND);

        assertThat(failures).doesNotContain(Failure.NO_SUCH_TOPIC);
    }
}
