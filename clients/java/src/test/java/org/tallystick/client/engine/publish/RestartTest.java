package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.client.engine.ScriptedExchange.FIRST;
import static org.tallystick.client.engine.ScriptedExchange.FIRST_ID;
import static org.tallystick.client.engine.ScriptedExchange.text;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.engine.LogQueries;
import org.tallystick.client.engine.ScriptedExchange;
import org.tallystick.client.engine.ScriptedExchange.App;
import org.tallystick.client.engine.ScriptedNode;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Compression;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Receipt;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Authorship;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

/** Two processes with one publisher ID. */
class RestartTest {
    private final ScriptedExchange exchange = new ScriptedExchange();
    private final App first = exchange.app();
    private final PublisherEngine before = first.publisher();
    private final App second = exchange.secondProcessOf(first, ClientOptions.DEFAULT.withHome(1));

    @Test
    void aRestartedAppGoesOnFromItsLastNumberEvenWithTheSameBytes() {
        for (int i = 0; i < 5; i++) {
            exchange.await(before.send(text("tick")));
        }
        PublisherEngine after = second.publisher();

        var again = after.send(text("tick"));
        exchange.await(after.send(text("tock")));

        assertThat(again.join().sequence()).isEqualTo(5);
        assertThat(exchange.loggedTexts(FIRST_ID)).hasSize(7).endsWith("tick", "tock");
    }

    @Test
    void aProcessWhoseClockIsBehindStillTakesOver() {
        exchange.await(before.send(text("from the later clock")));

        assertThat(exchange.await(successorWithAClockOffBy(-60_000).send(text("from the earlier clock")))
                        .sequence())
                .isEqualTo(1);
    }

    private PublisherEngine successorWithAClockOffBy(long millis) {
        second.clockErrorMillis = millis;
        exchange.runFor(100);
        return second.publisher();
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, 60_000})
    void aSuccessorWithAWrongClockIsNotOvertaken(long errorMillis) {
        exchange.await(before.send(text("a").withPartition(1)));
        PublisherEngine after = successorWithAClockOffBy(errorMillis);
        exchange.await(after.send(text("b")));

        assertThat(exchange.failureOf(before.send(text("zombie"))).failure()).isEqualTo(Failure.FENCED);
        assertThat(exchange.await(after.send(text("c"))).sequence()).isEqualTo(1);
    }

    @Test
    void aProcessWhoseClockIsBehindGoesOnFromMessagesThatAreTrimmed() {
        exchange.await(before.send(text("a")));
        exchange.trimEverything(FIRST_ID);

        assertThat(exchange.await(successorWithAClockOffBy(-60_000).send(text("b")))
                        .sequence())
                .isEqualTo(1);
    }

    @Test
    void soDoesOneThatAnotherQuorumHasDatedBeforeItsPredecessor() {
        exchange.nodes.subList(2, 5).forEach(node -> node.clockErrorMillis = 20_000);
        exchange.await(before.send(text("a")));
        exchange.trimEverything(FIRST_ID);
        exchange.nodes.get(2).crashes();

        assertThat(exchange.await(second.publisher().send(text("b"))).sequence())
                .isEqualTo(1);
    }

    /** Three members date the first start, and two of them then tell the next process the true time. */
    @Test
    void membersWhoseClocksAreAheadMakeNoDeadProcessASuccessor() {
        exchange.nodes.subList(0, 3).forEach(node -> node.clockErrorMillis = 2_000);
        exchange.orderingMillis = partition -> 3_000;
        before.send(text("late"));
        exchange.runFor(100);
        first.engine.close();
        exchange.nodes.subList(0, 2).forEach(node -> node.clockErrorMillis = 0);
        exchange.orderingMillis = partition -> 0;
        PublisherEngine after = second.publisher();
        exchange.runFor(5_000);

        assertThat(exchange.await(after.send(text("next"))).sequence()).isEqualTo(1);
    }

    @Test
    void aPredecessorThatWasOvertakenAfterAllClocksSteppedBackNeverBecomesASuccessor() {
        PublisherEngine after = restartAfterAllClocksStepBack();
        exchange.await(after.send(text("c").withPartition(0)));
        exchange.runFor(30_000);

        assertThat(exchange.await(after.send(text("d").withPartition(1))).sequence())
                .isEqualTo(1);
    }

    /** The log and all clocks then read as if the other process had started 20 s after this one. */
    @KnownBug("CLIENT-611")
    @Test
    void norDoesOneThatIsFirstMetOnceTheClocksHaveCaughtUp() {
        PublisherEngine after = restartAfterAllClocksStepBack();
        exchange.runFor(30_000);

        var sent = after.send(text("d").withPartition(1));
        exchange.runFor(5_000);

        assertThat(sent).isCompleted();
    }

    /** Every clock is right here. A restart that is cut off in the same way, after clocks have stepped back, sees just the same. */
    @Test
    void aProcessThatWasCutOffSinceItsStartDoesNotFenceItsSuccessor() {
        first.engine.disconnect();
        exchange.runFor(20_000);
        PublisherEngine after = second.publisher();
        exchange.await(after.send(text("a")));
        exchange.runFor(10_000);
        first.engine.reconnect();

        ClientException error = exchange.failureOf(before.send(text("zombie")));

        assertThat(error.failure()).isEqualTo(Failure.FENCED);
        assertThat(error).hasMessageContaining("If no other process runs");
        assertThat(exchange.await(after.send(text("b"))).sequence()).isEqualTo(1);
    }

    private PublisherEngine restartAfterAllClocksStepBack() {
        exchange.await(before.send(text("a").withPartition(0)));
        exchange.await(before.send(text("b").withPartition(1)));
        first.engine.close();
        exchange.nodes.forEach(node -> node.clockErrorMillis = -20_000);
        return successorWithAClockOffBy(-20_000);
    }

    @Test
    void theEarlierProcessIsFenced() {
        exchange.await(before.send(text("a")));
        exchange.await(second.publisher().send(text("b")));

        ClientException error = exchange.failureOf(before.send(text("zombie")));

        assertThat(error.failure()).isEqualTo(Failure.FENCED);
        assertThat(error.evidence()).isPresent();
        assertThat(exchange.failureOf(before.send(text("zombie").withPartition(1)))
                        .failure())
                .isEqualTo(Failure.FENCED);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b");
    }

    @Test
    void aFencedProcessDoesNotDenyAResendThatTheLogHolds() {
        exchange.await(before.send(text("a")));
        exchange.await(second.publisher().send(text("b")));
        exchange.failureOf(before.send(text("zombie")));

        ClientException error = exchange.failureOf(before.send(text("a").withSequence(0)));

        assertThat(error.failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(error.isDueTo(Failure.FENCED)).isTrue();
        assertThat(error.evidence()).isPresent();
    }

    @Test
    void oneMemberWhoseClockIsAheadDoesNotUnfenceTheEarlierProcess() {
        exchange.home().clockErrorMillis = 25_000;
        exchange.runFor(5_000);
        PublisherEngine after = second.publisher();
        exchange.await(after.send(text("a")));

        assertThat(exchange.failureOf(before.send(text("zombie"))).failure()).isEqualTo(Failure.FENCED);

        exchange.await(after.send(text("b")));
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b");
    }

    /** Libraries of level 2 draw a session's last bits at random, so there they do not show that its start is true. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void aDeadProcessOfThePreviousReleaseThatWasDatedAheadFencesNobody(boolean asksFirst, boolean isTrimmed) {
        assertThat(sendAfterASessionThatLooksWitnessedTwice(FormatLevel.SECOND, asksFirst, isTrimmed))
                .isCompleted();
        assertThat(exchange.loggedTexts(FIRST_ID)).endsWith("next");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void fromLevel3TheSameSessionIsASuccessors(boolean asksFirst, boolean isTrimmed) {
        var sent = sendAfterASessionThatLooksWitnessedTwice(FormatLevel.THIRD, asksFirst, isTrimmed);

        assertThat(exchange.failureOf(sent).failure()).isEqualTo(Failure.FENCED);
    }

    /** One member's clock is 25 s ahead, and the session is dated 5 s after this process started. */
    private CompletableFuture<Receipt> sendAfterASessionThatLooksWitnessedTwice(
            int level, boolean asksFirst, boolean isTrimmed) {
        exchange.log.level = level;
        exchange.home().clockErrorMillis = 25_000;
        exchange.runFor(5_000);
        long session = exchange.wallMillis() << 16;
        exchange.await(second.engine
                .newPublisher(PublisherOptions.DEFAULT.withId(0, 0, session))
                .send(text("other")));
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }
        if (asksFirst) {
            exchange.await(before.nextSequence(FIRST));
        }
        var sent = before.send(text("next"));
        exchange.runFor(5_000);
        return sent;
    }

    @Test
    void anEarlierProcessThatHasYetToPublishDoesNotFenceItsSuccessor() {
        PublisherEngine after = second.publisher();
        exchange.await(after.send(text("a")));
        before.send(text("zombie"));
        exchange.runFor(5_000);

        var next = after.send(text("b"));
        exchange.runFor(5_000);

        assertThat(next).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEarlierProcessIsFencedInAPartitionThatItHasNeverUsed(boolean asksFirst) {
        exchange.await(before.send(text("a").withPartition(1)));
        exchange.runFor(10);
        PublisherEngine after = second.publisher();
        exchange.await(after.send(text("b")));
        if (asksFirst) {
            exchange.await(before.nextSequence(FIRST));
        }

        assertThat(exchange.failureOf(before.send(text("zombie"))).failure()).isEqualTo(Failure.FENCED);
        exchange.await(after.send(text("c")));
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("b", "c");
    }

    @Test
    void theLateSliceOfADeadProcessWhoseClockWasAheadFencesNobody() {
        second.clockErrorMillis = 20_000;
        exchange.runFor(1);
        exchange.orderingMillis = partition -> partition == FIRST_ID ? 3_000 : 0;
        second.publisher().send(text("late"));
        exchange.runFor(100);
        second.engine.close();
        PublisherEngine successor = first.publisher();
        exchange.await(successor.send(text("elsewhere").withPartition(1)));
        exchange.orderingMillis = partition -> 0;
        exchange.runFor(5_000);

        assertThat(exchange.await(successor.send(text("next"))).sequence()).isEqualTo(1);
    }

    @Test
    void aProcessWhoseClockWasAheadFencesNoSuccessor() {
        second.clockErrorMillis = 20_000;
        exchange.runFor(1);
        exchange.await(second.publisher().send(text("from the later clock")));
        PublisherEngine successor = first.publisher();
        exchange.await(successor.send(text("elsewhere").withPartition(1)));
        exchange.runFor(60_000);

        assertThat(exchange.await(successor.send(text("next"))).sequence()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inTheHighestSessionAnotherProcesssMessageDoesNotPassForItsOwn(boolean isTrimmed) {
        Records records = Records.of(List.of(new byte[1]));
        var stolen = new SliceHeader(before.id(), FIRST_ID, SliceHeader.NO_SESSION, 0, 1, records.root());
        Authorship byAThief = Authorship.sign(
                        exchange.log.roster.exchange(),
                        first.identity.credential(),
                        first.identity.keys().signing(),
                        List.of(stolen))
                .get(0);
        exchange.offer(new Slice(stolen, byAThief, records));
        exchange.await(before.send(text("pay")));
        PublisherEngine after = second.publisher();
        exchange.await(after.nextSequence(FIRST));
        exchange.await(before.send(text("pay")));
        if (isTrimmed) {
            exchange.trimEverything(FIRST_ID);
        }

        assertThat(exchange.failureOf(after.send(text("pay"))).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
        assertThat(exchange.await(after.send(text("next"))).sequence()).isEqualTo(3);
    }

    @Test
    void aProcessWithAGivenSessionNeverGoesAboveALaterOne() {
        PublisherEngine frozen = first.engine.newPublisher(PublisherOptions.DEFAULT.withId(0, 0, 1000));
        PublisherEngine successor = second.engine.newPublisher(PublisherOptions.DEFAULT.withId(0, 0, 2000));
        exchange.await(successor.send(text("successor")));
        exchange.await(frozen.nextSequence(FIRST));

        assertThat(exchange.failureOf(frozen.send(text("zombie"))).failure()).isEqualTo(Failure.FENCED);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("successor");
    }

    @Test
    void aRefusalNeverRenumbersASliceThatALiarStillHolds() {
        exchange.home().answersInstead = slice -> ToClient.Refused.of(slice.header(), Refusal.SEQUENCE_GAP);
        exchange.await(before.send(text("once")));

        exchange.home().received.forEach(kept -> exchange.offer(kept.slice()));

        assertThat(exchange.home().received).isNotEmpty();
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("once");
    }

    @Test
    void aLaterSessionFurtherOnDoesNotShowThatASliceWasLost() {
        // The liar has the slice logged, hides that, and shows only what the next process logged after it.
        exchange.home().says = message -> message instanceof ToClient.Logged logged
                        && logged.proof().header().firstSequence() == 0
                ? null
                : message;
        var hidden = before.send(text("once"));
        exchange.runUntil(() -> !exchange.loggedTexts(FIRST_ID).isEmpty());
        exchange.await(second.publisher().send(text("later")));
        assertThat(hidden).isNotDone();

        assertThat(exchange.await(hidden).offset()).isZero();
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("once", "later");
    }

    @Test
    void anAppSettlesItsUnacknowledgedMessagesByNumber() {
        before.send(text("a"));
        Receipt original = exchange.await(before.send(text("b")));
        PublisherEngine after = second.publisher();

        var repeated = after.send(text("b").withSequence(1));
        var fresh = after.send(text("c").withSequence(2));

        assertThat(exchange.await(fresh).offset()).isEqualTo(2);
        assertThat(repeated.join()).isEqualTo(original);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c");
    }

    private static List<CompletableFuture<Receipt>> sendTogether(
            PublisherEngine publisher, long sequence, String... texts) {
        List<Content> contents =
                Arrays.stream(texts).map(each -> text(each).content()).toList();
        return PendingMessage.together(new TopicPartition(text("").topic(), 0), sequence, contents, Compression.NONE)
                .stream()
                .map(publisher::send)
                .toList();
    }

    @Test
    void aRunThatReachesBeyondWhatTheLogHoldsIsCompletedOnce() {
        Receipt original = exchange.await(sendTogether(before, 0, "a", "b").get(1));

        var again = sendTogether(second.publisher(), 0, "a", "b", "c", "d");

        assertThat(exchange.await(again.get(3)).proof().header().count()).isEqualTo(2);
        assertThat(again.get(1).join()).isEqualTo(original);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c", "d");
    }

    @Test
    void nothingOfARunIsPublishedBehindAConflict() {
        exchange.await(sendTogether(before, 0, "a").get(0));

        var other = sendTogether(second.publisher(), 0, "x", "y");

        assertThat(exchange.failureOf(other.get(1)).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsALaterSliceOfTheSameCall(boolean asksFirst) {
        exchange.await(before.send(text("a")));
        PublisherEngine after = second.publisher();
        if (asksFirst) {
            exchange.await(after.nextSequence(FIRST));
        }

        var large = sendTogether(after, 0, "x".repeat(700_000), "y".repeat(700_000));

        assertThat(exchange.failureOf(large.get(1)).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(exchange.loggedTexts(FIRST_ID)).hasSize(1);
    }

    @Test
    void laterMessagesWaitBehindARunThatReachesBeyondTheLog() {
        exchange.await(before.send(text("a")));
        PublisherEngine after = second.publisher();
        exchange.await(after.nextSequence(FIRST));

        sendTogether(after, 0, "a", "b");
        var numbered = sendTogether(after, 2, "c", "d");

        assertThat(exchange.await(numbered.get(1)).offset()).isEqualTo(3);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c", "d");
    }

    @Test
    void soDoesOneThatTakesTheNextNumber() {
        exchange.await(before.send(text("a")));
        PublisherEngine after = second.publisher();
        exchange.await(after.nextSequence(FIRST));

        sendTogether(after, 0, "a", "b");
        exchange.await(after.send(text("c")));

        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatTheLogHoldsOfARunBehindAConflictGetsItsReceipt(boolean asksFirst) {
        List.of("a", "b", "c").forEach(each -> exchange.await(before.send(text(each))));
        PublisherEngine after = second.publisher();
        if (asksFirst) {
            exchange.await(after.nextSequence(FIRST));
        }

        var run = sendTogether(after, 0, "x", "b", "c", "d");

        assertThat(exchange.failureOf(run.get(0)).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(exchange.await(run.get(1)).offset()).isEqualTo(1);
        assertThat(exchange.await(run.get(2)).offset()).isEqualTo(2);
        assertThat(exchange.failureOf(run.get(3)).failure()).isEqualTo(Failure.SEQUENCE_CONFLICT);
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "b", "c");
    }

    @Test
    void andIsNotDeniedIfTooFewSayHowFarTheLogGoes() {
        List.of("a", "b").forEach(each -> exchange.await(before.send(text(each))));
        exchange.nodes.forEach(node -> node.hears = request ->
                request instanceof ToNode.SequenceQuery && exchange.nodes.indexOf(node) > 2 ? null : request);

        var run = sendTogether(second.publisher(), 0, "x", "b", "c");

        assertThat(exchange.failureOf(run.get(2)).failure()).isEqualTo(Failure.OUTCOME_UNKNOWN);
    }

    @Test
    void takingOverFindsALastMessageThatNoMemberShows() {
        Receipt first = exchange.await(before.send(text("a")));
        exchange.await(before.send(text("a")));
        exchange.await(before.send(text("b")));
        exchange.nodes.forEach(node -> node.says = message -> message instanceof ToClient.Latest latest
                ? new ToClient.Latest(latest.id(), latest.partition(), first.proof())
                : message);
        var partition = new TopicPartition(text("").topic(), 0);
        LogQueries queries = second.engine.queries();

        assertThat(exchange.await(queries.lastOf(partition, 0))).contains(first);
        Receipt last = exchange.await(queries.takeOver(
                        partition, second.publisher(), text("none").content()))
                .orElseThrow();

        assertThat(last.content().value()).asString().isEqualTo("b");
        assertThat(exchange.loggedTexts(FIRST_ID)).containsExactly("a", "a", "b", "b");
        assertThat(exchange.failureOf(before.send(text("zombie"))).failure()).isEqualTo(Failure.FENCED);
    }

    /** A row is a dearer question, so a slow member must not bring it on the others. */
    @Test
    void onlyTheMembersThatHaveNotShownTheLastSliceAreAskedForTheRow() {
        exchange.await(before.send(text("a")));
        var askedForTheRow = new TreeSet<Integer>();
        for (ScriptedNode node : exchange.nodes) {
            int member = exchange.nodes.indexOf(node);
            node.hears = request -> {
                if (request instanceof ToNode.FinalSequenceQuery) {
                    askedForTheRow.add(member);
                }
                return request instanceof ToNode.SequenceQuery && member > 3 ? null : request;
            };
        }

        second.publisher().nextSequence(FIRST);
        exchange.runFor(5_000);

        assertThat(askedForTheRow).containsExactly(4, 5, 6);
    }

    @Test
    void twoLiarsCannotHideTheLatestSequenceNumber() {
        exchange.await(before.send(text("a")));
        exchange.nodes
                .subList(0, 2)
                .forEach(node -> node.says = message -> message instanceof ToClient.Latest latest
                        ? new ToClient.Latest(latest.id(), latest.partition(), null)
                        : message);

        assertThat(exchange.await(second.publisher().nextSequence(FIRST))).isEqualTo(1);
    }
}
