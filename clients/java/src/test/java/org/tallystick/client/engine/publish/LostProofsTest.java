package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.SliceProof;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** A recovery loses an acknowledged message, whose proof stays valid. Two liars, the home among them, show that and deny the recovery. */
class LostProofsTest {
    /** Above any that is taken from the clock. */
    private static final long GIVEN_SESSION = 1L << 60;

    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App app = exchange.app();
    private final PublisherEngine publisher = app.publisher();
    private final List<ScriptedNode> liars = exchange.nodes.subList(0, 2);

    @BeforeEach
    void publishTwo() {
        exchange.await(publisher.send(text("kept")));
        exchange.await(publisher.send(text("lost")));
    }

    private ToClient lastProof() {
        return exchange.log.shown(exchange.log.lastLogged(FIRST_ID, any -> true).orElseThrow());
    }

    private void loseTheLast() {
        exchange.log.recover(FIRST_ID, 1);
        exchange.write(FIRST_ID, "another app's");
    }

    private void loseTheLastAndDenyIt() {
        ToClient lost = lastProof();
        for (ScriptedNode liar : liars) {
            liar.says = message ->
                    message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 0) : message;
            liar.answersInstead = slice -> slice.header().firstSequence() == 1 ? lost : null;
        }
        loseTheLast();
    }

    private PublisherEngine restarted() {
        app.engine.close();
        return exchange.secondProcessOf(app, ClientOptions.DEFAULT).publisher();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLostMessageIsLoggedWhenItIsSentAgain(boolean isRestarted) {
        loseTheLastAndDenyIt();

        Receipt receipt = exchange.await(
                (isRestarted ? restarted() : publisher).send(text("lost").withSequence(1)));

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "lost");
        assertThat(receipt.offset()).isEqualTo(2);
    }

    @Test
    void norIsItSaidToHaveExpired() {
        exchange.trimEverything(FIRST_ID);
        assertThat(lastProof()).isInstanceOf(ToClient.SliceTrimmed.class);
        loseTheLastAndDenyIt();

        assertThat(exchange.await(restarted().send(text("lost").withSequence(1)))
                        .offset())
                .isEqualTo(2);
    }

    @Test
    void aNewMessageIsNotRenumberedAndDoubled() {
        loseTheLastAndDenyIt();
        int before = exchange.home().received.size();

        var receipt = restarted().send(text("new"));
        exchange.runFor(10_000);
        List<Submission> received = exchange.home().received;
        received.subList(before, received.size()).forEach(kept -> exchange.offerAsIfSignedAhead(kept.slice()));

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "new");
        assertThat(exchange.await(receipt).offset()).isEqualTo(2);
    }

    @Test
    void aKeptMessageStillGetsItsReceiptWhileTwoMembersAreDown() {
        loseTheLast();
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);

        assertThat(exchange.await(restarted().send(text("kept").withSequence(0)))
                        .offset())
                .isZero();
    }

    /** The Kafka gateway fetches up to 326 such proofs, one after another, before a producer may begin a new epoch. */
    @Test
    void keptProofsThatAreFetchedOneAfterAnotherDoNotTakeASecondEach() {
        for (int n = 2; n < 32; n++) {
            exchange.await(publisher.send(text("kept " + n)));
        }
        exchange.log.recover(FIRST_ID, 32);
        PublisherEngine next = restarted();

        CompletableFuture<?> last = CompletableFuture.completedFuture(null);
        for (int n = 31; n >= 2; n--) {
            var again = text("kept " + n).withSequence(n);
            last = last.thenCompose(any -> next.send(again));
        }
        exchange.runFor(5_000);

        assertThat(last).isCompleted();
    }

    /** It cannot tell these three from those of the next test, so it must wait for two more. */
    @Test
    void aRestartedAppThatReachesOnlyThreeMembersFindsItsNumberOnceItReachesFive() {
        exchange.nodes.subList(3, 7).forEach(node -> node.isFrozen = true);
        var receipt = restarted().send(text("new"));
        exchange.runFor(30_000);

        exchange.nodes.subList(3, 5).forEach(node -> node.isFrozen = false);

        assertThat(exchange.await(receipt).sequence()).isEqualTo(2);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "lost", "new");
    }

    /** The third is honest. It took no part in the recovery, and too few have told it since. */
    @Test
    void twoLiarsAndAMemberThatHasYetToEnactTheRecoveryAcknowledgeNothing() {
        ToClient lost = lastProof();
        denyTheRecovery(exchange.nodes.subList(0, 3));
        exchange.nodes.subList(0, 3).forEach(node -> node.answersInstead = slice -> lost);
        loseTheLast();
        exchange.nodes.subList(3, 7).forEach(node -> node.isFrozen = true);
        var receipt = restarted().send(text("lost").withSequence(1));
        exchange.runFor(30_000);

        exchange.nodes.forEach(node -> node.isFrozen = false);

        assertThat(exchange.await(receipt).offset()).isEqualTo(2);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "lost");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPublisherThatIsAheadOfTheLogIsToldSoAndGoesOn(boolean amongLiars) {
        if (amongLiars) {
            loseTheLastAndDenyIt();
            liars.forEach(liar -> liar.answersInstead = slice -> new ToClient.Pong(0));
        } else {
            loseTheLast();
        }

        assertThat(exchange.failureOf(publisher.send(text("behind the loss"))))
                .matches(error -> error.failure() == Failure.OUTCOME_UNKNOWN)
                .hasMessageContaining("A recovery has lost");

        assertThat(exchange.await(publisher.send(text("later"))).sequence()).isOne();
        exchange.home().received.stream().map(Submission::slice).forEach(exchange::offer);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningPublisherThatAsksIsToldTheNumberThatTheKeptLogExpects(boolean amongLiars) {
        if (amongLiars) {
            loseTheLastAndDenyIt();
        } else {
            loseTheLast();
        }

        assertThat(exchange.await(publisher.nextSequence(FIRST))).isOne();

        assertThat(exchange.await(publisher.send(text("later"))).sequence()).isOne();
        exchange.home().received.stream().map(Submission::slice).forEach(exchange::offer);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "later");
    }

    @Test
    void askingAfterARecoveryThatKeptEverythingFailsNoMessage() {
        exchange.log.recover(FIRST_ID, 2);
        exchange.orderingMillis = partition -> 100;
        var receipt = publisher.send(text("next"));

        assertThat(exchange.await(publisher.nextSequence(FIRST))).isEqualTo(2);
        assertThat(exchange.await(receipt).sequence()).isEqualTo(2);
    }

    /** Its slice has the lost one's header, so only the signature tells the lost proof from its own acknowledgement. */
    @Test
    void aProcessThatIsGivenTheSameSessionHasTheLostMessageLoggedToo() {
        long session = ((ToClient.Logged) lastProof()).proof().header().session();
        loseTheLastAndDenyIt();

        exchange.await(processWithSession(session).send(text("lost").withSequence(1)));

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "another app's", "lost");
    }

    /** Both sign the very same headers, one to a request, and the second slice of each is the lost one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfBothWereGivenItAndTheFirstAcknowledgementWasTrue(boolean isTrimmed) {
        PublisherEngine first = processWithSession(GIVEN_SESSION);
        exchange.await(first.send(text("third").withSequence(2)));
        exchange.await(first.send(text("fourth").withSequence(3)));
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }
        ToClient lost = lastProof();
        exchange.log.recover(FIRST_ID, 2);
        liars.forEach(liar -> liar.answersInstead = slice -> slice.header().firstSequence() == 3 ? lost : null);

        PublisherEngine twin = processWithSession(GIVEN_SESSION);
        exchange.await(twin.send(text("third").withSequence(2)));
        exchange.await(twin.send(text("fourth").withSequence(3)));

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "lost", "third", "fourth");
    }

    @Test
    void aProcessThatIsGivenItsSessionStillPublishesThroughOneMember() {
        PublisherEngine given = processWithSession(GIVEN_SESSION, App::confirmsTheTopic);
        exchange.log.recover(FIRST_ID, 2);
        exchange.nodes.subList(1, 7).forEach(ScriptedNode::crashes);

        assertThat(exchange.await(given.send(text("third").withSequence(2))).offset())
                .isEqualTo(2);
        assertThat(exchange.await(given.send(text("fourth"))).offset()).isEqualTo(3);
    }

    @Test
    void andIsGivenTheReceiptOfWhatItsTwinHasLogged() {
        exchange.await(processWithSession(GIVEN_SESSION).send(text("third").withSequence(2)));

        Receipt receipt = exchange.await(
                processWithSession(GIVEN_SESSION).send(text("third").withSequence(2)));

        assertThat(receipt.offset()).isEqualTo(2);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("kept", "lost", "third");
    }

    private PublisherEngine processWithSession(long session) {
        return processWithSession(session, any -> {});
    }

    private PublisherEngine processWithSession(long session, Consumer<App> atItsStart) {
        app.engine.close();
        App next = exchange.secondProcessOf(app, ClientOptions.DEFAULT);
        atItsStart.accept(next);
        return next.engine.newPublisher(PublisherOptions.DEFAULT.withId(0, PublisherId.NO_EXPIRY, session));
    }

    /** The members answer with the later process's slice, which lies below what the first believes to be logged. */
    @Test
    void aResendOfALostNumberIsAnsweredThoughALaterProcessHasTakenOver() {
        assertThat(exchange.failureOf(resendAfterATakeOver()).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
    }

    /** The members then show a slice from before the recovery, or only the session of a trimmed one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfItTookOverBeforeTheLossAndTwoLiarsSayNothing(boolean isTrimmed) {
        PublisherEngine later =
                exchange.secondProcessOf(app, ClientOptions.DEFAULT).publisher();
        exchange.await(later.send(text("taken over")));
        exchange.await(later.send(text("lost too")));
        assertThat(exchange.await(publisher.nextSequence(FIRST))).isEqualTo(4);
        denyTheRecovery(liars);
        liars.forEach(liar -> liar.answersInstead = slice -> new ToClient.Pong(0));
        exchange.log.recover(FIRST_ID, 3);
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }

        assertThat(exchange.failureOf(publisher.send(text("lost too").withSequence(3)))
                        .failure())
                .isEqualTo(Failure.OUTCOME_UNKNOWN);
    }

    @Test
    void aLiarThatShowsAKeptSliceOfALaterProcessFailsNoResend() {
        PublisherEngine later =
                exchange.secondProcessOf(app, ClientOptions.DEFAULT).publisher();
        exchange.await(later.send(text("taken over")));
        ToClient earlier = lastProof();
        exchange.await(later.send(text("kept too")));
        assertThat(exchange.await(publisher.nextSequence(FIRST))).isEqualTo(4);
        exchange.log.recover(FIRST_ID, 4);
        liars.forEach(liar -> liar.answersInstead = slice -> earlier);

        assertThat(exchange.await(publisher.send(text("kept too").withSequence(3)))
                        .offset())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProcessThatWasReplacedAfterTheLossStaysFencedOnceItHasLearntOfThat(boolean isTrimmed) {
        exchange.log.recover(FIRST_ID, 0);
        PublisherEngine later =
                exchange.secondProcessOf(app, ClientOptions.DEFAULT).publisher();
        exchange.await(later.send(text("taken over")));
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }
        assertThat(exchange.await(publisher.nextSequence(FIRST))).isOne();

        assertThat(exchange.failureOf(publisher.send(text("stale"))).failure()).isEqualTo(Failure.FENCED);
        assertThat(exchange.await(later.send(text("goes on"))).sequence()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostNumberIsNotGivenWhileNobodySaysWhatWasKept(boolean isRestarted) {
        showTheLastAndLoseIt(liars);
        exchange.nodes.forEach(node -> node.hears = request ->
                request instanceof ToNode.HeadProofQuery query && query.partition() == FIRST_ID && !liars.contains(node)
                        ? null
                        : request);

        var next = (isRestarted ? restarted() : publisher).nextSequence(FIRST);
        exchange.runFor(5_000);
        exchange.nodes.forEach(node -> node.hears = request -> request);

        assertThat(exchange.await(next)).isOne();
    }

    /** The liars and three honest members have enacted it. Of the first five answers only one names the recovery. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOnTheWordOfTwoLiarsAndTwoMembersThatHaveYetToEnactTheRecovery(boolean isRestarted) {
        denyTheRecovery(exchange.nodes.subList(0, 4));
        showTheLastAndLoseIt(exchange.nodes.subList(0, 4));
        exchange.nodes.subList(5, 7).forEach(ScriptedNode::crashes);

        var next = (isRestarted ? restarted() : publisher).nextSequence(FIRST);
        exchange.runFor(3_000);
        for (ScriptedNode honest : exchange.nodes.subList(2, 7)) {
            honest.isDown = false;
            honest.says = message -> message;
            honest.becomes(Standing.CURRENT);
        }

        assertThat(exchange.await(next)).isOne();
    }

    private static void denyTheRecovery(List<ScriptedNode> nodes) {
        nodes.forEach(node -> node.says = message ->
                message instanceof ToClient.StandingIs is ? new ToClient.StandingIs(is.standing(), 0) : message);
    }

    private void showTheLastAndLoseIt(List<ScriptedNode> nodes) {
        SliceProof lost = ((ToClient.Logged) lastProof()).proof();
        for (ScriptedNode node : nodes) {
            ScriptedNode.Filter<ToClient> other = node.says;
            node.says = message -> message instanceof ToClient.Latest latest
                    ? new ToClient.Latest(latest.id(), latest.partition(), lost, null)
                    : other.apply(message);
        }
        loseTheLast();
    }

    @Test
    void askingForTheNextNumberEndsSuchAResend() {
        CompletableFuture<Receipt> resend = resendAfterATakeOver();

        assertThat(exchange.await(publisher.nextSequence(FIRST))).isOne();
        assertThat(exchange.failureOf(resend).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
    }

    private CompletableFuture<Receipt> resendAfterATakeOver() {
        exchange.log.recover(FIRST_ID, 0);
        App later = exchange.secondProcessOf(app, ClientOptions.DEFAULT);
        exchange.await(later.publisher().send(text("taken over")));
        return publisher.send(text("lost").withSequence(1));
    }

    @Test
    void aRestartedAppThatDisconnectsWhileAProofIsHeldGoesOnAfterwards() {
        exchange.offersShortcuts = false;
        app.engine.close();
        App second = exchange.secondProcessOf(app, ClientOptions.DEFAULT);
        second.confirmsTheTopic();
        exchange.nodes.forEach(node -> node.hears = request -> request instanceof ToNode.Ping ? null : request);
        int before = exchange.slicesReceived();
        var receipt = second.publisher().send(text("new"));
        exchange.runUntil(() -> exchange.slicesReceived() > before);
        exchange.runFor(5);
        second.engine.disconnect();
        exchange.runFor(30_000);
        assertThat(receipt).isNotDone();
        exchange.nodes.forEach(node -> node.hears = request -> request);

        second.engine.reconnect();

        assertThat(exchange.await(receipt).sequence()).isEqualTo(2);
    }

    @Test
    void fourMembersCannotFeignALoss() {
        exchange.log.recover(FIRST_ID, 2);
        exchange.nodes.subList(0, 4).forEach(node -> node.answersInstead = LostProofsTest::gap);

        assertThat(exchange.await(publisher.send(text("next"))).sequence()).isEqualTo(2);
    }

    private static ToClient gap(Slice slice) {
        return ToClient.Refused.of(slice.header(), Refusal.SEQUENCE_GAP);
    }
}
