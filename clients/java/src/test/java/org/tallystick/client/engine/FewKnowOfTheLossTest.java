package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;

import org.junit.jupiter.api.Test;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.wire.ToClient;

/** The five that answer first are two liars, two members that have missed a recovery, and only one that knows what it lost. */
class FewKnowOfTheLossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final ScriptedExchange.App app = exchange.app();

    FewKnowOfTheLossTest() {
        exchange.write(FIRST_ID, "kept");
        exchange.write(FIRST_ID, "lost");
        CertifiedRange lost = exchange.log.of(FIRST_ID).get(1);
        exchange.log.recover(FIRST_ID, 1);
        exchange.await(app.engine.topic(ScriptedExchange.TOPIC));
        for (ScriptedNode node : exchange.nodes.subList(0, 4)) {
            node.says = message -> {
                if (message instanceof ToClient.HeadProof real && real.partition() == FIRST_ID) {
                    return new ToClient.HeadProof(real.id(), FIRST_ID, CertifiedHeader.of(lost, 0));
                }
                return message instanceof ToClient.Fetched real && real.partition() == FIRST_ID
                        ? new ToClient.Fetched(real.id(), FIRST_ID, lost)
                        : message;
            };
        }
    }

    @Test
    void aSpanEndsWithWhatWasKept() {
        assertThatASpanEndsWithWhatWasKept();
    }

    private void assertThatASpanEndsWithWhatWasKept() {
        LogSpan span = exchange.await(app.engine.queries().span(FIRST));

        assertThat(span.end().nextOffset()).isEqualTo(1);
        assertThat(span.possiblyStale()).isFalse();
    }

    @Test
    void alsoIfTheOthersDoNotAnswer() {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);

        assertThatASpanEndsWithWhatWasKept();
    }

    @Test
    void orIsMarkedIfTheOneThatKnowsCannotProveIt() {
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);
        exchange.nodes.forEach(node -> node.hasRecoverySignatures = false);

        assertThat(exchange.await(exchange.app().engine.queries().span(FIRST)).possiblyStale())
                .isTrue();
    }

    @Test
    void thereIsNoReceiptForTheLostMessage() {
        assertThat(exchange.await(app.engine.queries().receiptAt(FIRST, 1))).isEmpty();
    }

    @Test
    void aSubscriberFromTheEndGetsTheNextMessage() {
        exchange.await(app.subscriber().seek(FIRST, Start.end()));
        exchange.write(FIRST_ID, "new");
        exchange.runFor(10_000);

        assertThat(app.errors).isEmpty();
        assertThat(app.texts()).containsExactly("new");
    }

    @Test
    void oneMemberAloneStillShowsWhatItHolds() {
        exchange.nodes.stream()
                .filter(node -> !node.equals(exchange.nodes.get(4)))
                .forEach(ScriptedNode::crashes);

        assertThat(exchange.await(app.engine.queries().span(FIRST)).end().nextOffset())
                .isEqualTo(1);
        app.subscriber().seek(FIRST, Start.earliest());
        exchange.runFor(30_000);
        assertThat(app.texts()).containsExactly("kept");
    }
}
