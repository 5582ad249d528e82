package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.ledger.wire.ToNode;

/** A new process skips a number, and the one that it replaces then uses that number. Every member keeps what it was sent. */
class SkippedNumberTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App first = exchange.app();
    private final PublisherEngine older = first.publisher();
    private final PublisherEngine newer = startedLater();

    private PublisherEngine startedLater() {
        exchange.runFor(1_000);
        return exchange.secondProcessOf(first, ClientOptions.DEFAULT.withHome(1))
                .publisher();
    }

    private void membersOfferWhatTheyKept() {
        exchange.nodes.forEach(node -> List.copyOf(node.received).forEach(kept -> exchange.offer(kept.slice())));
    }

    @Test
    void aMessageThatFailedWithAGapIsNeverLogged() {
        exchange.await(older.send(text("0")));

        ClientException error = exchange.failureOf(newer.send(text("refused").withSequence(2)));
        exchange.await(older.send(text("1")));
        membersOfferWhatTheyKept();

        assertThat(error.failure()).isEqualTo(Failure.SEQUENCE_GAP);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("0", "1");
    }

    /** An ID that has ended looks the same in the log, so only sending the message brings the right answer. */
    @Test
    void underAnIdThatTheLogDoesNotKnowItIsSentAndItsOutcomeIsUnknown() {
        ClientException error = exchange.failureOf(newer.send(text("refused").withSequence(1)));
        exchange.await(older.send(text("0")));
        membersOfferWhatTheyKept();

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("0", "refused");
        assertThat(error.failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(error.isDueTo(Failure.SEQUENCE_GAP)).isTrue();
    }

    @Test
    void theMessagesBehindItGoOn() {
        exchange.await(older.send(text("0")));

        var skipping = newer.send(text("refused").withSequence(2));
        exchange.await(newer.send(text("1").withSequence(1)));

        assertThat(exchange.failureOf(skipping).failure()).isEqualTo(Failure.SEQUENCE_GAP);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("0", "1");
    }

    @Test
    void theRightNumberIsPublishedThoughTooFewSayThatItIs() {
        exchange.await(older.send(text("0")));
        exchange.nodes
                .subList(3, 7)
                .forEach(node -> node.hears = request -> request instanceof ToNode.SequenceQuery ? null : request);

        assertThat(exchange.await(newer.send(text("1").withSequence(1))).offset())
                .isEqualTo(1);
    }
}
