package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.config.MemberSecret;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.simulator.app.AppProcess;
import org.tallystick.simulator.world.SimulatedMembers;
import org.tallystick.simulator.world.World;

/** A following group's batches do not show a recovery of group 0, so they cannot prove for long that a topic has no later key. */
class KeyLeaseInAFollowerTest {
    private final SimulatedExchange exchange = new SimulatedExchange(new World(1, null), 4, 2, Tuning.DEFAULT);
    private final SimulatedMembers founders = exchange.context().founders();

    @Test
    void aBusyPublisherSealsNothingTwoMinutesAfterAQuorumLastAnswered() {
        exchange.groups().forEach(SimulatedExchange::startAll);
        exchange.context()
                .checker()
                .apps()
                .secrets()
                .expectKeysOf(founders.roster().exchange(), founders.authority(0));
        asTheOwner(client -> client.createTopic("in-group-0", 1));
        asTheOwner(client -> client.encryption()
                .announce(MemberSecret.announcement(
                        founders.roster().exchange(),
                        founders.roster().memberName(0),
                        List.of(founders.authority(0)))));
        Topic topic = asTheOwner(client -> client.createTopic(new CreateTopic("sealed", 1).encrypted()))
                .topic();
        assertThat(topic.groups()).containsExactly(1);
        // A checkpoint of the governance log is due, and would by itself make the publisher ask a quorum.
        exchange.runFor(120 * World.SECOND);
        var sender = new TestPublisher(exchange, exchange.newApp(0, "teller"), PublisherOptions.DEFAULT);
        sender.send(topic, 0, "first").await();

        sender.process.loseAnswers(ToClient.HeadProof.class::isInstance);
        for (int second = 5; second <= 125; second += 5) {
            exchange.runFor(5 * World.SECOND);
            sender.send(topic, 0, "second " + second);
        }
        exchange.runFor(10 * World.SECOND);
        assertThat(sender.receipts).containsKey("second 55").doesNotContainKey("second 125");

        sender.process.loseAnswers(_ -> false);
        assertThat(sender.await().failures).isEmpty();
    }

    private <T> T asTheOwner(Function<ClientEngine, CompletableFuture<T>> command) {
        var process = new AppProcess(exchange.context(), founders.app(0, Courier.NAME), ClientOptions.DEFAULT);
        var result = new CompletableFuture<T>();
        process.use(client -> process.whenDone(command.apply(client), result::complete, process::onUnexpected));
        exchange.runUntil(result::isDone);
        process.kill();
        return result.join();
    }
}
