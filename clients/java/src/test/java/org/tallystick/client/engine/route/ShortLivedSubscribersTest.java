package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.subscribe.SubscriberEngine;
import org.tallystick.client.model.Start;

/** A gateway opens and closes a subscriber for each short consumer. Its home is of no use, and another member is frozen. */
class ShortLivedSubscribersTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @ParameterizedTest
    @ValueSource(ints = {100, 450, 3_000})
    void theTopicsAreListedPromptlyAfterEach(int lifeMillis) {
        exchange.write(FIRST_ID, "release");
        exchange.home().crashes();
        exchange.nodes.get(1).isFrozen = true;
        long longestMillis = 0;

        for (int round = 0; round < 300; round++) {
            SubscriberEngine subscriber = app.subscriber();
            exchange.await(subscriber.subscribe(TOPIC, Start.beginning()));
            exchange.runFor(lifeMillis);
            subscriber.close();
            var topics = app.engine.listTopics();
            longestMillis = Math.max(longestMillis, exchange.runUntil(topics::isDone));
            assertThat(topics).isCompleted();
        }

        assertThat(longestMillis).isLessThan(2_500);
    }
}
