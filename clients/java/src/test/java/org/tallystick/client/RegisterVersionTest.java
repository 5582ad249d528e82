package org.tallystick.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.positions.StoredValue.Version;
import org.tallystick.ledger.wire.ToClient;

/** A version with the true count of writes lets {@link Register#replace} succeed, so it must come with the value. */
class RegisterVersionTest {
    @Test
    void aWriteThatIsCountedAndThenHiddenIsNotTakenForAnExpiredOne() {
        var exchange = new ScriptedExchange();
        App app = exchange.app();
        var publisher = app.publisher();
        exchange.await(publisher.send(ScriptedExchange.text("held")));
        CompletableFuture<Long> counted = publisher.nextSequence(FIRST);
        assertThat(exchange.await(counted)).isEqualTo(1);
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), FIRST_ID, null, null)
                : message);

        Version version = exchange.await(Register.latest(
                counted,
                () -> app.engine.queries().lastWriteOf(FIRST, 0),
                receipt -> new Version(
                        receipt.sequence() + 1,
                        receipt.offset(),
                        0,
                        0,
                        receipt.content().value())));

        assertThat(version.value()).isNull();
        assertThat(version.writes()).isZero();
    }
}
