package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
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

    /** Unlike {@code currentLag}, this does not ask for the end. */
    private static List<MetricName> lagsIn(KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().keySet().stream()
                .filter(metric -> metric.name().equals("records-lag"))
                .toList();
    }
}
