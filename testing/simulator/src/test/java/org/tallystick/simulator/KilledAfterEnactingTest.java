package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.simulator.app.Publication;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.Accident;

/** A node's first flush after a recovery forgets a commit that has no certificate. It may reach the disk though the node never learns so. */
class KilledAfterEnactingTest extends SevenMemberStory {
    @Test
    void theBatchIsKeptWheneverTheNodesDie() {
        List<SimulatedMachine> all = exchange.machines();
        publishAndWait("certified");
        Runnable mend = loseVotes(Phase.ATTEST, all);
        Publication committed = publish("committed");
        exchange.runFor(SECOND / 10);
        var attempt = new RecoveryAttempt(exchange, 1);
        all.forEach(attempt::report);
        assertThat(attempt.plan(false)).isTrue();
        all.forEach(attempt::enact);
        mend.run();

        for (int round = 0; round < 10; round++) {
            exchange.startAll();
            all.forEach(machine -> machine.storage().failSoon(Accident.PROCESS_KILLED));
            exchange.runFor(SECOND / 50);
            all.forEach(SimulatedMachine::kill);
        }

        exchange.startAll();
        exchange.runUntil(committed::isAcknowledged);
        assertThat(readAt(INSURER)).containsExactly("certified", "committed");
    }
}
