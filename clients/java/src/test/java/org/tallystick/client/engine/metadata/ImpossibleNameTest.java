package org.tallystick.client.engine.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.Start;

class ImpossibleNameTest {
    @Test
    void anOverlongNameFailsWithoutAQuestion() {
        var exchange = new ScriptedExchange();
        ScriptedExchange.App app = exchange.app();
        String name = "x".repeat(250);

        assertThat(exchange.failureOf(app.publisher().send(OutgoingMessage.ofText(name, "lost")))
                        .failure())
                .isEqualTo(Failure.NO_SUCH_TOPIC);
        assertThat(exchange.failureOf(app.subscriber().subscribe(name, Start.end()))
                        .failure())
                .isEqualTo(Failure.NO_SUCH_TOPIC);
        assertThat(exchange.connectionsAccepted()).isZero();
    }
}
