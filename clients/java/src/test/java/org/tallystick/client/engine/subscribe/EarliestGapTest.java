package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.Gap;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.Standing;

/** Messages that are published after a subscription has begun, and expire unread, are a gap from whatever start. */
class EarliestGapTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    private void missTwoMessages(Start start) {
        exchange.await(app.subscriber().subscribe(TOPIC, start));
        exchange.runFor(10_000);

        app.engine.disconnect();
        exchange.write(FIRST_ID, "a", "b");
        exchange.runFor(60_000);
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "c");
        app.engine.reconnect();
        exchange.runUntil(() -> app.texts().contains("c"));
    }

    @Test
    void aSubscriberFromTheBeginningHearsOfThem() {
        missTwoMessages(Start.beginning());

        assertThat(app.gaps).extracting(Gap::toOffset).containsExactly(2L);
    }

    @Test
    void soDoesOneFromTheEarliestWhosePartitionWasStillEmpty() {
        missTwoMessages(Start.earliest());

        assertThat(app.gaps).extracting(Gap::toOffset).containsExactly(2L);
    }

    @Test
    void theEarliestMessageIsFoundWithoutAQuorum() {
        exchange.write(FIRST_ID, "expired");
        exchange.trimEverything(FIRST_ID);
        exchange.write(FIRST_ID, "kept");
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);
        exchange.home().becomes(Standing.CUT_OFF);

        app.subscriber().subscribe(TOPIC, Start.earliest());
        exchange.runUntil(() -> app.texts().contains("kept"));

        assertThat(app.gaps).isEmpty();
    }
}
