package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.ledger.wire.ToClient;

/** All members are well, and the client's own line or queue holds its look-ups back. */
class SlowLookUpTest {
    private final ScriptedExchange exchange = new ScriptedExchange();

    SlowLookUpTest() {
        exchange.write(ScriptedExchange.FIRST_ID, "wanted");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200})
    void aLongBatchIsFetchedFromNoMoreMembersThanMustIncludeAnHonestOne(int seconds) {
        LogQueries queries = exchange.app(ClientOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(seconds + 10)))
                .engine
                .queries();
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Fetched ? null : message);

        queries.receiptAt(ScriptedExchange.FIRST, 0);
        for (int step = 0; step < 10 * seconds; step++) {
            exchange.runFor(100);
            exchange.nodes.stream()
                    .filter(node -> node.fetches > 0)
                    .forEach(node -> node.sessions.forEach(ScriptedNode.Session::sayPartOfAMessage));
        }

        assertThat(exchange.nodes.stream().mapToInt(node -> node.fetches).sum()).isEqualTo(3);
    }

    @Test
    void thousandsAtOnceAreAllAnsweredFromFarAway() {
        LogQueries queries = exchange.app().engine.queries();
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
