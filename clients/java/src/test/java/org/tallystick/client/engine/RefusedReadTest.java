package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** An app asks for a receipt in a topic that it may not read. It must not be sent to look for members that are down. */
class RefusedReadTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    @Test
    void itIsToldWhatTheMembersSaid() {
        exchange.nodes.forEach(RefusedReadTest::refuse);

        assertThat(failureWith(ClientOptions.DEFAULT)).hasMessageContaining("may not read releases-0");
        assertThat(failureWith(ClientOptions.DEFAULT.withOnlyMember(0)))
                .hasMessageContaining("may not read releases-0");
    }

    @Test
    void butNotOnTheWordOfTwoLiars() {
        exchange.nodes.forEach(node -> node.says = message -> answering(message, QueryError.UNAVAILABLE));
        exchange.nodes.subList(0, 2).forEach(RefusedReadTest::refuse);

        assertThat(failureWith(ClientOptions.DEFAULT)).hasMessageContaining("Too few members answered");
    }

    private ClientException failureWith(ClientOptions options) {
        var failed =
                exchange.app(options).engine.queries().receiptAt(FIRST, 0).handle((receipt, error) -> error.getCause());
        return (ClientException) exchange.await(failed);
    }

    private static void refuse(ScriptedNode node) {
        node.says = message -> answering(message, QueryError.FORBIDDEN);
    }

    private static ToClient answering(ToClient truth, QueryError problem) {
        return truth instanceof ToClient.LatestCheckpoint checkpoint && checkpoint.partition() == FIRST_ID
                ? new ToClient.Failed(checkpoint.id(), FIRST_ID, problem)
                : truth;
    }
}
