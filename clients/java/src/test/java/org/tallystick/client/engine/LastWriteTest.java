package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.LogQueries.LastWrite;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.ledger.wire.ToClient;

/** A register's compare-and-set must never be given a count of writes without the value that goes with it. */
class LastWriteTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();

    @BeforeEach
    void write() {
        exchange.await(app.publisher().send(ScriptedExchange.text("held")));
    }

    private LastWrite read() {
        return exchange.await(app.engine.queries().lastWriteOf(FIRST, 0));
    }

    @Test
    void aWriteThatIsShownAndThenHiddenIsCountedOnlyWithItsValue() {
        assertThat(read().nextSequence()).isEqualTo(1);
        assertThat(read().message()).isPresent();

        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), FIRST_ID, null, null)
                : message);

        assertThat(read().nextSequence()).isZero();
    }

    @Test
    void aWriteThatIsProvenToBeTrimmedIsCountedWithout() {
        exchange.trimEverything(FIRST_ID);

        assertThat(read().nextSequence()).isEqualTo(1);
        assertThat(read().message()).isEmpty();
    }
}
