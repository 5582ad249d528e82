package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.wire.ToClient;

/** What a client with default options needs before its first message. */
class StartOfAClientTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.engine.newPublisher(PublisherOptions.DEFAULT);

    @Test
    void theFirstMessageToAPartitionThatIsInUseTakesOneConnection() {
        exchange.write(ScriptedExchange.FIRST_ID, "earlier");
        exchange.runFor(600_000);
        exchange.await(app.engine.prepareToPublish(TOPIC));
        exchange.await(publisher.send(text("first")));
        assertThat(exchange.connectionsAccepted()).isEqualTo(1);

        exchange.runFor(60_000);
        assertThat(exchange.connectionsAccepted()).as("with the standbys").isEqualTo(3);
    }

    @Test
    void aHomeCannotVouchForAWrongClockWithAnOldBatch() {
        exchange.write(ScriptedExchange.FIRST_ID, "earlier");
        app.clockErrorMillis = 86_400_000;
        exchange.home().says = truth -> truth instanceof ToClient.ClockReading reading
                ? new ToClient.ClockReading(reading.id(), reading.dateMillis() + app.clockErrorMillis)
                : truth;
        exchange.runFor(1);
        publisher.send(text("first"));
        exchange.runFor(60_000);

        assertThat(exchange.slicesReceived()).isZero();
    }

    @Test
    void thatThereIsNoSuchTopicStillTakesAQuorum() {
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.createTopic("hidden", 1);
        exchange.await(app.engine.prepareToPublish("hidden"));

        assertThatThrownBy(() -> exchange.await(app.engine.prepareToPublish("unknown")))
                .hasMessageContaining("according to a quorum");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppThatReachesOnlyItsHomeWorksAndIsToldWhatItLacks(boolean isRefused) {
        exchange.nodes.stream().skip(1).forEach(node -> {
            node.isDown = isRefused;
            node.isFrozen = !isRefused;
        });
        app.subscriber().subscribe(TOPIC, Start.beginning());
        exchange.await(publisher.send(text("first")));
        exchange.runUntil(() -> app.texts().contains("first"));

        ClientException error = exchange.failureOf(app.engine.topic("unknown"));
        assertThat(error.failure()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(error)
                .hasMessageContaining(
                        "This takes 5 of the members, and this app cannot reach " + exchange.log.roster.memberName(1))
                .hasMessageContaining(exchange.log.roster.memberName(6));
    }

    @Test
    void aClientThatWasStarvedDuringItsHandshakeKeepsTheConnection() {
        var first = app.publisher().send(text("first"));
        exchange.runFor(0);
        exchange.starveClientsFor(11_000);
        exchange.await(first);

        assertThat(exchange.home().connectionsAccepted).isEqualTo(1);
        assertThat(app.member).isEqualTo(ScriptedExchange.HOME);
    }
}
