package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

/** A running publisher resends what a recovery has lost. Each resend is first signed so that no log can take it, and then cut again. */
class ResendsAfterALossTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final PublisherEngine publisher = exchange.app().publisher();

    private void publishAndLose(int kept, int lost) {
        IntStream.range(0, kept + lost).forEach(i -> exchange.await(publisher.send(text("m" + i))));
        exchange.log.recover(FIRST_ID, kept);
        exchange.runFor(10);
        exchange.nodes.forEach(node -> node.received.clear());
    }

    private List<CompletableFuture<Receipt>> resend(int from, int count) {
        return IntStream.range(from, from + count)
                .mapToObj(i -> publisher.send(text("m" + i).withSequence(i)))
                .toList();
    }

    private void runUntilOneIsCutAgain() {
        exchange.runUntil(() -> exchange.nodes.stream()
                .flatMap(node -> node.received.stream())
                .anyMatch(sent -> sent.header().previousSession() != SliceHeader.NO_SESSION));
    }

    /** A real member holds a slice for a while before it refuses it, and the refusal names only the sequence number. */
    @ParameterizedTest
    @CsvSource({"0, 1, true", "0, 3, true", "2, 1, true", "2, 3, true", "2, 3, false"})
    void lateRefusalsOfTheFirstSliceDoNotEndTheOneThatWasCutAgain(int kept, int lost, boolean showsLatest) {
        publishAndLose(kept, lost);
        exchange.orderingMillis = partition -> 100;
        exchange.nodes.forEach(node ->
                node.says = said -> showsLatest || !(said instanceof ToClient.Logged) ? said : null);
        var again = resend(kept, lost);
        runUntilOneIsCutAgain();

        Submission first = exchange.home().received.get(0);
        assertThat(first.header().previousSession()).isEqualTo(SliceHeader.NO_SESSION);
        for (var node : exchange.nodes) {
            node.says = said -> said;
            node.sessions.forEach(session -> session.say(ToClient.Refused.of(first.header(), Refusal.SEQUENCE_GAP)));
        }

        for (int i = 0; i < lost; i++) {
            assertThat(exchange.await(again.get(i)).offset()).isEqualTo(kept + i);
        }
        assertThat(exchange.loggedTexts(FIRST_ID)).hasSize(kept + lost);
    }

    @Test
    void aSecondLossStillEndsTheOneThatWasCutAgain() {
        publishAndLose(2, 3);
        exchange.orderingMillis = partition -> 100;
        var again = resend(2, 3);
        runUntilOneIsCutAgain();

        exchange.log.recover(FIRST_ID, 1);

        assertThat(again)
                .map(resend -> exchange.failureOf(resend).failure())
                .containsExactly(Failure.OUTCOME_UNKNOWN, Failure.SEQUENCE_GAP, Failure.SEQUENCE_GAP);
        assertThat(exchange.await(publisher.send(text("new"))).sequence()).isEqualTo(1);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("m0", "new");
    }

    /** The members take a second to refuse. Until they do, every resend is signed and sent in vain, and many times over. */
    @Test
    void theLossIsFoundBeforeEveryResendHasBeenSentInVain() {
        int lost = 200;
        publishAndLose(1, lost);
        exchange.nodes.forEach(node -> node.relayMillis = 1_000);

        resend(1, lost).forEach(exchange::await);

        assertThat(exchange.nodes.stream()
                        .flatMap(node -> node.received.stream())
                        .filter(sent -> sent.header().previousSession() == SliceHeader.NO_SESSION)
                        .count())
                .isLessThan(lost);
    }
}
