package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Receipt;

/** Consumers that have much to catch up on. */
@SuppressWarnings("NullAway.Init")
class ReadingInBulkTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    @BeforeAll
    static void start() {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void manyReceiptsComeInEachFetchAndEachProvesItsOwnMessage() throws Exception {
        String topic = rig.topic(1);
        try (var producer = rig.producer()) {
            for (int n = 0; n < 40; n++) {
                producer.send(new ProducerRecord<>(topic, "message " + n)).get();
            }
        }
        rig.produce(topic, 40, 1_500);

        var twin = new TopicPartition("__receipts." + topic, 0);
        try (var consumer = rig.consumerOfBytes()) {
            consumer.assign(List.of(twin));
            consumer.seek(twin, 3);
            var records = new ArrayList<>(GatewayRig.poll(consumer, 1));
            assertThat(records).hasSizeGreaterThan(100);
            records.addAll(GatewayRig.poll(consumer, 1_497 - records.size()));

            assertThat(records).hasSize(1_497);
            for (var record : records) {
                Receipt receipt = Receipt.verified(record.value(), rig.exchange.roster());
                assertThat(receipt.offset()).isEqualTo(record.offset());
                assertThat(receipt.content().value())
                        .asString(StandardCharsets.UTF_8)
                        .isEqualTo("message " + record.offset());
            }
        }
    }

    /** The backlog is larger than what the gateway reads ahead, and the consumer never moves on in it. */
    @Test
    void aNewRecordDoesNotWaitBehindAnotherPartitionsBacklog() throws Exception {
        String topic = rig.topic(2);
        try (var client = new RawKafkaClient(rig.port);
                var producer = rig.producer()) {
            for (int n = 0; n < 60; n++) {
                producer.send(new ProducerRecord<>(topic, 0, null, "x".repeat(500_000)))
                        .get();
                client.fetch(topic, 1, 0);
            }

            producer.send(new ProducerRecord<>(topic, 1, null, "urgent")).get();

            GatewayRig.until("it was fetched", () -> {
                try {
                    return client.fetch(topic, 1, 0).records().sizeInBytes() > 0;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    @Test
    void aSlowConsumerWithALivePartitionGetsItsBacklogInSmallPieces() throws Exception {
        String topic = rig.topic(2);
        try (var client = new RawKafkaClient(rig.port);
                var producer = rig.producer()) {
            for (int n = 0; n < 300; n++) {
                producer.send(new ProducerRecord<>(topic, 0, null, "x".repeat(100_000)));
            }
            producer.flush();

            GatewayRig.until(
                    "a fetch of 1 MiB brought just over half of that, three times in a row",
                    () -> IntStream.range(0, 3).allMatch(_ -> {
                        try {
                            return client.fetch(topic, 0, 1).records().sizeInBytes() / 100_000 == 6;
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }));
        }
    }

    @Test
    void aConsumerThatFallsBehindInOnePartitionAfterAnotherGetsEveryRecordOnce() throws Exception {
        String topic = rig.topic(3);
        String padding = "x".repeat(100_000);
        try (var consumer = rig.consumer("auto.offset.reset=earliest", "max.partition.fetch.bytes=300000");
                var producer = rig.producer()) {
            consumer.assign(IntStream.range(0, 3)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList());
            int[] sent = new int[3];
            int[] read = new int[3];
            for (int round = 0; round < 4; round++) {
                for (int n = 0; n < 300; n++) {
                    int partition = n == 299 ? 2 : round % 2;
                    producer.send(new ProducerRecord<>(topic, partition, Integer.toString(sent[partition]++), padding));
                }
                producer.flush();
                while (!Arrays.equals(read, sent)) {
                    GatewayRig.poll(consumer, 1)
                            .forEach(record ->
                                    assertThat(record.key()).isEqualTo(Integer.toString(read[record.partition()]++)));
                }
            }
        }
    }
}
