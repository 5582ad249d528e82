package org.tallystick.client.engine.subscribe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.MessageHandler;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.log.Limits;

/** Every member is 200 ms away, and one partition has a long backlog. */
class DistantBacklogTest {
    private static final int MIB = 256;

    @Test
    void theWindowGrowsWithTheRoundTripAndNoStripesGetInItsWay() {
        var exchange = new ScriptedExchange();
        for (ScriptedNode node : exchange.nodes) {
            node.distanceMillis = 200;
            node.handshakeHops = 400;
        }
        for (int i = 0; i < MIB; i++) {
            exchange.write(ScriptedExchange.FIRST_ID, List.of(new byte[Limits.MIB]));
        }
        var read = new AtomicInteger();
        ScriptedExchange.App app = exchange.app();
        app.engine
                .newSubscriber(new MessageHandler() {
                    @Override
                    public void onMessage(Message message) {
                        read.incrementAndGet();
                    }

                    @Override
                    public void onError(ClientException error) {
                        throw error;
                    }
                })
                .seek(ScriptedExchange.FIRST, Start.beginning());

        exchange.runUntil(() -> read.get() >= MIB / 4);

        assertThat(exchange.runUntil(() -> read.get() == MIB)).isLessThan(1_000);
        assertThat(app.changes).isEmpty();
    }
}
