package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.TOPIC;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.ledger.governance.GrowTopic;

/** The topic grows while a quiet publisher can get no notice of that. */
class MissedGrowthTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsNextKeysGoByTheNewCount(boolean isLossUnseen) {
        PublisherEngine quiet = exchange.app().publisher();
        partitionsOfKeys(quiet);
        if (isLossUnseen) {
            exchange.runFor(20_000);
        } else {
            exchange.nodes.forEach(ScriptedNode::crashes);
            exchange.nodes.forEach(node -> node.isDown = false);
            exchange.runFor(100);
        }
        exchange.enact(new GrowTopic(TOPIC, 7));

        assertThat(partitionsOfKeys(quiet))
                .isEqualTo(partitionsOfKeys(exchange.app().publisher()));
    }

    private List<Integer> partitionsOfKeys(PublisherEngine sender) {
        var sent = IntStream.range(0, 12)
                .mapToObj(key -> sender.send(OutgoingMessage.ofText(TOPIC, "").withKey(new byte[] {(byte) key})))
                .toList();
        return sent.stream().map(receipt -> exchange.await(receipt).partition()).toList();
    }
}
