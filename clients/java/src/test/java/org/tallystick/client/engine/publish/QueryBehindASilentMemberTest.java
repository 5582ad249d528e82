package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.ledger.wire.ToNode;

/** With a megabyte in flight, the member in use may be silent for minutes before it is left. The others were down when first asked. */
class QueryBehindASilentMemberTest {
    @Test
    void itAsksThoseAgainThatHaveComeBack() {
        var exchange = new ScriptedExchange();
        ScriptedExchange.App app = exchange.app();
        PublisherEngine publisher = app.publisher();
        exchange.await(publisher.send(ScriptedExchange.text("small")));
        exchange.await(app.engine.queries().span(ScriptedExchange.FIRST));
        exchange.nodes.forEach(node -> node.hears = message -> null);
        publisher.send(ScriptedExchange.text("x".repeat(1_000_000)));
        exchange.runFor(15_000);
        var others = new ArrayList<>(exchange.nodes);
        others.remove(app.member);
        others.forEach(ScriptedNode::crashes);

        var span = app.engine.queries().span(ScriptedExchange.FIRST);
        exchange.runFor(5_000);
        for (ScriptedNode node : others) {
            node.isDown = false;
            node.hears = message -> message instanceof ToNode.Publish ? null : message;
        }
        exchange.runFor(30_000);

        assertThat(span).isCompleted();
    }
}
