package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.DeleteTopic;
import org.tallystick.ledger.wire.ToClient;

/**
 * The home gives a new client the true governance log, but only one batch in each period. The six others would give all of it
 * at once. With a period of three seconds the client leaves such a home.
 */
class TrickledGovernanceTest {
    private static final int TOPICS = 400;
    private static final String LAST = "topic-" + (TOPICS - 1);

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final ArrayDeque<ToClient> held = new ArrayDeque<>();
    private boolean isDelivering;

    @BeforeEach
    void createTopicsAndHoldTheLogBack() {
        for (int i = 0; i < TOPICS; i++) {
            exchange.createTopic("member-0.topic-" + i, 1);
        }
        exchange.home().says = message -> {
            if (message instanceof ToClient.Subscribed) {
                held.clear();
            }
            boolean isHeld = !isDelivering
                    && message instanceof ToClient.Deliver deliver
                    && deliver.range().partition() == Catalog.GOVERNANCE_PARTITION;
            return isHeld && held.add(message) ? null : message;
        };
    }

    /** Returns how many seconds it took. */
    private long trickleUntil(CompletableFuture<?> future, int periodMillis) {
        long startMillis = exchange.wallMillis();
        while (!future.isDone()) {
            exchange.runFor(periodMillis);
            ToClient next = held.poll();
            isDelivering = true;
            if (next != null) {
                List.copyOf(exchange.home().sessions).forEach(session -> session.say(next));
            }
            isDelivering = false;
        }
        return (exchange.wallMillis() - startMillis) / 1000;
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 2_400})
    void aFirstMessageIsLoggedWithinSeconds(int periodMillis) {
        var receipt = app.publisher().send(OutgoingMessage.ofText("member-0." + LAST, "release"));

        assertThat(trickleUntil(receipt, periodMillis)).as("seconds").isLessThan(30);
        assertThat(receipt).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 2_400})
    void theTopicsAreListed(int periodMillis) {
        var topics = app.engine.listTopics();

        trickleUntil(topics, periodMillis);

        assertThat(topics.join().topics()).hasSize(TOPICS + 1);
    }

    /** The log comes in parts, and the topic is in it long before its deletion is. */
    @Test
    void aTopicThatALaterPartDeletesIsNotFound() {
        exchange.enact(new DeleteTopic("member-0.topic-0"));
        assertThat(exchange.log.catalog.topic("member-0.topic-0")).isEmpty();

        var topic = app.engine.topic("member-0.topic-0");
        trickleUntil(topic, 10);

        assertThat(exchange.failureOf(topic).failure()).isEqualTo(Failure.NO_SUCH_TOPIC);
    }
}
