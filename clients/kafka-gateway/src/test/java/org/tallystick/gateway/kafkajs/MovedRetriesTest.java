package org.tallystick.gateway.kafkajs;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.batch.IncomingBatch;
import org.tallystick.gateway.claim.Marks;
import org.tallystick.gateway.habits.UnnamedLibrary;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Retention;

/** The client here deals records out as kafkajs does, and the log takes each partition's number once. */
class MovedRetriesTest implements MovedRetries.Store {
    private static final int PARTITIONS = 5;
    private static final List<Integer> IN_ORDER =
            IntStream.range(0, PARTITIONS).boxed().toList();
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final Duration IDLE = Duration.ofMinutes(15);
    private static final Topic TOPIC = new Topic(
            "orders",
            List.of(new Placement("orders", 0, 1, PARTITIONS, List.of(0))),
            1,
            Retention.DEFAULT,
            false,
            false,
            "customs",
            "customs",
            new Access(AppSet.NOBODY, AppSet.NOBODY),
            false);

    enum Loss {
        CONNECTION_BREAKS,
        ANSWER_IS_A_TIMEOUT,
        ANSWER_IS_TOO_SLOW,
        RETRY_OVERTAKES_THE_ANSWER,
        GATEWAY_WAS_FROZEN
    }

    private enum Verdict {
        SENT,
        AGAIN,
        FAILED
    }

    private record Try(MovedRetries.Request request, Map<Integer, List<String>> layout, Verdict verdict) {}

    private final Map<Long, byte[]> marks = new HashMap<>();
    private final Map<String, String> log = new HashMap<>();
    private final int[] sequences = new int[PARTITIONS];
    private LateRequests lateRequests = new LateRequests();
    private final MovedKeys movedKeys = new MovedKeys(IDLE);
    private byte @Nullable [] keyOfRecords;
    private long nowMillis = 1;
    private long delayMillis;
    private boolean isClaimValid = true;
    private boolean isKnownToBeKafkajs;
    private MovedRetries connection = connect();
    private List<Integer> listed = IN_ORDER;
    private int turn;
    private int refusals;

    @ParameterizedTest
    @EnumSource
    void aRequestWhoseAnswerIsLostIsLoggedOnce(Loss loss) {
        assertThatRequestsAreLoggedOnceDespite(loss);
    }

    private void assertThatRequestsAreLoggedOnceDespite(Loss loss) {
        var sent = new ArrayList<String>();
        for (int count = 1; count <= 2 * PARTITIONS; count++) {
            List<String> values = IntStream.range(sent.size(), sent.size() + count)
                    .mapToObj(Integer::toString)
                    .toList();
            sent.addAll(values);

            isClaimValid = loss != Loss.GATEWAY_WAS_FROZEN;
            Try first = attempt(deal(values));
            isClaimValid = true;
            nowMillis += loss == Loss.ANSWER_IS_TOO_SLOW ? TIMEOUT_MILLIS : 0;
            if (loss == Loss.RETRY_OVERTAKES_THE_ANSWER) {
                attempt(deal(values)).request.onAnswered(true);
            }
            first.request.onAnswered(loss == Loss.ANSWER_IS_A_TIMEOUT);
            connection = loss == Loss.CONNECTION_BREAKS ? connect() : connection;

            assertThat(send(values)).isEqualTo(Verdict.SENT);
        }

        assertThat(log.values()).containsExactlyInAnyOrderElementsOf(sent);
        assertThat(refusals).isPositive();
    }

    @Test
    void alsoIfAnotherRequestComesBeforeTheRetry() {
        attempt(deal(List.of("a"))).request.onAnswered(true);

        send(List.of("b"));
        send(List.of("a"));

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void anAppThatSendsTheSameRecordAgainAndAgainIsNotHeldUpAndLeavesOneMark() {
        for (int n = 0; n < 20; n++) {
            send(List.of("ping"));
        }

        assertThat(log).hasSize(20);
        assertThat(refusals).isZero();
        assertThat(marks).hasSize(1);
    }

    @Test
    void norIsItIfItPauses() {
        pingSlowly();

        assertThat(log).hasSize(20);
        assertThat(refusals).isZero();
    }

    /** Other sends may have taken a whole round of turns in between, or the app may deal at random. */
    @Test
    void aRetryThatComesToTheSameOtherPartitionTwiceIsStillRefused() {
        attempt(Map.of(0, List.of("a")));
        connection = connect();

        assertThat(attempt(Map.of(1, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
        assertThat(attempt(Map.of(1, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    @Test
    void theTryAfterARefusalComesToThePartitionsOfTheFirst() {
        for (int count = 1; count <= 2 * PARTITIONS; count++) {
            List<String> values =
                    IntStream.range(0, count).mapToObj(n -> turn + "." + n).toList();
            Try first = attempt(deal(values));
            connection = connect();
            askForPartitions();

            // The dealer comes round by itself if each partition gets as many records.
            Try next = attempt(deal(values));
            if (count % PARTITIONS != 0) {
                assertThat(next.verdict).isEqualTo(Verdict.AGAIN);
                askForPartitions();
                next = attempt(deal(values));
            }

            assertThat(next.verdict).isEqualTo(Verdict.SENT);
            assertThat(next.layout).isEqualTo(first.layout);
        }
    }

    /** It reconnects without asking, and so deals in an order of which the new connection knows nothing. */
    @Test
    void aClientThatKeepsAnOlderOrderNeedsOneTryMore() {
        attempt(deal(List.of("a")));
        connection = connect();
        send(List.of("a"));
        attempt(deal(List.of("b")));
        connection = connect();
        refusals = 0;

        assertThat(send(List.of("b"))).isEqualTo(Verdict.SENT);
        assertThat(refusals).isEqualTo(2);
        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void twoRetriesThatTakeTurnsBothComeRound() {
        assertThat(acknowledgedOfTwoRetriesWithin(PARTITIONS + 1)).containsExactlyInAnyOrder("a", "b");
    }

    /** On its defaults kafkajs makes six tries, and a topic may have many more partitions. */
    @KnownBug("NEW-KAFKA-60")
    @Test
    void andTheyDoSoInFewerTriesThanATurnTakes() {
        assertThat(acknowledgedOfTwoRetriesWithin(2)).containsExactlyInAnyOrder("a", "b");
    }

    private List<String> acknowledgedOfTwoRetriesWithin(int tries) {
        attempt(deal(List.of("a")));
        attempt(deal(List.of("b")));
        connection = connect();
        var acknowledged = new ArrayList<String>();
        for (int n = 0; n < tries; n++) {
            for (String value : List.of("a", "b")) {
                if (!acknowledged.contains(value) && tryOnce(List.of(value)) == Verdict.SENT) {
                    acknowledged.add(value);
                }
            }
        }
        return acknowledged;
    }

    @Test
    void theOrderOfATopicIsLeftAloneForAClientThatUsesKeysInIt() {
        attempt(deal(List.of("a")));
        connection = connect();
        takesAKeyIn(3);

        assertThat(tryOnce(List.of("a"))).isEqualTo(Verdict.AGAIN);
        assertThat(listed).isSorted();
    }

    /** The app's own partitioner takes the fourth entry of the list for this key. */
    @Test
    void aHeartbeatMovesNoKey() {
        ping(3, 2_000);
        askForPartitions();

        assertThat(listed).isSorted();
        assertThat(takesAKeyIn(listed.get(3))).isTrue();
    }

    /** Two equal sends have been placed by the turned list before either is answered. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesAListThatWasTurnedForARetry(boolean connectsAnew) {
        attempt(deal(List.of("a")));
        connection = connect();
        send(List.of("a"));
        assertThat(listed.get(3)).isNotEqualTo(3);
        connection = connectsAnew ? connect() : connection;

        assertThat(takesAKeyIn(listed.get(3))).isFalse();
        assertThat(takesAKeyIn(listed.get(3))).isFalse();
        askForPartitions();

        assertThat(listed).isSorted();
        assertThat(takesAKeyIn(3)).isTrue();
        assertThat(takesAKeyIn(3)).isTrue();
    }

    private boolean takesAKeyIn(int partition) {
        MovedRetries.Request keyed = connection.begin(TIMEOUT_MILLIS);
        var content = new Content(new byte[1], new byte[1], List.of(), nowMillis);
        CompletableFuture<Topic> taken = keyed.add(
                new TopicPartition(TOPIC.name(), partition),
                partition,
                new IncomingBatch(1, (short) 0, sequences[partition], List.of(content), 1),
                CompletableFuture.completedFuture(TOPIC));
        connection.end(keyed);
        return !taken.isCompletedExceptionally();
    }

    /** The gateway sees what it sees of a record that the app sends twice. The next record in that partition has the first try's number. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetryThatMovesAfterAnUnnoticedLossIsLoggedAgainAndNoLaterRecordIsLost(boolean hasKeys) {
        keyOfRecords = hasKeys ? new byte[1] : null;
        attempt(deal(List.of("a"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS;

        assertThat(List.of("b", "a", "c", "d", "e", "f")).allMatch(value -> tryOnce(List.of(value)) == Verdict.SENT);

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b", "a", "c", "d", "e", "f");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatStaysInItsPartitionIsLoggedOnce(boolean hasKeys) {
        keyOfRecords = hasKeys ? new byte[1] : null;
        var layout = deal(List.of("a"));
        attempt(layout).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS;

        send(List.of("b"));
        acknowledge(layout);

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    /** NEW-KAFKA-30 and, with keys, NEW-KAFKA-91. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRetryThatKafkajsMovesAfterGivingUpUnnoticedIsLoggedOnceInEachOfItsPartitions(boolean hasKeys) {
        keyOfRecords = hasKeys ? new byte[1] : null;
        attempt(deal(List.of("a"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS;

        assertThat(send(List.of("a"))).isEqualTo(Verdict.SENT);

        assertThat(log).isEqualTo(Map.of("0/0", "a", "1/0", "a"));
        assertThat(refusals).isZero();
    }

    /** If they were, the retry would come back under the next number. */
    @Test
    void soItsNumbersAreNotGivenToAnotherSendBeforeItHasComeElsewhere() {
        attempt(Map.of(0, List.of("a"))).request.onAnswered(false);

        attempt(Map.of(0, List.of("b")));

        assertThat(log.values()).containsExactly("a conflict");
    }

    @Test
    void andThatSendShowsThatTheAnswerWasLost() {
        attempt(Map.of(0, List.of("a"))).request.onAnswered(false);
        attempt(Map.of(0, List.of("b"))).request.onFailed();

        assertThat(attempt(Map.of(2, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    /** As aiokafka does. It has connected anew, and sends its last value to a further partition. */
    @Test
    void aClientThatSendsARefusedBatchAgainUnchangedIsTakenAtItsWord() {
        acknowledge(Map.of(0, List.of("flush")));
        connection = connect();
        assertThat(attempt(Map.of(1, List.of("flush"))).verdict).isEqualTo(Verdict.AGAIN);

        nowMillis += 100;
        delayMillis = 100;

        assertThat(attempt(Map.of(1, List.of("flush"))).verdict).isEqualTo(Verdict.SENT);
    }

    @Test
    void oneThatHasAskedForThePartitionsMeanwhileIsNot() {
        attempt(Map.of(0, List.of("a")));
        connection = connect();
        attempt(Map.of(1, List.of("a")));

        askForPartitions();
        nowMillis += 100;
        delayMillis = 100;

        assertThat(attempt(Map.of(1, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    @Test
    void anAppMaySendEqualRecordsWhoseOwnTimestampsAreFarApart() {
        takesAKeyIn(3);
        delayMillis = TIMEOUT_MILLIS;
        acknowledge(Map.of(0, List.of("reading")));
        delayMillis = 0;

        assertThat(attempt(Map.of(1, List.of("reading"))).verdict).isEqualTo(Verdict.SENT);
    }

    @Test
    void aRetryThatDoesNotComeRoundWhileItWouldBeRecognisedFails() {
        attempt(deal(List.of("a")));
        assertThat(attempt(deal(List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
        nowMillis += IDLE.toMillis();

        assertThat(send(List.of("a"))).isEqualTo(Verdict.FAILED);
        connection = connect();
        assertThat(send(List.of("a"))).as("if that answer is lost too").isEqualTo(Verdict.FAILED);
        assertThat(log).hasSize(1);
    }

    @Test
    void aClientThatNumbersOnWithoutWaitingForAnswersNeedsNoMarks() {
        for (int n = 0; n < 20; n++, sequences[0]++) {
            attempt(Map.of(0, List.of("record " + n)));
        }

        assertThat(log).hasSize(20);
        assertThat(marks).isEmpty();
    }

    @Test
    void aClientThatPausesLeavesOneMark() {
        sendSlowly(4 * PARTITIONS);

        assertThat(log).hasSize(4 * PARTITIONS);
        assertThat(marks).hasSize(1);
    }

    @Test
    void anAppMaySendTheSameRecordToAnotherPartitionOfItsChoiceAfterAPause() {
        acknowledge(Map.of(0, List.of("gate open")));
        nowMillis += 10L * TIMEOUT_MILLIS;

        assertThat(attempt(Map.of(1, List.of("gate open"))).verdict).isEqualTo(Verdict.SENT);
    }

    @Test
    void orAfterASlowAnswer() {
        Try first = attempt(Map.of(0, List.of("gate open")));
        nowMillis += 5_000;
        first.request.onAnswered(false);

        assertThat(attempt(Map.of(1, List.of("gate open"))).verdict).isEqualTo(Verdict.SENT);
    }

    @Test
    void numbersThatAnotherRequestHasTakenOverProveNoAnswer() {
        attempt(Map.of(0, List.of("a"))).request.onAnswered(true);
        acknowledge(Map.of(1, List.of("b")));
        acknowledge(Map.of(0, List.of("c")));
        acknowledge(Map.of(0, List.of("d")));

        assertThat(attempt(Map.of(2, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    @Test
    void theAnswerToAnEarlierRequestWithTheSameRecordsProvesNothingOfALaterOne() {
        acknowledge(Map.of(0, List.of("a")));
        nowMillis += IDLE.toMillis();
        marks.clear();
        attempt(Map.of(1, List.of("a"))).request.onAnswered(true);
        acknowledge(Map.of(0, List.of("b")));

        assertThat(attempt(Map.of(2, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    /** The second differs in the app's own timestamp, so it is in conflict with the first. */
    @Test
    void norDoesTheFailureOfAnotherSendWithTheSameRecords() {
        assertThatAnotherSendsFailureLetsNoRetryMove();
    }

    private void assertThatAnotherSendsFailureLetsNoRetryMove() {
        attempt(Map.of(0, List.of("a")));
        connection = connect();
        attempt(Map.of(0, List.of("a"))).request.onFailed();
        acknowledge(Map.of(1, List.of("b")));

        assertThat(attempt(Map.of(2, List.of("a"))).verdict).isEqualTo(Verdict.AGAIN);
    }

    @Test
    void aSendThatFailsWithAMarkOfItsOwnLeavesNone() {
        attempt(Map.of(0, List.of("a"))).request.onFailed();

        assertThat(attempt(Map.of(1, List.of("a"))).verdict).isEqualTo(Verdict.SENT);
    }

    /** The client has given up two tries on the connection that it has left. */
    @Test
    void triesThatArriveAfterTheirRetryAreNotLogged() {
        send(List.of("first"));
        MovedRetries left = connection;
        var tries = List.of(deal(List.of("a")), deal(List.of("a")));
        connection = connect();
        send(List.of("a"));
        send(List.of("b"));

        connection = left;
        tries.forEach(this::attempt);

        assertThat(log.values()).containsExactlyInAnyOrder("first", "a", "b");
    }

    @Test
    void norIsOneWhoseConnectionOpensThatLate() {
        var first = deal(List.of("a"));
        nowMillis += 300;
        send(List.of("a"));
        send(List.of("b"));

        connection = connect();
        delayMillis = 300;
        attempt(first);

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    /** Its timestamps are the app's own, so it looks like a record that the app sends again on a new connection. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norIsOneWhoseTimestampsDoNotShowThat(boolean moves) {
        delayMillis = IDLE.toMillis();
        var first = deal(List.of("a"));
        acknowledge(moves ? deal(List.of("a")) : first);
        send(List.of("b"));

        connection = connect();
        sequences[0] = 0;
        attempt(first);

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void lateTriesWithTheAppsOwnTimestampsAreNotLoggedBesideTheirMovedRetry() {
        assertThatLateTriesAreNotLogged(List.of(deal(List.of("a")), deal(List.of("a"))));
    }

    @Test
    void norAreTwoThatWentToTheSamePartition() {
        isKnownToBeKafkajs = true;
        var layout = deal(List.of("a"));

        assertThatLateTriesAreNotLogged(List.of(layout, layout));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norAreThoseThatReachTheNextGateway(boolean followTheirProducer) {
        var late = loseATryOfKafkajs();
        lateRequests = new LateRequests();
        if (followTheirProducer) {
            connection = connect();
            askForPartitions();
        }
        send(List.of("b"));

        assertThatItIsNotLoggedOnANewConnection(late);
    }

    @Test
    void orOneThatHasForgottenTheRetry() {
        var late = loseATryOfKafkajs();
        IntStream.range(0, Marks.MAX_MARKS).forEach(n -> send(List.of("record " + n)));

        assertThatItIsNotLoggedOnANewConnection(late);
    }

    @Test
    void onlySuchAGatewayCostsAClientThatConnectsAnewWithoutAskingATry() {
        loseATryOfKafkajs();
        connection = connect();
        send(List.of("b"));
        assertThat(refusals).isZero();

        lateRequests = new LateRequests();
        connection = connect();

        assertThat(List.of("c", "d")).allMatch(value -> send(List.of(value)) == Verdict.SENT);
        assertThat(refusals).isOne();
    }

    private Map<Integer, List<String>> loseATryOfKafkajs() {
        isKnownToBeKafkajs = true;
        delayMillis = IDLE.toMillis();
        connection = connect();
        askForPartitions();
        var late = deal(List.of("a"));
        send(List.of("a"));
        send(List.of("further"));
        return late;
    }

    private void assertThatItIsNotLoggedOnANewConnection(Map<Integer, List<String>> late) {
        connection = connect();
        for (int tries = 0; tries < 2; tries++, nowMillis += 2_000) {
            attempt(late);
        }

        assertThat(log.values()).filteredOn("a"::equals).hasSize(1);
    }

    /** NEW-KAFKA-92. The gateway sees what it sees of a live client that repeats a record, whose send must succeed. */
    @Test
    void aLateTryOfKafkajsIsLoggedBesideItsRetryOnlyBehindALateQuestionForThePartitions() {
        isKnownToBeKafkajs = true;
        delayMillis = IDLE.toMillis();
        var layout = deal(List.of("a"));
        send(List.of("a"));
        send(List.of("b"));

        connection = connect();
        assertThat(attempt(layout).verdict).isEqualTo(Verdict.AGAIN);
        assertThat(log).isEqualTo(Map.of("1/0", "a", "2/0", "b"));
        askForPartitions();
        assertThat(attempt(layout).verdict).isEqualTo(Verdict.SENT);

        assertThat(log).isEqualTo(Map.of("0/0", "a", "1/0", "a", "2/0", "b"));
    }

    private void assertThatLateTriesAreNotLogged(List<Map<Integer, List<String>>> tries) {
        delayMillis = IDLE.toMillis();
        send(List.of("a"));
        send(List.of("b"));

        connection = connect();
        for (var layout : tries) {
            attempt(layout);
            nowMillis += 2_000;
        }

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aLateTryDoesNotRemoveTheMarkOfItsRetry() {
        send(List.of("ping"));
        MovedRetries left = connection;
        var late = deal(List.of("ping"));
        connection = connect();
        attempt(Map.of(0, List.of("ping")));

        connection = left;
        attempt(late);
        connection = connect();
        send(List.of("ping"));

        assertThat(log).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientThatGoesBackToAnOlderConnectionIsRefusedOnce(boolean asksForPartitionsThere) {
        MovedRetries older = connection;
        connection = connect();
        send(List.of("a"));

        connection = older;
        assertThat(attempt(deal(List.of("b"))).verdict).isEqualTo(Verdict.AGAIN);
        if (asksForPartitionsThere) {
            askForPartitions();
        } else {
            nowMillis += 1_001;
        }

        assertThat(List.of("b", "c")).allMatch(value -> tryOnce(List.of(value)) == Verdict.SENT);
    }

    @Test
    void aClientThatConnectsAnewForEachSendIsNotRefused() {
        for (int n = 0; n < 10; n++, nowMillis++) {
            connection = connect();
            send(List.of("record " + n));
        }

        assertThat(refusals).isZero();
    }

    /** The app's own partitioner deals them out like any other. */
    @ParameterizedTest
    @EnumSource(names = {"CONNECTION_BREAKS", "ANSWER_IS_A_TIMEOUT", "RETRY_OVERTAKES_THE_ANSWER"})
    void recordsWithAKeyWhoseAnswerIsLostAreLoggedOnce(Loss loss) {
        keyOfRecords = new byte[1];

        assertThatRequestsAreLoggedOnceDespite(loss);
    }

    @Test
    void alsoIfAnEqualRecordWithThatKeyFailsInTheirPlace() {
        keyOfRecords = new byte[1];

        assertThatAnotherSendsFailureLetsNoRetryMove();
    }

    @Test
    void withNoFaultARecordWithAKeyMayBeSentAgainToAnyPartitionAtAnyTime() {
        keyOfRecords = new byte[1];

        pingSlowly();

        assertThat(log).hasSize(20);
        assertThat(refusals).isZero();
        assertThat(marks).hasSize(1);
    }

    @Test
    void onANewConnectionItIsTakenInThePartitionsThatTheAppNamesAtTheFourthTry() {
        keyOfRecords = new byte[1];
        acknowledge(Map.of(0, List.of("a")));
        connection = connect();

        for (int tries = 0; tries < 3; tries++) {
            attempt(Map.of(1, List.of("a")));
            attempt(Map.of(2, List.of("a")));
        }
        acknowledge(Map.of(1, List.of("a")));
        acknowledge(Map.of(2, List.of("a")));

        assertThat(log).containsOnlyKeys("0/0", "1/0", "2/0");
    }

    /** The gateway sees the same if the connection has broken in place of the answer. */
    @KnownBug("NEW-KAFKA-93")
    @Test
    void andWithinSixTriesIfTheAppDealsAtRandom() {
        keyOfRecords = new byte[1];
        acknowledge(Map.of(0, List.of("a"), 1, List.of("b")));
        connection = connect();

        assertThat(IntStream.range(0, 6)
                        .mapToObj(n -> attempt(Map.of(n % 2, List.of("a"), 2 + n % 3, List.of("b"))).verdict))
                .contains(Verdict.SENT);
    }

    @Test
    void aRecordWithAKeyThatWasNotSentMayGoAnywhere() {
        keyOfRecords = new byte[1];
        MovedRetries.Request refused = connection.begin(TIMEOUT_MILLIS);
        var content = new Content(keyOfRecords, "a".getBytes(StandardCharsets.UTF_8), List.of(), nowMillis);
        var _ = refused.add(
                new TopicPartition(TOPIC.name(), 0),
                0,
                new IncomingBatch(1, (short) 0, 0, List.of(content), 1),
                CompletableFuture.failedFuture(new IllegalStateException("There is no room for it.")));
        connection.end(refused);
        refused.onAnswered(true);

        assertThat(attempt(Map.of(1, List.of("a"))).verdict).isEqualTo(Verdict.SENT);
    }

    private void acknowledge(Map<Integer, List<String>> layout) {
        attempt(layout).request.onAnswered(false);
        layout.forEach((partition, own) -> sequences[partition] += own.size());
    }

    private void sendSlowly(int count) {
        for (int n = 0; n < count; n++, nowMillis += TIMEOUT_MILLIS) {
            send(List.of("record " + n));
        }
    }

    private void pingSlowly() {
        ping(20, TIMEOUT_MILLIS);
    }

    private void ping(int count, long pauseMillis) {
        for (int n = 0; n < count; n++, nowMillis += pauseMillis) {
            send(List.of("ping"));
        }
    }

    UnnamedLibrary library() {
        return isKnownToBeKafkajs ? UnnamedLibrary.KAFKAJS : UnnamedLibrary.UNKNOWN;
    }

    private MovedRetries connect() {
        var opened = new MovedRetries(this, lateRequests, movedKeys, Runnable::run, IDLE, () -> nowMillis);
        opened.onRequestOf(library());
        return opened;
    }

    private Map<Integer, List<String>> deal(List<String> values) {
        var layout = new TreeMap<Integer, List<String>>();
        values.forEach(value -> layout.computeIfAbsent(listed.get(turn++ % PARTITIONS), _ -> new ArrayList<>())
                .add(value));
        return layout;
    }

    private Verdict send(List<String> values) {
        for (int tries = 0; tries < PARTITIONS; tries++) {
            Verdict verdict = tryOnce(values);
            if (verdict != Verdict.AGAIN) {
                return verdict;
            }
        }
        return Verdict.AGAIN;
    }

    private Verdict tryOnce(List<String> values) {
        Try next = attempt(deal(values));
        next.request.onAnswered(next.verdict == Verdict.AGAIN);
        if (next.verdict == Verdict.SENT) {
            next.layout.forEach((partition, own) -> sequences[partition] += own.size());
        }
        if (next.verdict == Verdict.AGAIN) {
            refusals++;
            askForPartitions();
        }
        return next.verdict;
    }

    private void askForPartitions() {
        listed = connection.partitionOrder().tell(TOPIC.name(), IN_ORDER);
    }

    private Try attempt(Map<Integer, List<String>> layout) {
        MovedRetries.Request request = connection.begin(TIMEOUT_MILLIS);
        var parts = new ArrayList<CompletableFuture<?>>();
        layout.forEach((partition, values) -> {
            List<Content> contents = values.stream()
                    .map(value -> new Content(
                            keyOfRecords, value.getBytes(StandardCharsets.UTF_8), List.of(), nowMillis - delayMillis))
                    .toList();
            parts.add(request.add(
                            new TopicPartition(TOPIC.name(), partition),
                            partition,
                            new IncomingBatch(1, (short) 0, sequences[partition], contents, 1),
                            CompletableFuture.completedFuture(TOPIC))
                    .thenRun(() -> append(partition, values)));
        });
        connection.end(request);
        CompletableFuture<?> first = parts.getFirst();
        assertThat(first).isDone();
        if (!first.isCompletedExceptionally()) {
            return new Try(request, layout, Verdict.SENT);
        }
        return new Try(
                request, layout, first.exceptionNow() instanceof RetriableException ? Verdict.AGAIN : Verdict.FAILED);
    }

    private void append(int partition, List<String> values) {
        for (int index = 0; index < values.size(); index++) {
            log.merge(
                    partition + "/" + (sequences[partition] + index),
                    values.get(index),
                    (old, again) -> old.equals(again) ? old : "a conflict");
        }
    }

    @Override
    public CompletableFuture<Void> whenInherited() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> whenInheritedIfAny() {
        return whenInherited();
    }

    @Override
    public void abandonNumbers(TopicPartition partition, AbandonedNumbers.NumberedBatch next) {
        String number = partition.partition() + "/" + next.firstSequence();
        log.put(number + " in an earlier run", Objects.requireNonNull(log.remove(number)));
    }

    @Override
    public boolean isClaimValid() {
        return isClaimValid;
    }

    @Override
    public byte @Nullable [] mark(long key) {
        return marks.get(key);
    }

    @Override
    public CompletableFuture<Void> setMark(long key, byte[] value) {
        marks.put(key, value);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> setMarkIfPossible(long key, byte[] value) {
        return setMark(key, value);
    }

    @Override
    public void removeMark(long key) {
        marks.remove(key);
    }
}
