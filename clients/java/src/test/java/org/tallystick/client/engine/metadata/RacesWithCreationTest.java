package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.ledger.governance.Catalog.GOVERNANCE_PARTITION;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.wire.ToClient;

/** No answer may deny a topic whose creation is in the log. */
class RacesWithCreationTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private int denials;

    /** All members have answered the first message's look-up, but the client has yet to hear them. */
    @Test
    void aMessageThatIsSentAfterTheCreationDoesNotFailWithAnEarlierOne() {
        exchange.offersShortcuts = false;
        PublisherEngine publisher = app.publisher();
        exchange.nodes.forEach(node -> node.says = message -> {
            denials += message instanceof ToClient.HeadProof ? 1 : 0;
            return message;
        });
        var early = publisher.send(OutgoingMessage.ofText("cargo", "early"));
        exchange.runUntil(() -> denials >= 5);
        assertThat(early).isNotDone();
        // The member in use has yet to get the batch.
        exchange.home().hidesNewBatchesOf(GOVERNANCE_PARTITION);
        exchange.createTopic("cargo", 1);

        var late = publisher.send(OutgoingMessage.ofText("cargo", "late"));

        assertThat(exchange.failureOf(early).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
        assertThat(exchange.await(late).offset()).isZero();
    }

    @Test
    void aClientThatClosesAfterItsCommandWasLoggedDoesNotSayThatNothingWasPublished() {
        int height = exchange.log.of(GOVERNANCE_PARTITION).size();
        exchange.nodes.forEach(node ->
                node.says = message -> exchange.log.of(GOVERNANCE_PARTITION).size() > height
                                && (message instanceof ToClient.Deliver || message instanceof ToClient.Fetched)
                        ? null
                        : message);
        var creation = app.engine.createTopic(new CreateTopic("cargo", 1));
        exchange.runUntil(() -> exchange.log.of(GOVERNANCE_PARTITION).size() > height);
        exchange.runFor(100);

        app.engine.close();

        assertThat(exchange.failureOf(creation).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
    }
}
