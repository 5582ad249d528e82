package org.tallystick.client.engine.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.MemberChange;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.ledger.log.Limits;

class UnreadLinkTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @Test
    void aMemberIsLeftOnlyForWhatWaitsBeyondTheUnansweredSlices() {
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(text("before")));
        exchange.home().queuedBytes = 65L * Limits.MIB;

        exchange.await(publisher.send(OutgoingMessage.of(TOPIC, new byte[1_000_000])));
        assertThat(app.changes).isEmpty();

        exchange.await(publisher.send(text("after")));
        assertThat(app.changes).extracting(MemberChange::detail).containsExactly("it does not read what it is sent");
    }
}
