package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/**
 * Group 1 was added after the founding, and hosts a plain topic. While group 0 is out of reach, no answer shows whether a recovery has lost
 * that group, and an encrypted topic has taken the name.
 */
class PlainTopicOfAnAddedGroupTest {
    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 4, 2, 1, Tuning.DEFAULT);
    private final SimulatedMembers.App teller = exchange.newApp(1, "teller");
    private final Topic payments;

    PlainTopicOfAnAddedGroupTest() {
        exchange.startAll();
        var done = new ArrayList<Topic>();
        exchange.addGroup(1, 0, () -> {
            exchange.group(1).startAll();
            exchange.createTopic(
                    new CreateTopic("payments", 1).with(Access.OPEN).inGroups(List.of(1)), 0, done::add);
        });
        exchange.runUntil(() -> !done.isEmpty());
        exchange.runFor(10 * World.SECOND);
        payments = done.getFirst();
    }

    @Test
    void anAppThatCanUseSecretsSendsItNothingUntilGroupZeroHasConfirmedIt() {
        letAppsUseSecrets();
        exchange.cutPowerEverywhere();

        TestPublisher sender = startAndSend("secret");

        assertThat(exchange.reaches(sender::isDone, 60 * World.SECOND)).isFalse();
        exchange.startAll();
        assertThat(sender.await().receipts).containsKey("secret");
    }

    @Test
    void anAppThatHasOnceHadItConfirmedPublishesAfterARestartWhileGroupZeroIsDown() {
        letAppsUseSecrets();
        startAndSend("first").await();
        exchange.cutPowerEverywhere();

        assertThat(startAndSend("second").await().receipts).containsKey("second");
    }

    @Test
    void anAppWithoutSecretsNeedsNoGroupZero() {
        exchange.cutPowerEverywhere();

        assertThat(startAndSend("open").await().receipts).containsKey("open");
    }

    private void letAppsUseSecrets() {
        SimulatedMembers founders = exchange.context().founders();
        exchange.context()
                .checker()
                .apps()
                .secrets()
                .expectKeysOf(founders.roster().exchange(), founders.authority(0));
    }

    private TestPublisher startAndSend(String text) {
        var process = new AppProcess(
                exchange.context(),
                teller,
                ClientOptions.DEFAULT,
                Duration.ofHours(1),
                exchange.context().founders().roster());
        return new TestPublisher(exchange, process, PublisherOptions.DEFAULT).send(payments, 0, text);
    }
}
