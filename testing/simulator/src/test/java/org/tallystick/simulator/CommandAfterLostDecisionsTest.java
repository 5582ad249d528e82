package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.machine.SimulatedMachine;

/** The honest members lose the whole governance log. The home of a new app still serves it, and denies the recovery. */
class CommandAfterLostDecisionsTest extends SevenMemberStory {
    @Test
    void aTopicThatWasCreatedIsNotSaidNotToBe() {
        topicOf("lost", 1);
        topicOf("lost-too", 1);
        liar(WEST_BANK);
        liar(INSURER);
        List<SimulatedMachine> honest = exchange.honest();
        var recovery = new RecoveryAttempt(exchange, 1);
        for (SimulatedMachine machine : honest) {
            machine.kill();
            machine.storage().loseAll();
            recovery.report(machine);
        }
        assertThat(recovery.plan(true)).isTrue();
        honest.forEach(recovery::enact);
        honest.forEach(SimulatedMachine::start);
        var created = new ArrayList<Topic>();

        exchange.createTopic("new", 1, INSURER, created::add);

        exchange.runUntil(() -> !created.isEmpty());
        assertThat(created.getFirst().name()).isEqualTo("new");
    }
}
