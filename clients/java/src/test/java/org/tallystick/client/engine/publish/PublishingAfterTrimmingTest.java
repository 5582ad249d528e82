package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.SequenceEntry;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.SequenceProof;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;

class PublishingAfterTrimmingTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();

    private PublisherEngine successor() {
        return exchange.secondProcessOf(app, ClientOptions.DEFAULT.withHome(1)).publisher();
    }

    /** The message is logged, but the app goes offline before it hears so. */
    private CompletableFuture<Receipt> sendAndMissTheAcknowledgement(String value) {
        var future = publisher.send(text(value));
        exchange.runUntil(() -> exchange.loggedTexts(FIRST_ID).contains(value));
        app.engine.disconnect();
        return future;
    }

    @Test
    void aRestartedAppFindsItsNumbersWhenAllItsMessagesAreGone() {
        publisher.send(text("a"));
        exchange.await(publisher.send(text("b")));
        exchange.trimEverything(FIRST_ID);

        assertThat(exchange.await(successor().nextSequence(FIRST))).isEqualTo(2);
        assertThat(exchange.await(successor().send(text("a"))).sequence()).isEqualTo(2);
    }

    @Test
    void aResendOfATrimmedMessageIsProvedToBeLogged() throws InvalidProofException {
        Receipt original = exchange.await(publisher.send(text("a")));
        exchange.trimEverything(FIRST_ID);

        for (PublisherEngine sender : List.of(publisher, successor())) {
            ClientException error = exchange.failureOf(sender.send(text("a").withSequence(0)));
            assertThat(error.failure()).isEqualTo(Failure.RECEIPT_EXPIRED);
            assertThat(error.expiredEvidence().orElseThrow().entry().nextSequence())
                    .isEqualTo(1);
        }
        original.verify(exchange.log.roster);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a");
    }

    @Test
    void aMessageTrimmedBeforeItsAcknowledgementIsNotLoggedAgain() {
        var missed = sendAndMissTheAcknowledgement("a");
        var next = publisher.send(text("b"));
        exchange.trimEverything(FIRST_ID);
        app.engine.reconnect();

        assertThat(exchange.failureOf(missed).failure()).isEqualTo(Failure.RECEIPT_EXPIRED);
        assertThat(exchange.await(next).sequence()).isEqualTo(1);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b");
    }

    @Test
    void ifALaterProcessWasTrimmedTooTheOutcomeIsUnknown() {
        var missed = sendAndMissTheAcknowledgement("a");
        exchange.await(successor().send(text("b")));
        exchange.trimEverything(FIRST_ID);
        app.engine.reconnect();

        assertThat(exchange.failureOf(missed).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        exchange.runFor(1_000);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b");
    }

    /** The row bears its session, and says nothing of its bytes. */
    @Test
    void aProcessThatIsGivenAnEarlierOnesSessionIsNotToldThatItsMessageWasLogged() {
        PublisherOptions options = PublisherOptions.DEFAULT.withId(5, 0, 1000);
        PublisherEngine earlier = app.engine.newPublisher(options);
        exchange.await(earlier.send(text("a")));
        exchange.await(earlier.send(text("b")));
        exchange.trimEverything(FIRST_ID);
        PublisherEngine later =
                exchange.secondProcessOf(app, ClientOptions.DEFAULT).engine.newPublisher(options);

        assertThat(exchange.failureOf(later.send(text("c"))).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(exchange.await(later.send(text("d"))).sequence()).isEqualTo(2);
    }

    @Test
    void aForgedExpiryDoesNotSwallowAMessage() {
        exchange.await(publisher.send(text("a")));
        exchange.trimEverything(FIRST_ID);
        SequenceProof real = ((ToClient.SliceTrimmed) exchange.log.shown(
                        exchange.log.lastLogged(FIRST_ID, any -> true).orElseThrow()))
                .proof();
        var inflated = new SequenceEntry(real.entry().key(), real.entry().session(), 2);
        exchange.home().answersInstead =
                slice -> new ToClient.SliceTrimmed(new SequenceProof(inflated, real.rows(), real.trim()));

        assertThat(exchange.await(publisher.send(text("b"))).sequence()).isEqualTo(1);
        assertThat(app.reasons()).containsExactly("0 LYING");
    }

    @Test
    void fullDisksAreNamedAndWaitedOut() {
        PublisherEngine impatient = app.engine.newPublisher(
                PublisherOptions.DEFAULT.withInstance(1).withDeliveryTimeout(Duration.ofSeconds(30)));
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.DISK_FULL));

        assertThat(exchange.failureOf(impatient.send(text("a")))).hasMessageContaining("disk is nearly full");
        assertThat(app.reasons()).startsWith("0 DISK_FULL");
        assertThat(exchange.connectionsAccepted()).isLessThan(10);

        exchange.nodes.forEach(node -> node.answersInstead = slice -> null);
        assertThat(exchange.await(impatient.send(text("b"))).sequence()).isEqualTo(1);
    }

    @Test
    void aFullTableOfPublishersTakesThreeMembersToBelieve() {
        Function<Slice, @Nullable ToClient> refuse = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA);
        exchange.nodes.subList(0, 2).forEach(node -> node.answersInstead = refuse);
        assertThat(exchange.await(publisher.send(text("a"))).offset()).isZero();

        exchange.nodes.forEach(node -> node.answersInstead = refuse);
        assertIsRefusedForWantOfRoom(exchange.failureOf(publisher.send(text("b").withPartition(1))));
    }

    /** It has been sent, and a member may have kept it. */
    private static void assertIsRefusedForWantOfRoom(ClientException error) {
        assertThat(error.failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(error.isDueTo(Failure.OVER_QUOTA)).isTrue();
    }

    @Test
    void aSliceThatOneMemberTakesJustAsRoomComesBackIsNotReportedAsRefused() {
        Function<Slice, @Nullable ToClient> refuseUntilLogged =
                slice -> exchange.loggedTexts(FIRST_ID).isEmpty()
                        ? ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA)
                        : null;
        exchange.nodes.subList(0, 6).forEach(node -> node.answersInstead = refuseUntilLogged);

        var future = publisher.send(text("a"));
        exchange.runUntil(
                () -> future.isDone() && !exchange.loggedTexts(FIRST_ID).isEmpty());

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a");
        assertThat(future).isCompleted();
    }

    @Test
    void silentMembersDoNotHoldUpARefusalForWantOfRoom() {
        exchange.nodes.forEach(
                node -> node.answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.OVER_QUOTA));
        exchange.nodes.subList(5, 7).forEach(node -> node.isFrozen = true);

        assertIsRefusedForWantOfRoom(exchange.failureOf(publisher.send(text("a"))));
    }
}
