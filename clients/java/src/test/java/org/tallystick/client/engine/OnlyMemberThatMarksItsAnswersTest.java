package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.HOME;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;

/** P5: a member that cannot vouch for its disk marks every answer, and can still be read by a client that chooses it alone. */
class OnlyMemberThatMarksItsAnswersTest {
    @Test
    void itsWordIsTakenAndItsSpanIsMarked() {
        var exchange = new ScriptedExchange();
        ScriptedExchange.App app = exchange.app(ClientOptions.DEFAULT.withOnlyMember(HOME));
        exchange.await(app.publisher().send(ScriptedExchange.text("held")));
        exchange.home().says = message -> {
            if (message instanceof ToClient.Latest latest) {
                return new ToClient.Latest(latest.id(), FIRST_ID, latest.proof(), null, true);
            }
            return message instanceof ToClient.HeadProof head
                    ? new ToClient.HeadProof(head.id(), FIRST_ID, head.proof(), 0, true)
                    : message;
        };

        assertThat(exchange.await(app.publisher().nextSequence(FIRST))).isOne();
        assertThat(exchange.await(app.engine.queries().lastOf(FIRST, 0))).isPresent();
        assertThat(exchange.await(app.engine.queries().span(FIRST)).possiblyStale())
                .isTrue();
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
    }

    @Test
    void ifItCannotReadItsHeadThenItsCheckpointDoesNotPassForTheEnd() {
        var exchange = new ScriptedExchange();
        exchange.write(FIRST_ID, "before");
        exchange.checkpoint(FIRST_ID, 0);
        exchange.write(FIRST_ID, "after");
        exchange.home().says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                ? new ToClient.Failed(head.id(), FIRST_ID, QueryError.DAMAGED)
                : message;
        ScriptedExchange.App app = exchange.app(ClientOptions.DEFAULT.withOnlyMember(HOME));

        String outcome = exchange.await(app.engine.queries().span(FIRST).handle((span, error) -> span + " " + error));
        assertThat(outcome).contains("Too few members answered");
    }
}
