package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;

/** A gateway with a heap of 512 MiB has room for at most 32,768 pairs of a producer and a partition. */
class CrowdOfProducersTest {
    private static final int PAIRS = 33_000;
    private static final int PAIRS_AT_ONCE = 1_000;

    @Test
    void aProducerThatMayRetryIsNotForgottenToMakeRoomForOthers(@TempDir Path folder) throws Exception {
        try (var gatewayRig = GatewayRig.withNodesInThisJvm(folder);
                var client = new RawKafkaClient(gatewayRig.port)) {
            String topic = gatewayRig.topic(1);
            assertThat(produce(client, topic, 1, 0, "a")).isEqualTo("0");

            for (int producer = 100; producer < 100 + PAIRS / PAIRS_AT_ONCE; producer++) {
                sendToMissingPartitions(client, topic, producer);
            }

            assertThat(produce(client, topic, 1, 0, "a")).as("a retry").isEqualTo("0");
            assertThat(produce(client, topic, 1, 1, "b")).isEqualTo("1");
            assertThat(produce(client, topic, 2, 0, "a newcomer's")).isEqualTo("NOT_ENOUGH_REPLICAS");
            assertThat(gatewayRig.log(topic)).map(Message::text).containsExactly("a", "b");
        }
    }

    /** These take the same room as batches that are logged, and far less time. */
    private static void sendToMissingPartitions(RawKafkaClient client, String topic, int producer) throws IOException {
        var records = RawKafkaClient.records(Compression.NONE, producer, 0, 0, "x");
        ProduceRequestData request = RawKafkaClient.batchOf(topic, records);
        request.topicData()
                .iterator()
                .next()
                .setPartitionData(IntStream.rangeClosed(1, PAIRS_AT_ONCE)
                        .mapToObj(index ->
                                new PartitionProduceData().setIndex(index).setRecords(records))
                        .toList());
        client.send(RawKafkaClient.encode(request, (short) 9));
        client.receive();
    }

    private static String produce(RawKafkaClient client, String topic, long producer, int sequence, String value)
            throws IOException {
        return client.produce(topic, RawKafkaClient.records(Compression.NONE, producer, 0, sequence, value));
    }
}
