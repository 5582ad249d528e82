package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.publish.PublisherEngine;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.QueryError;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A recovery has lost a register's last write, and another app's message has its offset. One liar still shows the lost write's proof. */
class LastWriteAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App before = exchange.app();
    private final App after = exchange.secondProcessOf(before, ClientOptions.DEFAULT);

    @BeforeEach
    void loseAWrite() {
        PublisherEngine writer = before.publisher();
        exchange.await(writer.send(text("kept")));
        exchange.await(writer.send(text("lost")));
        SliceProof lost = SliceProof.of(exchange.log.of(FIRST_ID).get(1), 0, 0);
        before.engine.close();
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "another app's");
        exchange.nodes.get(1).says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), FIRST_ID, lost, null)
                : message;
    }

    @Test
    void theLastMessageIsTheOneThatWasKept() {
        assertThat(exchange.await(after.engine.queries().lastOf(FIRST, 0)).map(Receipt::content))
                .hasValueSatisfying(
                        content -> assertThat(content.value()).asString().isEqualTo("kept"));
    }

    @Test
    void anAppThatMayNotReadIsToldTheKeptNumberToo() {
        for (ScriptedNode node : exchange.nodes) {
            ScriptedNode.Filter<ToClient> earlier = node.says;
            node.says = message -> message instanceof ToClient.HeadProof head && head.partition() == FIRST_ID
                    ? new ToClient.Failed(head.id(), FIRST_ID, QueryError.FORBIDDEN)
                    : earlier.apply(message);
        }

        assertThat(exchange.await(after.publisher().nextSequence(FIRST))).isOne();
    }

    /** A trimmed write has no offset at which the log could show it to be lost. */
    @Test
    void aLostTrimPointIsNotBelievedWhileTooFewSayWhatWasKept() {
        exchange.await(after.publisher().send(text("lost too").withSequence(1)));
        exchange.trimEverything(FIRST_ID);
        var lost = (ToClient.SliceTrimmed) exchange.log.shown(
                exchange.log.lastLogged(FIRST_ID, any -> true).orElseThrow());
        exchange.log.recover(FIRST_ID, 1);
        exchange.nodes.get(1).says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), FIRST_ID, null, lost.proof())
                : message;
        for (ScriptedNode slow : exchange.nodes.subList(2, 7)) {
            slow.hears = request -> request instanceof ToNode.HeadProofQuery ? null : request;
        }

        var last = after.engine.queries().lastWriteOf(FIRST, 0);
        exchange.runFor(1_000);
        exchange.nodes.forEach(node -> node.hears = request -> request);

        assertThat(exchange.await(last).nextSequence()).isOne();
    }

    @Test
    void aNewProcessGoesOnFromThere() {
        PublisherEngine writer = after.publisher();

        assertThat(exchange.await(writer.nextSequence(FIRST))).isOne();
        assertThat(exchange.await(writer.send(text("new"))).sequence()).isOne();
    }
}
