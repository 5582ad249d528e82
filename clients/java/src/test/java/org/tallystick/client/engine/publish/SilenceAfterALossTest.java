package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.wire.ToNode;

/** A later process has logged number 1. After a recovery the members drop its next slice, and say nothing. */
class SilenceAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App first = exchange.app();
    private final PublisherEngine older = first.publisher();
    private final PublisherEngine newer;

    SilenceAfterALossTest() {
        exchange.await(older.send(text("0")));
        newer = exchange.secondProcessOf(first, ClientOptions.DEFAULT.withHome(1))
                .publisher();
        exchange.await(newer.send(text("1")));
    }

    private void membersDropSlices(boolean drops) {
        exchange.nodes.forEach(node ->
                node.hears = request -> drops && request instanceof ToNode.Publish ? null : request);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFindsOutThatItFollowsALostSlice(boolean isRefilled) {
        exchange.log.recover(FIRST_ID, 1);
        if (isRefilled) {
            exchange.await(older.send(text("another 1")));
        }
        membersDropSlices(true);

        assertThat(exchange.failureOf(newer.send(text("2"))).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        membersDropSlices(false);
        assertThat(exchange.await(newer.send(text("next"))).sequence()).isEqualTo(isRefilled ? 2 : 1);
    }

    @Test
    void itFailsNothingIfAllWasKept() {
        exchange.log.recover(FIRST_ID, 2);
        membersDropSlices(true);
        var receipt = newer.send(text("2"));
        exchange.runFor(30_000);
        membersDropSlices(false);

        assertThat(exchange.await(receipt).sequence()).isEqualTo(2);
    }
}
