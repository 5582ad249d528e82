package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Publisher;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** Producers whose runs a gateway has inherited, in partitions that have trimmed the proof of how far their ID came. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SleeperInATrimmedPartitionTest {
    private static final int WAIT_MILLIS = 20_000;

    /** The second gateway must start and send before the first one's ID expires, after twice this time. */
    private static final int FIRST_IDLE_SECONDS = 45;

    private final int port = GatewayRig.freePort();
    private GatewayRig gatewayRig;
    private TallyProcess gateway;
    private long producer;
    private String smallTopic;
    private String briefTopic;
    private String lastingTopic;
    private String otherBriefTopic;
    private String writeOnlyTopic;
    private String briefWriteOnlyTopic;

    /** The IDs live for 90 s at most, so that this is short. The gateways that inherit them remember them for ten minutes more. */
    @BeforeAll
    void sleepThroughTheExpiry(@TempDir Path folder) throws Exception {
        gatewayRig = GatewayRig.withNodesInThisJvm(folder);
        smallTopic = topicThatKeeps(new Retention(Retention.DEFAULT.millis(), Limits.MIB));
        briefTopic = topicThatKeeps(new Retention(1_000, Retention.UNLIMITED));
        lastingTopic = gatewayRig.topic(1);
        otherBriefTopic = topicThatKeeps(new Retention(1_000, Retention.UNLIMITED));
        writeOnlyTopic = gatewayRig.writeOnlyTopic(Retention.DEFAULT);
        briefWriteOnlyTopic = gatewayRig.writeOnlyTopic(new Retention(1_000, Retention.UNLIMITED));
        Path app = gatewayRig.newProfile(0, "sleeper");
        try (var _ = startGateway(app, FIRST_IDLE_SECONDS)) {
            producer = RawKafkaClient.newProducerId(port);
            assertThat(produce(briefTopic, 0, WAIT_MILLIS)).isEqualTo("0");
            for (String topic : List.of(lastingTopic, otherBriefTopic, writeOnlyTopic, briefWriteOnlyTopic)) {
                assertThat(produce(topic, 0, WAIT_MILLIS)).isEqualTo("0");
            }
        }
        Instant firstExpiry = Instant.now().plusSeconds(2 * FIRST_IDLE_SECONDS);
        try (var _ = startGateway(app, 600)) {
            assertThat(produce(briefTopic, 1, WAIT_MILLIS)).isEqualTo("1");
            for (String topic : List.of(lastingTopic, otherBriefTopic)) {
                assertThat(produce(topic, 1, WAIT_MILLIS)).isEqualTo("1");
            }
        }
        try (var _ = startGateway(app, 10)) {
            assertThat(produce(smallTopic, 0, WAIT_MILLIS)).isEqualTo("0");
        }
        Instant expiry = Instant.ofEpochMilli(Math.max(
                firstExpiry.toEpochMilli(),
                gatewayRig.log(smallTopic).getFirst().publisher().expiresAtMillis()));
        gateway = startGateway(app, 600);
        assertThat(produceAsAnother("given up", "")).isEqualTo("1");
        try (Publisher other = gatewayRig.client.newPublisher(PublisherOptions.DEFAULT)) {
            // Others go on publishing, until the ID's row has gone.
            while (Instant.now().isBefore(expiry.plusSeconds(100))) {
                other.send(OutgoingMessage.of(smallTopic, new byte[100_000])).join();
                for (String topic : List.of(briefTopic, lastingTopic, otherBriefTopic, briefWriteOnlyTopic)) {
                    other.send(OutgoingMessage.ofText(topic, "another's")).join();
                }
                Thread.sleep(200);
            }
        }
    }

    @AfterAll
    void stop() {
        gateway.close();
        gatewayRig.close();
    }

    @Test
    void aProducerThatHasSleptCarriesOn() throws IOException {
        long end = endOf(smallTopic);

        assertThat(produceFresh(smallTopic, 1)).isEqualTo(Long.toString(end));
    }

    @Test
    void aBatchThatWasSentLateInTheLifeOfItsIdIsNotLoggedAgain() throws IOException {
        long end = endOf(briefTopic);

        assertThat(produce(briefTopic, 1, 3_000)).isNotEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");

        assertThat(endOf(briefTopic)).isEqualTo(end);
    }

    @Test
    void norIsItUnderANewEpoch() throws IOException {
        long end = endOf(lastingTopic);
        long briefEnd = endOf(otherBriefTopic);

        assertThat(beginEpoch(lastingTopic, 1, "message 1")).isEqualTo("UNKNOWN_SERVER_ERROR");
        assertThat(beginEpoch(otherBriefTopic, 1, "message 1")).isEqualTo("UNKNOWN_SERVER_ERROR");

        assertThat(endOf(lastingTopic)).isEqualTo(end);
        assertThat(endOf(otherBriefTopic)).isEqualTo(briefEnd);
        assertThat(beginEpoch(lastingTopic, 2, "new")).isEqualTo(Long.toString(end));
    }

    /** The members do not tell it how far the partition is trimmed. */
    @Test
    void aProducerCarriesOnThoughItsAppMayNotReadTheTopic() throws IOException {
        assertThat(produceFresh(briefWriteOnlyTopic, 1)).containsOnlyDigits();

        assertThat(produce(writeOnlyTopic, 1, (int) GatewayRig.PATIENCE.toMillis()))
                .as("the first try proves that the ID has expired")
                .isEqualTo("REQUEST_TIMED_OUT");
        assertThat(produce(writeOnlyTopic, 1, WAIT_MILLIS)).isEqualTo("1");
    }

    private String beginEpoch(String topic, int epoch, String value) throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(port)) {
            return rawKafkaClient.produce(topic, RawKafkaClient.records(Compression.NONE, producer, epoch, 0, value));
        }
    }

    /** kafkajs, which gives no name, passes the numbers of a batch that it has given up to its next one. No other client does. */
    @Test
    void aNewBatchUnderTheNumbersOfATrimmedOneIsNotAcknowledged() throws IOException {
        assertThat(produceAsAnother("given up", "apache-kafka-java"))
                .as("a retry")
                .isEqualTo("-1");
        assertThat(produceAsAnother("the next", "")).isEqualTo("REQUEST_TIMED_OUT");
    }

    private String produceAsAnother(String value, String software) throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(port)) {
            if (!software.isEmpty()) {
                rawKafkaClient.introduceAs(software);
            }
            return rawKafkaClient.produce(smallTopic, RawKafkaClient.records(Compression.NONE, 2, 0, 0, value));
        }
    }

    private long endOf(String topic) {
        return gatewayRig.client.span(new TopicPartition(topic, 0)).join().end().nextOffset();
    }

    private String topicThatKeeps(Retention retention) {
        String topic = gatewayRig.name("short");
        gatewayRig.client.createTopic(topic, 1, retention).join();
        return topic;
    }

    /** A record with a timestamp from before the sleep has the same bytes as a retry. */
    private String produceFresh(String topic, int sequence) throws IOException {
        var record = new SimpleRecord(System.currentTimeMillis(), new byte[1]);
        return produce(
                topic,
                MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, sequence, record),
                WAIT_MILLIS);
    }

    private String produce(String topic, int sequence, int timeoutMillis) throws IOException {
        return produce(
                topic,
                RawKafkaClient.records(Compression.NONE, producer, 0, sequence, "message " + sequence),
                timeoutMillis);
    }

    private String produce(String topic, MemoryRecords records, int timeoutMillis) throws IOException {
        try (var rawKafkaClient = new RawKafkaClient(port)) {
            rawKafkaClient.send(RawKafkaClient.encode(
                    RawKafkaClient.batchOf(topic, records).setTimeoutMs(timeoutMillis), (short) 9));
            return rawKafkaClient.receiveOutcome();
        }
    }

    private TallyProcess startGateway(Path app, int idleSeconds) {
        return gatewayRig
                .startGateway(port, app, "--producer-idle " + idleSeconds)
                .awaitOutput("ready:");
    }
}
