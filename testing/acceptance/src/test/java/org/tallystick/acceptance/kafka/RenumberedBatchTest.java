package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.Content;
import org.tallystick.client.model.LogSpan;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.SliceHeader;

/**
 * A producer that gives up on a batch renumbers those behind it, whose acknowledgements may only have been lost. These are the
 * requests that Kafka's Java client then sends. It is by hand, because the client does so only if two of its timers coincide.
 */
@SuppressWarnings("NullAway.Init")
class RenumberedBatchTest {
    private static final String REFUSED = "UNKNOWN_SERVER_ERROR";

    @TempDir
    static Path folder;

    private static GatewayRig gatewayRig;

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        gatewayRig = new GatewayRig(folder);
    }

    @AfterAll
    static void stop() {
        gatewayRig.close();
    }

    private String topic = gatewayRig.topic(1);
    private String software = "";

    @Test
    void loggedBatchesThatComeAgainUnderANewEpochAreNotLoggedAgain() throws IOException {
        renumberAfter(() -> {});
    }

    @Test
    void norAreTheyByTheNextGateway() throws IOException {
        renumberAfter(gatewayRig::killAndRestartGateway);
    }

    /** The log has nothing left to compare the batch with. */
    @Test
    void norAreTheyOnceTheyAreTrimmed() throws IOException {
        logAndAwaitTrimming("given up", "b");

        assertThat(produce(1, 1, 0, "b")).isEqualTo(REFUSED);

        assertThat(logEnd()).as("records that have been logged").isEqualTo(2);
        assertLoggedAt(2, produce(1, 2, 0, "new"));
    }

    /** It cannot tell a new batch from the two that it has never seen, so it refuses as many. */
    @Test
    void norByAGatewayThatCameAfterTheyWereTrimmed() throws IOException {
        logAndAwaitTrimming("a", "b");
        gatewayRig.killAndRestartGateway();

        assertThat(produce(1, 1, 0, "a")).isEqualTo(REFUSED);
        assertThat(produce(1, 2, 0, "a")).as("if that answer is lost").isEqualTo(REFUSED);
        assertThat(produce(1, 3, 0, "b")).isEqualTo(REFUSED);
        assertThat(produce(1, 4, 0, "b")).as("if that one is lost too").isEqualTo(REFUSED);

        assertThat(logEnd()).as("records that have been logged").isEqualTo(2);
        assertLoggedAt(2, produce(1, 5, 0, "new"));
    }

    @Test
    void whichRefusesNoMoreBatchesThanCanBeInFlight() throws IOException {
        logAndAwaitTrimming("0", "1", "2", "3", "4", "5", "6", "7");
        gatewayRig.killAndRestartGateway();

        for (int epoch = 1; epoch <= 5; epoch++) {
            assertThat(produce(1, epoch, 0, Integer.toString(2 + epoch))).isEqualTo(REFUSED);
        }

        assertLoggedAt(8, produce(1, 6, 0, "new"));
    }

    /** Each value is a batch. */
    private void logAndAwaitTrimming(String... values) throws IOException {
        topic = gatewayRig.name("brief");
        gatewayRig.client.createTopic(topic, 1, Retention.SHORTEST).join();
        software = "apache-kafka-java";
        for (int sequence = 0; sequence < values.length; sequence++) {
            assertThat(produce(1, 0, sequence, values[sequence])).isIn(Integer.toString(sequence), "-1");
        }
        GatewayRig.until("all were trimmed", () -> span().start().nextOffset() == values.length);
        gatewayRig.awaitTrimmedByAll(topic, values.length);
    }

    /** A record that is trimmed before its receipt arrives is acknowledged without an offset, so the log must show that. */
    private void assertLoggedAt(long offset, String outcome) {
        assertThat(outcome).isIn(Long.toString(offset), "-1");
        assertThat(logEnd()).as("records that have been logged").isEqualTo(offset + 1);
    }

    private long logEnd() {
        return span().end().nextOffset();
    }

    private LogSpan span() {
        return gatewayRig.client.span(new TopicPartition(topic, 0)).join();
    }

    @Test
    void norIsTheFirstBatchOfAnEpochFromAClientThatGivesNoName() throws IOException {
        assertThat(produce(1, 0, 0, "a", "b")).isEqualTo("0");

        assertThat(produce(1, 1, 0, "a", "b")).isEqualTo(REFUSED);
        assertThat(produce(1, 2, 0, "b")).isEqualTo(REFUSED);

        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a", "b");
    }

    private void renumberAfter(Runnable event) throws IOException {
        assertThat(produce(1, 0, 0, "given up")).isEqualTo("0");
        assertThat(produce(1, 0, 1, "b", "c")).isEqualTo("1");
        // It takes the publisher ID over, so the first producer's batches lie in two runs.
        assertThat(produce(2, 0, 0, "e")).isEqualTo("3");
        assertThat(produce(1, 0, 3, "d")).isEqualTo("4");

        event.run();

        assertThat(produce(1, 1, 0, "b", "c")).isEqualTo(REFUSED);
        assertThat(produce(1, 1, 0, "b", "c")).as("if that answer is lost too").isEqualTo(REFUSED);
        assertThat(produce(1, 1, 2, "d")).isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        assertThat(produce(1, 2, 0, "d")).isEqualTo(REFUSED);
        assertThat(produce(1, 3, 0, "e"))
                .as("which only another producer has sent")
                .isEqualTo("5");
        assertThat(produce(1, 3, 1, "d"))
                .as("which follows a new batch, and so is new")
                .isEqualTo("6");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("given up", "b", "c", "e", "d", "e", "d");
    }

    /** librdkafka gives up record by record, and joins what is left of a batch to the records that follow. */
    @Test
    void norIsTheRestOfABatchWhoseFirstRecordsWereGivenUp() throws IOException {
        software = "librdkafka";
        assertThat(produce(1, 0, 0, "given up", "b", "c")).isEqualTo("0");
        assertThat(produce(1, 0, 3, "d", "e", "f")).isEqualTo("3");

        assertThat(produce(1, 1, 0, "b", "c", "d")).isEqualTo(REFUSED);
        assertThat(produce(1, 2, 0, "e")).isEqualTo(REFUSED);
        assertThat(produce(1, 3, 0, "f", "never sent")).isEqualTo(REFUSED);
        assertThat(produce(1, 4, 0, "b", "new")).isEqualTo("6");
    }

    @Test
    void norIsASmallBatchThatLargeOnesFollowed() throws IOException {
        software = "librdkafka";
        assertThat(produce(1, 0, 0, "small")).isEqualTo("0");
        for (int first = 1; first < 40_000; first += 10_000) {
            String[] values = GatewayRig.messages(first, first + 10_000).toArray(String[]::new);
            assertThat(produce(1, 0, first, values)).isEqualTo(Integer.toString(first));
        }

        assertThat(produce(1, 1, 0, "small")).isEqualTo(REFUSED);
        gatewayRig.killAndRestartGateway();
        assertThat(produce(1, 1, 0, "small")).isEqualTo(REFUSED);
    }

    @Test
    @KnownBug("KC-22")
    void aNewRecordIsLoggedThoughItsBatchBeginsWithALoggedOne() throws IOException {
        software = "librdkafka";
        produce(1, 0, 0, "given up", "b");

        produce(1, 1, 0, "b", "new");

        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("given up", "b", "new");
    }

    @Test
    void aSliceThatADeadGatewaySentCannotFollowItsRenumberedBatch() throws IOException {
        assertThat(produce(1, 0, 0, "a")).isEqualTo("0");
        try (Publisher dead = killGatewayAndActAsIt()) {
            assertThat(produce(1, 1, 0, "b", "c")).isEqualTo("1");

            sendLate(dead, "given up", "b", "c");
        }

        assertThat(produce(1, 1, 2, "d")).isEqualTo("3");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a", "b", "c", "d");
    }

    /** Slow disks let them come after the comparison. Were they to come before it, or too late, the log would have to be as good. */
    @Test
    void norIsTheBatchLoggedAgainIfThoseSlicesGetThereFirst() throws Exception {
        assertThat(produce(1, 0, 0, "a")).isEqualTo("0");
        String outcome;
        try (Publisher dead = killGatewayAndActAsIt();
                var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            assertThat(rawKafkaClient.produce(
                            gatewayRig.topic(1), RawKafkaClient.records(Compression.NONE, 2, 0, 0, "warm")))
                    .isEqualTo("0");
            dead.nextSequence(new TopicPartition(topic, 0)).join();
            ActiveFault slowDisks = gatewayRig.exchange.begin(Fault.SLOW_DISK, List.of(0, 1, 2, 3, 4, 5, 6), 400);
            try {
                rawKafkaClient.sendBatch(topic, RawKafkaClient.records(Compression.NONE, 1, 1, 0, "b", "c"));
                Thread.sleep(250);
                sendLate(dead, "given up", "b", "c");
                outcome = rawKafkaClient.receiveOutcome();
            } finally {
                slowDisks.end();
            }
        }

        assertThat(outcome).isIn(REFUSED, "1", "2");
        assertThat(gatewayRig.log(topic)).map(Message::text).containsOnlyOnce("b", "c");
    }

    /**
     * Slow disks let the gateway die when it has stored the new epoch's run and sent nothing under it. Were it to die earlier or
     * later, the log would have to be as good.
     */
    @Test
    void theNextGatewayKnowsThatThoseSlicesMayHaveTheNewEpochsNumbers() throws Exception {
        assertThat(produce(1, 0, 0, "a")).isEqualTo("0");
        try (Publisher dead = killGatewayAndActAsIt();
                var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            assertThat(rawKafkaClient.produce(
                            gatewayRig.topic(1), RawKafkaClient.records(Compression.NONE, 2, 0, 0, "warm")))
                    .isEqualTo("0");
            try (var _ = gatewayRig.exchange.begin(Fault.SLOW_DISK, List.of(0, 1, 2, 3, 4, 5, 6), 400)) {
                rawKafkaClient.sendBatch(topic, RawKafkaClient.records(Compression.NONE, 1, 1, 0, "b", "c"));
                Thread.sleep(400);
                gatewayRig.killAndRestartGateway();
            }
            sendLate(dead, "given up", "given up");
        }

        assertThat(produce(1, 1, 0, "b", "c")).containsOnlyDigits();
        assertThat(produce(1, 1, 2, "d")).containsOnlyDigits();

        assertThat(gatewayRig.log(topic))
                .map(Message::text)
                .filteredOn(text -> !text.equals("given up"))
                .containsExactly("a", "b", "c", "d");
    }

    /** A member can keep the slices that a gateway has sent. This signs the same ones, under the same ID and session. */
    private Publisher killGatewayAndActAsIt() {
        SliceHeader last = gatewayRig
                .client
                .receiptAt(new TopicPartition(topic, 0), 0)
                .join()
                .orElseThrow()
                .proof()
                .header();
        gatewayRig.killAndRestartGateway();
        return gatewayRig.client.newPublisher(PublisherOptions.DEFAULT.withId(
                last.publisher().instance(), last.publisher().expiresAtMillis(), last.session()));
    }

    /** The first value is one batch, and the others are the next. Returns when both are logged or ruled out. */
    private void sendLate(Publisher dead, String first, String... others) {
        var partition = new TopicPartition(topic, 0);
        Stream.concat(
                        dead.sendTogether(partition, 1L, contents(first)).stream(),
                        dead.sendTogether(partition, 2L, contents(others)).stream())
                .toList()
                .forEach(receipt -> receipt.handle((_, _) -> true).join());
    }

    private static List<Content> contents(String... values) {
        return Stream.of(values)
                .map(value -> new Content(null, value.getBytes(StandardCharsets.UTF_8), List.of(), 1L))
                .toList();
    }

    private String produce(long producer, int epoch, int sequence, String... values) throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(gatewayRig.port)) {
            if (!software.isEmpty()) {
                rawKafkaClient.introduceAs(software);
            }
            return rawKafkaClient.produce(
                    topic, RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, values));
        }
    }
}
