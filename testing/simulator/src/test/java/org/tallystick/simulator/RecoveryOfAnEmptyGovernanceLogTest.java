package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.MessageRecord;
import org.tallystick.simulator.world.World;

/** Recoveries put checkpoints in a governance log that may hold no command yet. Everybody replays that log, so none may be trimmed. */
class RecoveryOfAnEmptyGovernanceLogTest {
    @Test
    void aNodeCanBeRebuiltAndAnAppCanPublishAfterTwoRecoveriesInARow() throws Exception {
        var exchange = new SimulatedExchange(new World(1, null), 4, Tuning.DEFAULT);
        MessageRecord record = exchange.context().messageRecord();
        List<SimulatedMachine> all = exchange.machines();
        exchange.startAll();
        exchange.runUntilCaughtUp(all);
        for (int number : List.of(1, 2)) {
            new RecoveryRun(exchange, number).report(all).finish(all);
            exchange.runUntil(() -> record.log(Catalog.GOVERNANCE_PARTITION).size() == number);
            exchange.runUntilCaughtUp(all);
        }

        exchange.member(0).kill();
        assertThat(exchange.member(0).storage().wipe()).isTrue();
        exchange.member(0).start();
        exchange.runUntilCaughtUp(all);

        var topics = new ArrayList<Topic>();
        exchange.createTopic("releases", 1, 0, topics::add);
        exchange.runUntil(() -> !topics.isEmpty());
        exchange.runUntil(exchange.publisherAt(0, true).publish(topics.getFirst(), 0, "first", 10)::isAcknowledged);
        assertThat(record.trimmedHeights(Catalog.GOVERNANCE_PARTITION)).isZero();
    }
}
