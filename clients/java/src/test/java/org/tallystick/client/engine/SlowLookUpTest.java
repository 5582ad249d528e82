package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.ToClient;

/** All members are well, and the client's own line or queue holds its look-ups back. */
class SlowLookUpTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final LogQueries queries = exchange.app().engine.queries();

    SlowLookUpTest() {
        exchange.write(ScriptedExchange.FIRST_ID, "wanted");
    }

    @Test
    void aLongBatchIsFetchedFromNoMoreMembersThanMustIncludeAnHonestOne() {
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Fetched ? null : message);

        queries.receiptAt(ScriptedExchange.FIRST, 0);
        for (int step = 0; step < 200; step++) {
            exchange.runFor(100);
            exchange.nodes.stream()
                    .filter(node -> node.fetches > 0)
                    .forEach(node -> node.sessions.forEach(ScriptedNode.Session::sayPartOfAMessage));
        }

        assertThat(exchange.nodes.stream().mapToInt(node -> node.fetches).sum()).isEqualTo(3);
    }

    @Test
    void thousandsAtOnceAreAllAnsweredFromFarAway() {
        exchange.nodes.forEach(node -> node.distanceMillis = 300);

        var asked = Stream.generate(() -> queries.receiptAt(ScriptedExchange.FIRST, 0))
                .limit(4_000)
                .toList();
        exchange.runFor(120_000);

        assertThat(asked.stream()
                        .filter(receipt -> !receipt.isDone() || receipt.isCompletedExceptionally())
                        .count())
                .isZero();
    }
}
