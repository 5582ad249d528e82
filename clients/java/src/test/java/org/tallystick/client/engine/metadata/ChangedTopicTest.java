package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ClientEngine;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.governance.SetRetention;
import org.tallystick.ledger.log.Retention;

/** A quorum decides about a topic that the client, or the member that it asks, has known as it was. */
class ChangedTopicTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ClientEngine client = exchange.app().engine;

    @Test
    void aSecondLookUpHasTheNewTerms() {
        exchange.await(client.topic(TOPIC));
        var hour = new Retention(3_600_000, Retention.UNLIMITED);
        exchange.enact(new SetRetention(TOPIC, hour));

        assertThat(exchange.await(client.topic(TOPIC)).retention()).isEqualTo(hour);

        exchange.enact(new DeleteTopic(TOPIC));
        assertThat(exchange.failureOf(client.topic(TOPIC)).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }

    @Test
    void aMemberThatHidesTheDeletionCannotMakeACreationSucceed() {
        exchange.home().hidesNewBatchesOf(Catalog.GOVERNANCE_PARTITION);
        exchange.enact(new DeleteTopic(TOPIC));

        assertThat(exchange.failureOf(client.createTopic(new CreateTopic(TOPIC, 2).with(Access.OPEN)))
                        .failure())
                .isEqualTo(Failure.TOPIC_NOT_CREATED);
    }
}
