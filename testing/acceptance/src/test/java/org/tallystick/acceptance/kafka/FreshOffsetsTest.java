package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.client.NarrowLink;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** As with Kafka, the end of a partition lies beyond every offset that has been acknowledged. It is a race, so this tries often. */
@SuppressWarnings("NullAway.Init")
class FreshOffsetsTest {
    private static final int ROUNDS = 600;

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

    @Test
    void theEndOffsetFollowsARecordThatWasJustAcknowledged() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        try (var producer = gatewayRig.producer("linger.ms=0");
                var consumer = gatewayRig.consumer()) {
            for (int round = 0; round < ROUNDS; round++) {
                long offset = producer.send(new ProducerRecord<>(partition.topic(), "message " + round))
                        .get()
                        .offset();

                assertThat(consumer.endOffsets(List.of(partition)).get(partition))
                        .as("the end, once offset %d was acknowledged", offset)
                        .isGreaterThan(offset);
            }
        }
    }

    @Test
    void withoutAQuorumNoEndIsGivenButTheStartIs() {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        gatewayRig.produce(partition.topic(), 0, 1);
        ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
        try (var consumer = gatewayRig.consumer()) {
            assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, 0L);
            assertThatThrownBy(() -> consumer.endOffsets(List.of(partition), Duration.ofSeconds(8)))
                    .isInstanceOf(TimeoutException.class);
        } finally {
            outage.end();
        }
        gatewayRig.exchange.awaitCurrent();
    }

    /** A consumer takes the high watermark for the end, as {@code kcat -e} does. */
    @Test
    void aFetchGivesAHighWatermarkOnlyOnceAQuorumHasShownTheEnd() {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        gatewayRig.produce(partition.topic(), 0, 1);
        try (var consumer = gatewayRig.consumer()) {
            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                GatewayRig.poll(consumer, 1);
                assertThat(lagsIn(consumer)).isEmpty();
            } finally {
                outage.end();
            }
            GatewayRig.until(
                    "a fetch gave the end",
                    () -> consumer.poll(Duration.ofMillis(50)).isEmpty()
                            && !lagsIn(consumer).isEmpty());
        }
        gatewayRig.exchange.awaitCurrent();
    }

    /** The gateway stops reading all partitions of a connection once it has read 16 MiB ahead. */
    @Test
    void norDoesItGiveAnOldEndWhileTheConsumerIsBehindInAnotherPartition() throws Exception {
        String topic = gatewayRig.topic(2);
        try (var client = new RawKafkaClient(gatewayRig.port);
                var producer = gatewayRig.producer()) {
            GatewayRig.until("a fetch gave the end", () -> endOfSecondPartition(client, topic) == 0);
            for (int n = 0; n < 80; n++) {
                producer.send(new ProducerRecord<>(topic, 0, null, "x".repeat(500_000)))
                        .get();
                endOfSecondPartition(client, topic);
            }
            producer.send(new ProducerRecord<>(topic, 1, null, "small")).get();

            // An end may be a second old.
            Thread.sleep(3_000);

            GatewayRig.until("a fetch gave the new end", () -> {
                long end = endOfSecondPartition(client, topic);
                assertThat(end).isNotZero();
                return end == 1;
            });
        }
    }

    /** This allows an end to be five seconds old. */
    @Test
    void norWhileItIsCutOffFromTheMembers() throws Exception {
        String topic = gatewayRig.topic(2);
        int port = GatewayRig.freePort();
        try (var line = new NarrowLink(1 << 30);
                var producer = gatewayRig.producer();
                var _ = gatewayRig
                        .startGateway(port, profileBehind(line, "far"))
                        .awaitOutput("ready:");
                var client = new RawKafkaClient(port)) {
            GatewayRig.until("a fetch gave the end", () -> endOfSecondPartition(client, topic) == 0);
            line.cut();
            producer.send(new ProducerRecord<>(topic, 1, null, "unseen")).get();

            for (int n = 0; n < 25; n++) {
                endOfSecondPartition(client, topic);
                Thread.sleep(200);
            }

            assertThat(endOfSecondPartition(client, topic)).as("the end").isNotZero();
        }
    }

    /** The backlog fits what a gateway reads ahead, and takes minutes on that line. */
    @Test
    void norWhileItCatchesUp() throws Exception {
        String topic = gatewayRig.topic(2);
        int port = GatewayRig.freePort();
        int backlog = 400;
        try (var line = new NarrowLink(100_000);
                var producer = gatewayRig.producer("linger.ms=0");
                var _ = gatewayRig
                        .startGateway(port, profileBehind(line, "slow"))
                        .awaitOutput("ready:");
                var client = new RawKafkaClient(port)) {
            for (int n = 0; n < backlog; n++) {
                producer.send(new ProducerRecord<>(topic, 1, null, "x".repeat(35_000)))
                        .get();
            }
            GatewayRig.until("a fetch gave the end", () -> endOfSecondPartition(client, topic) == backlog);

            producer.send(new ProducerRecord<>(topic, 1, null, "later")).get();

            GatewayRig.until("a fetch gave the new end", () -> endOfSecondPartition(client, topic) == backlog + 1);
        }
    }

    private static Path profileBehind(NarrowLink line, String app) throws Exception {
        Path profile = folder.resolve(app + "-behind-its-line.profile");
        Path roster = folder.resolve(app + "-roster.json");
        ClientProfile far = line.behind(ClientProfile.read(gatewayRig.newProfile(0, app)));
        RosterFile.write(roster, far.roster());
        far.write(profile, roster);
        return profile;
    }

    @Test
    void aRunningConsumerIsToldNoEndWithoutAQuorumAndIsToldItAgainAfterwards() throws IOException {
        String topic = gatewayRig.topic(2);
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            GatewayRig.until("a fetch gave the end", () -> endOfSecondPartition(client, topic) == 0);
            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                GatewayRig.until("a fetch gave no end", () -> endOfSecondPartition(client, topic) == -1);
            } finally {
                outage.end();
            }

            GatewayRig.until("a fetch gave the end again", () -> endOfSecondPartition(client, topic) == 0);
        }
        gatewayRig.exchange.awaitCurrent();
    }

    private static long endOfSecondPartition(RawKafkaClient client, String topic) {
        try {
            return client.fetchHighWatermark(topic, 1, 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Unlike {@code currentLag}, this does not ask for the end. */
    private static List<MetricName> lagsIn(KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().keySet().stream()
                .filter(metric -> metric.name().equals("records-lag"))
                .toList();
    }
}
