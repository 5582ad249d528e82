package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientOptions;

/** A recovery loses the messages of a second process of one ID, and none of the first one's. */
class LostRivalTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @Test
    void aPublisherGoesOnPastTheNumbersOfALostRival() {
        App app = exchange.app();
        PublisherEngine older = app.publisher();
        exchange.await(older.send(text("a")));
        exchange.runFor(1_000);
        PublisherEngine newer =
                exchange.secondProcessOf(app, ClientOptions.DEFAULT).publisher();
        exchange.await(newer.send(text("lost 1")));
        exchange.await(newer.send(text("lost 2")));
        exchange.runFor(5_000);
        exchange.log.recover(FIRST_ID, 1);

        for (int i = 1; i <= 4; i++) {
            var receipt = older.send(text("m" + i));
            exchange.runFor(30_000);
            assertThat(receipt).isCompleted();
        }
    }
}
