package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.cold.ColdSettings;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.app.SubscriberApp;
import org.tallystick.simulator.machine.SimulatedBucket;
import org.tallystick.simulator.machine.SimulatedMachine;
import org.tallystick.simulator.world.SimulatedMembers;

/** Two members are down, so each of the others must answer. One of those cannot reach its object store. */
class StoreOutageTest extends SevenMemberStory {
    private static final int INSTANCE = 7;

    private final SimulatedMembers.App teller = exchange.newApp(EAST_BANK, "teller");
    private final Topic positions = topicOf("positions", 1, new Retention(600_000, Retention.UNLIMITED));

    StoreOutageTest() {
        super(machine -> machine.storage().useColdHistory(new ColdSettings(100, 200, 8 * Limits.KIB, 1000, 0, 1)));
    }

    private void saveAndLetItCool() {
        new TestPublisher(exchange, teller, PublisherOptions.DEFAULT.withInstance(INSTANCE))
                .send(positions, 0, "saved")
                .await();
        for (int i = 0; i < 100; i++) {
            desk.publish(positions, 0, "other " + i, 8000);
            exchange.runFor(SECOND);
        }
        assertThat(member(CUSTOMS).store().localLog().nextOnDisk(positions.partitionId(0), 0))
                .isGreaterThan(1);
        members(WEST_BANK, INSURER).forEach(SimulatedMachine::kill);
        Objects.requireNonNull(member(CUSTOMS).storage().bucket()).setState(SimulatedBucket.State.DOWN);
    }

    @Test
    void readersAreNotToldOfDamage() {
        saveAndLetItCool();

        SubscriberApp reader = exchange.readerOfOnly(CUSTOMS, positions);
        exchange.runFor(5 * SECOND);
        assertThat(reader.texts()).isEmpty();
        Objects.requireNonNull(member(CUSTOMS).storage().bucket()).endOutage();

        exchange.runUntil(() -> reader.texts().contains("saved"));
    }

    @Test
    void aLastWriteThatHasLeftTheDisksIsStillRead() {
        saveAndLetItCool();

        var answers = new ArrayList<Optional<Receipt>>();
        var process = new AppProcess(exchange.context(), teller, ClientOptions.DEFAULT);
        process.use(client -> process.whenDone(
                client.queries().lastOf(new TopicPartition(positions.name(), 0), INSTANCE),
                answers::add,
                process::onUnexpected));
        exchange.runUntil(() -> !answers.isEmpty());

        assertThat(answers.getFirst().map(Receipt::offset)).contains(0L);
    }
}
