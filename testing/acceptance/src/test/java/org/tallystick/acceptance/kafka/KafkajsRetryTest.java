package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.client.Register;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** kafkajs stamps a record that has no timestamp anew at each try. Kafka knows a retry by its numbers alone. */
@SuppressWarnings("NullAway.Init")
class KafkajsRetryTest {
    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    @Test
    void anIdempotentProducerOnItsDefaultsOutlivesALostAcknowledgement() throws IOException {

        String topic = gatewayRig.topic(1);
        int port = GatewayRig.freePort();
        Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
        try (var relay = new LossyRelay(port);
                var _ = gatewayRig
                        .startGateway(port, app, "--advertise", LossyRelay.HOST)
                        .awaitOutput("ready:");
                var kafkajs = gatewayRig.kafkajs("idempotent-outcomes.js", relay.address(), topic)) {
            kafkajs.type("first\n").awaitOutput("first: ");

            relay.loseNextAcknowledgement();
            kafkajs.type("second\nthird\nfourth\n");

            assertThat(kafkajs.finish().succeeded().lines())
                    .as(
                            "the log holds %s",
                            gatewayRig.log(topic).stream().map(Message::text).toList())
                    .containsExactly("first: 0", "second: 1", "third: 2", "fourth: 3");
        }
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("first", "second", "third", "fourth");
    }

    /** At each try kafkajs gives a record without a key to the next partition. */
    @Test
    void itDoesInATopicOfSeveralPartitionsToo() throws IOException {
        assertThatALostAcknowledgementIsOutlived(gatewayRig.topic(3));
    }

    /** On its defaults it makes six tries. */
    @Test
    void andInOneOfMorePartitionsThanItMakesTries() throws IOException {
        assertThatALostAcknowledgementIsOutlived(gatewayRig.topic(12));
    }

    private static void assertThatALostAcknowledgementIsOutlived(String topic) throws IOException {
        int port = GatewayRig.freePort();
        Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
        try (var relay = new LossyRelay(port);
                var _ = gatewayRig
                        .startGateway(port, app, "--advertise", LossyRelay.HOST)
                        .awaitOutput("ready:");
                var kafkajs = gatewayRig.kafkajs("idempotent-outcomes.js", relay.address(), topic)) {
            kafkajs.type("first\n").awaitOutput("first: ");

            relay.loseNextAcknowledgement();
            kafkajs.type("second\nthird\nfourth\nfifth\n");

            List<String> outcomes = kafkajs.finish().succeeded().lines();
            assertThat(gatewayRig.log(topic))
                    .map(message -> message.text() + ": " + message.offset())
                    .hasSize(5)
                    .containsExactlyInAnyOrderElementsOf(outcomes);
        }
    }

    @Test
    void theNextGatewayTakesARetryOnlyWhereItsFirstTryWent() throws IOException {
        String topic = gatewayRig.topic(3);
        assertThat(produceTo(topic, 2, "a")).isEqualTo("0");
        assertThat(produceTo(topic, 0, "b")).isEqualTo("0");

        gatewayRig.killAndRestartGateway();

        assertThat(produceTo(topic, 1, "b")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(produceTo(topic, 0, "b")).isEqualTo("0");
        assertThat(produceTo(topic, 1, "c")).isEqualTo("0");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aSendWithoutKeysThatIsLentUsedNumbersMayTryAgainInAnotherPartition() throws IOException {
        String topic = gatewayRig.topic(3);
        assertThat(produceTo(topic, 0, "unanswered")).isEqualTo("0");

        assertThat(produceTo(topic, 0, "next")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(produceTo(topic, 1, "next")).isEqualTo("0");

        assertThat(produceTo(topic, 2, "unanswered")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("unanswered", "next");
    }

    /** The two events differ only in the app's own timestamps, so they share a mark. */
    @Test
    void anEqualRecordThatFailsInItsPlaceDoesNotLetARetryMove() throws IOException {
        String topic = gatewayRig.topic(3);
        assertThat(produceStamped(topic, 0, 1_000, "open")).isEqualTo("0");

        try (var client = new RawKafkaClient(gatewayRig.port)) {
            client.sendBatch(topic, 0, firstBatchOf(topic, 2_000, "open"));
            assertThat(client.receiveOutcome()).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
            client.sendBatch(topic, 1, firstBatchOf(topic, 1_000, "open"));
            assertThat(client.receiveOutcome()).isEqualTo("NOT_ENOUGH_REPLICAS");
            client.sendBatch(topic, 0, firstBatchOf(topic, 1_000, "open"));
            assertThat(client.receiveOutcome()).isEqualTo("0");
        }
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("open");
    }

    @Test
    void aFirstTryThatArrivesAfterItsRetryIsNotLogged() throws IOException {
        String topic = gatewayRig.topic(3);
        try (var left = new RawKafkaClient(gatewayRig.port);
                var next = new RawKafkaClient(gatewayRig.port)) {
            assertThat(left.produce(topic, batchOf(topic, 0, "first"))).isEqualTo("0");
            next.sendBatch(topic, 1, batchOf(topic, 0, "pay"));
            assertThat(next.receiveOutcome()).isEqualTo("0");
            next.sendBatch(topic, 1, batchOf(topic, 1, "next"));
            assertThat(next.receiveOutcome()).isEqualTo("1");

            assertThat(left.produce(topic, batchOf(topic, 1, "pay"))).isEqualTo("NOT_ENOUGH_REPLICAS");
        }
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactlyInAnyOrder("first", "pay", "next");
    }

    private static MemoryRecords firstBatchOf(String topic, long timestamp, String value) {
        var record = new SimpleRecord(timestamp, value.getBytes(StandardCharsets.UTF_8));
        return MemoryRecords.withIdempotentRecords(Compression.NONE, producerOf(topic), (short) 0, 0, record);
    }

    /**
     * As many as 900 producers leave that pause between sends to 12 partitions. Here a timeout of 1 ms stands in for the pauses, and
     * a number that is out of order keeps the records from being logged, which takes far less time.
     */
    @Test
    void anAppHasRoomForManyAnswersThatMayBeLostAndTheNextGatewayKnowsThemAll() throws IOException {
        String topic = gatewayRig.topic(3);
        int requests = 10_800;
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            assertThat(client.produce(topic, batchOf(topic, 0, "first"))).isEqualTo("0");
            for (int sent = 0; sent < requests; ) {
                for (int n = 0; n < 200; n++, sent++) {
                    var request = RawKafkaClient.batchOf(topic, batchOf(topic, 5, "record " + sent));
                    client.send(RawKafkaClient.encode(request.setTimeoutMs(1), (short) 9));
                }
                for (int n = 0; n < 200; n++) {
                    client.receive();
                }
            }
            assertThat(client.produce(topic, batchOf(topic, 1, "second"))).isEqualTo("1");
        }
        assertThat(produceTo(topic, 1, "last")).isEqualTo("0");

        gatewayRig.killAndRestartGateway();

        assertThat(List.of("record 0", "record " + (requests - 1), "last"))
                .allSatisfy(value -> assertThat(produceTo(topic, 2, value)).isEqualTo("NOT_ENOUGH_REPLICAS"));
        assertThat(produceTo(topic, 2, "new")).isEqualTo("0");
    }

    private static MemoryRecords batchOf(String topic, int sequence, String value) {
        return RawKafkaClient.records(Compression.NONE, producerOf(topic), 0, sequence, value);
    }

    /** A month of writes for each request would fill the member's share of the disks. */
    @Test
    void whereRecordsWentIsNotKeptForLong() throws IOException {
        String topic = gatewayRig.topic(3);
        String member = gatewayRig.exchange.roster().memberName(0);
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            long before = endsOf(Register.topicOf(member));
            for (int sequence = 0; sequence < 100; sequence++) {
                var records =
                        RawKafkaClient.records(Compression.NONE, producerOf(topic), 0, sequence, "record " + sequence);
                assertThat(client.produce(topic, records)).isEqualTo(Integer.toString(sequence));
            }

            assertThat(endsOf(Register.topicOf(member)) - before).isLessThan(100);
        }
        assertThat(gatewayRig
                        .client
                        .topic(Register.briefTopicOf(member))
                        .join()
                        .retention()
                        .millis())
                .isEqualTo(Duration.ofMinutes(30).toMillis());
    }

    private static long endsOf(String topic) {
        return IntStream.range(0, gatewayRig.client.topic(topic).join().partitionCount())
                .mapToLong(index -> gatewayRig
                        .client
                        .span(new TopicPartition(topic, index))
                        .join()
                        .end()
                        .nextOffset())
                .sum();
    }

    private static String produceTo(String topic, int partition, String value) throws IOException {
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            client.sendBatch(
                    topic, partition, RawKafkaClient.records(Compression.NONE, producerOf(topic), 0, 0, value));
            return client.receiveOutcome();
        }
    }

    @Test
    void aRetryWithOtherTimestampsIsRecognisedByTheNextGatewayAndOneWithOtherValuesIsNot() throws IOException {
        String topic = gatewayRig.topic(1);
        assertThat(produce(topic, 0, 1_000, "a", "b", "c")).isEqualTo("0");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 0, 2_000, "a", "b", "c")).isEqualTo("0");
        assertThat(produce(topic, 0, 3_000, "a", "b", "other")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 3, 4_000, "d")).isEqualTo("3");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a", "b", "c", "d");
    }

    @Test
    void soIsOneOfAnAppThatMayNotReadTheTopic() throws IOException {
        String topic = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        assertThat(produce(topic, 0, 1_000, "a")).isEqualTo("0");
        assertThat(produce(topic, 0, 2_000, "a")).isEqualTo("0");
        assertThat(produce(topic, 1, 3_000, "b")).isEqualTo("1");
    }

    @Test
    void andTheNextGatewayRecognisesThatOneToo() throws IOException {
        String topic = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        produce(topic, 0, 1_000, "a");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 0, 2_000, "a")).isEqualTo("0");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 0, 3_000, "other")).isEqualTo("REQUEST_TIMED_OUT");
        assertThat(produce(topic, 0, 4_000, "a")).isEqualTo("0");
        assertThat(produce(topic, 1, 5_000, "b")).isEqualTo("1");
    }

    /** kafkajs gives the numbers of a failed try to the next send in its queue. */
    @Test
    void aRecordThatDiffersInTheAppsOwnTimestampIsNoRetry() throws IOException {
        String topic = gatewayRig.topic(1);
        assertThat(produceStamped(topic, 0, 1_000, "gate-in")).isEqualTo("0");

        assertThat(produceStamped(topic, 0, 2_000, "gate-in")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(topic, 0, 0, "gate-in")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produceStamped(topic, 0, 1_000, "gate-in")).isEqualTo("0");
    }

    /** NEW-KAFKA-31. On the wire these two events are just what a record and its retry are. */
    @Test
    void twoEqualEventsWithPresentTimestampsUnderOneNumberAreBothLoggedWithTheFirstTimestamp() throws IOException {
        String topic = gatewayRig.topic(1);
        long nowMillis = System.currentTimeMillis();
        produceStamped(topic, 0, nowMillis, "gate-in");

        assertThat(produceStamped(topic, 0, nowMillis + 1, "gate-in")).isEqualTo("0");
        assertThat(produceStamped(topic, 1, nowMillis, "gate-in"))
                .as("the first one's retry")
                .isEqualTo("1");

        assertThat(gatewayRig.log(topic))
                .map(message -> message.content().timestampMillis())
                .containsExactly(nowMillis, nowMillis);
    }

    @Test
    @KnownBug("KC-20")
    void aRetryFromAProducerWhoseClockIsMinutesBehindIsRecognised() throws IOException {
        String topic = gatewayRig.topic(1);
        produce(topic, 0, -300_000, "a");

        assertThat(produce(topic, 0, -299_000, "a")).isEqualTo("0");
    }

    /** Its connection closes in place of the answer. The key then belongs to a new partition, where kafkajs makes its five retries. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordWithAKeyIsLoggedOnceThoughItsTopicGrowsBeforeTheRetry(boolean isKilled) throws IOException {
        String topic = gatewayRig.name("private");
        gatewayRig.client.createTopic(topic, 2).join();
        produceWithKeys(topic, "pay", Map.of(0, 0));
        gatewayRig.client.growTopic(topic, 7).join();
        if (isKilled) {
            gatewayRig.killAndRestartGateway();
        }

        for (int retry = 0; retry < 5; retry++) {
            produceWithKeys(topic, "pay", Map.of(5, 0));
        }

        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("pay");
    }

    @Test
    void afterAnEarlierGrowthOneThatNamesAnotherPartitionIsStillTakenAtItsFourthTry() throws IOException {
        String topic = gatewayRig.name("private");
        gatewayRig.client.createTopic(topic, 2).join();
        gatewayRig.client.growTopic(topic, 7).join();
        produceWithKeys(topic, "status", Map.of(0, 0));

        for (int tries = 0; tries < 4; tries++) {
            produceWithKeys(topic, "status", Map.of(5, 0));
        }

        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("status", "status");
    }

    /** The first send has not had its answer, and the second has been lent its number in partition 1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noPartOfASendWithKeysIsLoggedWhileAnEarlierOneHoldsItsNumbers(boolean isKilled) throws IOException {
        String topic = gatewayRig.topic(3);
        assertThat(produceWithKeys(topic, "first", Map.of(0, 0, 1, 0))).containsExactly("0", "0");
        if (isKilled) {
            gatewayRig.killAndRestartGateway();
        }

        assertThat(produceWithKeys(topic, "second", Map.of(1, 0, 2, 0))).containsOnly("NOT_ENOUGH_REPLICAS");
        assertThat(gatewayRig.log(topic)).hasSize(2);

        assertThat(produceWithKeys(topic, "first", Map.of(0, 0, 1, 0))).containsExactly("0", "0");
        assertThat(produceWithKeys(topic, "second", Map.of(1, 1, 2, 0))).containsExactly("1", "0");
    }

    private static List<String> produceWithKeys(String topic, String value, Map<Integer, Integer> sequences)
            throws IOException {
        var record = new SimpleRecord(System.currentTimeMillis(), new byte[1], value.getBytes(StandardCharsets.UTF_8));
        var batches = new TreeMap<Integer, MemoryRecords>();
        sequences.forEach((partition, sequence) -> batches.put(
                partition,
                MemoryRecords.withIdempotentRecords(Compression.NONE, producerOf(topic), (short) 0, sequence, record)));
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            client.sendBatches(topic, batches);
            return client.receiveOutcomes();
        }
    }

    @Test
    void norIsItOnceTheFirstIsTrimmed() throws IOException {
        assertThat(produceStamped(topicWhoseFirstBatchIsTrimmed(), 0, 2_000, "a"))
                .isEqualTo("REQUEST_TIMED_OUT");
    }

    @Test
    void noSliceOfABatchIsLoggedIfItsFirstNumberIsAnothers() throws IOException {
        String topic = gatewayRig.topic(1);
        String[] large = {"b".repeat(700_000), "c".repeat(700_000), "d".repeat(700_000)};
        assertThat(produce(topic, 0, 1_000, "a")).isEqualTo("0");

        assertThat(produce(topic, 0, 2_000, large)).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(spanOf(topic).end().nextOffset()).isOne();

        assertThat(produce(topic, 1, 3_000, large)).isEqualTo("1");
        assertThat(produce(topic, 1, 4_000, large)).as("a retry").isEqualTo("1");
        assertThat(spanOf(topic).end().nextOffset()).isEqualTo(4);
    }

    /** The log shows only that the numbers were used, but this gateway has sent nothing else under them. */
    @Test
    void aRetryOfATrimmedBatchIsAcknowledgedAndAnotherUnderItsNumbersIsNot() throws IOException {
        String topic = topicWhoseFirstBatchIsTrimmed();

        assertThat(produce(topic, 0, 2_000, "a")).as("an unknown offset").isEqualTo("-1000000");
        assertThat(produce(topic, 0, 3_000, "other")).isEqualTo("REQUEST_TIMED_OUT");
        assertThat(produce(topic, 0, 4_000, "other")).isEqualTo("REQUEST_TIMED_OUT");

        assertThat(spanOf(topic).end().nextOffset()).isOne();
    }

    @Test
    void theNextGatewayAcknowledgesThatRetryToo() throws IOException {
        String topic = topicWhoseFirstBatchIsTrimmed();

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 0, 2_000, "a")).as("an unknown offset").isEqualTo("-1000000");
    }

    /** That batch is the first under an inherited run. */
    @Test
    void soDoesTheOneAfterItForTheNextBatch() throws IOException {
        String topic = topicWhoseFirstBatchIsTrimmed();
        gatewayRig.killAndRestartGateway();
        assertThat(produce(topic, 1, 2_000, "b")).isIn("1", "-1000000");
        gatewayRig.awaitTrimmedByAll(topic, 2);

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 1, 3_000, "b")).as("an unknown offset").isEqualTo("-1000000");
        assertThat(spanOf(topic).end().nextOffset()).isEqualTo(2);
    }

    /** Nothing shows which of the two the log took. */
    @Test
    void noGatewayAcknowledgesATrimmedBatchOnceAnotherHasBeenSentUnderItsNumbers() throws IOException {
        String topic = topicWhoseFirstBatchIsTrimmed();
        gatewayRig.killAndRestartGateway();
        assertThat(produce(topic, 0, 2_000, "other")).isEqualTo("REQUEST_TIMED_OUT");

        gatewayRig.killAndRestartGateway();

        assertThat(produce(topic, 0, 3_000, "a")).isEqualTo("REQUEST_TIMED_OUT");
        assertThat(produce(topic, 0, 4_000, "other")).isEqualTo("REQUEST_TIMED_OUT");
    }

    /** In a topic that is limited by bytes the gateway hashes each batch, whatever its size. */
    @Test
    void aBatchOfSeveralSlicesIsAcknowledgedInATopicThatCanTrim() throws IOException {
        String topic = gatewayRig.name("limited");
        gatewayRig
                .client
                .createTopic(topic, 1, new Retention(Retention.DEFAULT.millis(), 1L << 30))
                .join();
        String[] values = GatewayRig.messages(0, Limits.MAX_SLICE_RECORDS + 1).toArray(String[]::new);

        assertThat(produce(topic, 0, 1_000, values)).isEqualTo("0");
        assertThat(produce(topic, values.length, 9_000, "next")).isEqualTo(Integer.toString(values.length));
    }

    private static String topicWhoseFirstBatchIsTrimmed() throws IOException {
        String topic = gatewayRig.name("brief");
        gatewayRig.client.createTopic(topic, 1, Retention.SHORTEST).join();
        produce(topic, 0, 1_000, "a");
        GatewayRig.until("it was trimmed", () -> spanOf(topic).start().nextOffset() == 1);
        gatewayRig.awaitTrimmedByAll(topic, 1);
        return topic;
    }

    /** A producer's doubts in one topic would put off its refusals in another test's. */
    private static long producerOf(String topic) {
        return Integer.toUnsignedLong(topic.hashCode());
    }

    private static LogSpan spanOf(String topic) {
        return gatewayRig.client.span(new TopicPartition(topic, 0)).join();
    }

    /** Like kafkajs, it stamps each try with about the present time. */
    private static String produce(String topic, int sequence, long aheadMillis, String... values) throws IOException {
        return produceStamped(topic, sequence, System.currentTimeMillis() + aheadMillis, values);
    }

    /** Each record has a timestamp of its own. */
    private static String produceStamped(String topic, int sequence, long firstTimestamp, String... values)
            throws IOException {
        SimpleRecord[] records = IntStream.range(0, values.length)
                .mapToObj(n -> new SimpleRecord(firstTimestamp + n, values[n].getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            return rawKafkaClient.produce(
                    topic,
                    MemoryRecords.withIdempotentRecords(
                            Compression.NONE, producerOf(topic), (short) 0, sequence, records));
        }
    }
}
