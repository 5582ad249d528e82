package org.tallystick.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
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
            1,
            PARTITIONS,
            List.of(0),
            1,
            Retention.DEFAULT,
            false,
            false,
            "customs",
            new Access(AppSet.NOBODY, AppSet.NOBODY),
            false);

    enum Loss {
        CONNECTION_BREAKS,
        ANSWER_IS_A_TIMEOUT,
        ANSWER_IS_TOO_SLOW,
        ANSWER_IS_HELD_UP_ON_ITS_WAY,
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
    private final LateRequests lateRequests = new LateRequests();
    private final MovedKeys movedKeys = new MovedKeys(IDLE);
    private byte @Nullable [] keyOfRecords;
    private long nowMillis = 1;
    private long delayMillis;
    private boolean isClaimValid = true;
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
            nowMillis += loss == Loss.ANSWER_IS_TOO_SLOW ? 5_000 : 0;
            if (loss == Loss.RETRY_OVERTAKES_THE_ANSWER) {
                attempt(deal(values)).request.onAnswered(true);
            }
            first.request.onAnswered(loss == Loss.ANSWER_IS_A_TIMEOUT);
            nowMillis += loss == Loss.ANSWER_IS_HELD_UP_ON_ITS_WAY ? TIMEOUT_MILLIS : 0;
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
    void ifItPausesEachRepeatIsHeldUpOnce() {
        pingSlowly();

        assertThat(log).hasSize(20);
        assertThat(refusals).isEqualTo(20 - 1);
    }

    @Test
    void itsOtherRecordsAreStillSuspectAfterSuchAPause() {
        pingSlowly();
        attempt(deal(List.of("a"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS;

        send(List.of("a"));

        assertThat(log.values()).containsOnlyOnce("a");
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
    @KnownBug("NEW-KAFKA-73")
    @Test
    void norDoesAnEarlierTurnMoveItsFirstKey() {
        ping(3, 2_000);

        if (!takesAKeyIn(listed.get(3))) {
            askForPartitions();
        }

        assertThat(listed.get(3)).isEqualTo(3);
    }

    private boolean takesAKeyIn(int partition) {
        MovedRetries.Request keyed = connection.begin(TIMEOUT_MILLIS);
        var content = new Content(new byte[1], new byte[1], List.of(), nowMillis);
        CompletableFuture<Topic> taken = keyed.add(
                new TopicPartition(TOPIC.name(), partition),
                new IncomingBatch(1, (short) 0, sequences[partition], List.of(content), 1),
                CompletableFuture.completedFuture(TOPIC));
        connection.end(keyed);
        return !taken.isCompletedExceptionally();
    }

    @Test
    void aClientThatGivesUpEarlyOnAnAnswerThatIsHeldUpIsLoggedOnce() {
        attempt(deal(List.of("a"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS / 10;

        send(List.of("a"));

        assertThat(log.values()).containsExactly("a");
    }

    /** The other send's numbers say nothing of the first, whose retry then looks like a record that the app sends again. */
    @KnownBug("NEW-KAFKA-30")
    @Test
    void soIsOneThatSendsSomethingElseBeforeItsRetry() {
        attempt(deal(List.of("a"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS / 10;

        send(List.of("b"));
        send(List.of("a"));

        assertThat(log.values()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aRequestThatArrivesJustAsItsClientGivesUpIsLoggedOnce() {
        assertThatALateRequestIsLoggedOnce();
    }

    private void assertThatALateRequestIsLoggedOnce() {
        delayMillis = TIMEOUT_MILLIS;
        attempt(deal(List.of("a"))).request.onAnswered(false);
        delayMillis = 0;
        nowMillis += 300;

        send(List.of("a"));

        assertThat(log.values()).containsExactly("a");
    }

    /** The list of partitions cannot be turned for it, so only the timestamps keep the retry out. */
    @Test
    void alsoIfThatClientUsesKeys() {
        takesAKeyIn(3);

        assertThatALateRequestIsLoggedOnce();
    }

    /** The gateway sees what it sees of a request that arrives just as its client gives up. */
    @KnownBug("NEW-KAFKA-72")
    @Test
    void suchAClientMaySendEqualRecordsWhoseOwnTimestampsAreFarApart() {
        takesAKeyIn(3);
        delayMillis = TIMEOUT_MILLIS;
        acknowledge(Map.of(0, List.of("reading")));
        delayMillis = 0;

        assertThat(IntStream.range(0, 6).mapToObj(_ -> attempt(Map.of(1, List.of("reading"))).verdict))
                .contains(Verdict.SENT);
    }

    @Test
    void aQuickHeartbeatWhoseAnswerIsHeldUpWhileAnotherSendWaitsIsLoggedOnce() {
        ping(3, 2_000);
        send(List.of("a"));
        attempt(deal(List.of("ping"))).request.onAnswered(false);
        nowMillis += TIMEOUT_MILLIS;

        send(List.of("b"));
        send(List.of("ping"));

        assertThat(log.values()).containsExactlyInAnyOrder("ping", "ping", "ping", "a", "ping", "b");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void soIsARecordThatTheAppHasBeenRepeating(int answersHeldUp) {
        pingSlowly();
        for (int n = 0; n < answersHeldUp; n++, nowMillis += TIMEOUT_MILLIS) {
            // In the place of the last one, so that this try is taken.
            Try next = attempt(n == 0 ? Map.of(0, List.of("ping")) : deal(List.of("ping")));
            next.request.onAnswered(next.verdict == Verdict.AGAIN);
        }

        assertThat(send(List.of("ping"))).isEqualTo(Verdict.SENT);
        assertThat(log).hasSize(20 + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAppThatRepeatsARecordInPartitionsOfItsOwnChoiceIsAskedOnlyOnce(boolean isDrawn) {
        acknowledge(Map.of(0, List.of("ping")));
        nowMillis += TIMEOUT_MILLIS * 9 / 10 - 1;
        assertThat(attempt(Map.of(1, List.of("ping"))).verdict).isEqualTo(Verdict.AGAIN);
        nowMillis += 300;
        if (isDrawn) {
            askForPartitions();
        }

        assertThat(attempt(Map.of(isDrawn ? 3 : 1, List.of("ping"))).verdict).isEqualTo(Verdict.SENT);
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
    void aClientThatPausesLeavesNoMoreMarksThanThereArePartitions() {
        sendSlowly(4 * PARTITIONS);

        assertThat(log).hasSize(4 * PARTITIONS);
        assertThat(marks).hasSize(PARTITIONS);
    }

    @KnownBug("NEW-KAFKA-48")
    @Test
    void anAppMaySendTheSameRecordToAnotherPartitionOfItsChoiceAfterAPause() {
        acknowledge(Map.of(0, List.of("gate open")));
        nowMillis += 10L * TIMEOUT_MILLIS;

        assertThat(IntStream.range(0, 6).mapToObj(_ -> attempt(Map.of(1, List.of("gate open"))).verdict))
                .contains(Verdict.SENT);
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
    @KnownBug("NEW-KAFKA-92")
    @Test
    void evenIfItsTimestampsDoNotShowThat() {
        delayMillis = IDLE.toMillis();
        var first = deal(List.of("a"));
        send(List.of("a"));
        send(List.of("b"));

        connection = connect();
        attempt(first);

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

    /** The gateway sees what it sees of an app that names its partitions, and sends the record to another after a pause. */
    @KnownBug("NEW-KAFKA-91")
    @Test
    void alsoIfTheirAnswerIsHeldUpOnItsWay() {
        keyOfRecords = new byte[1];

        assertThatRequestsAreLoggedOnceDespite(Loss.ANSWER_IS_HELD_UP_ON_ITS_WAY);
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
        assertThat(marks).isEmpty();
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

    private MovedRetries connect() {
        return new MovedRetries(this, lateRequests, movedKeys, Runnable::run, IDLE, () -> nowMillis);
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
    public void removeMark(long key) {
        marks.remove(key);
    }
}
