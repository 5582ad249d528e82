package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One request, within all the limits, must not keep the gateway from its other clients. */
@SuppressWarnings("NullAway.Init")
class LongUnpackingTest {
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
    void othersAreServedAfterARequestOfThousandsOfBatchesThatUnpackToTooMuch() throws Exception {

        String topic = gatewayRig.topic(1);
        int port = GatewayRig.freePort();
        MemoryRecords records = RawKafkaClient.records(Compression.zstd().build(), 1, 0, 0, "0".repeat(33 << 20));
        ProduceRequestData request = RawKafkaClient.batchOf("no-such-topic", records);
        request.topicData()
                .forEach(only -> only.setPartitionData(IntStream.range(0, 12_000)
                        .mapToObj(index ->
                                new PartitionProduceData().setIndex(index).setRecords(records))
                        .toList()));
        try (var _ = gatewayRig
                        .startGateway(port, gatewayRig.newProfile(0, gatewayRig.name("app")))
                        .awaitOutput("ready:");
                var hostile = new RawKafkaClient(port)) {
            hostile.send(RawKafkaClient.encode(request, (short) 9));
            Thread.sleep(2_000);

            // As many as a gateway can have threads, since connections are dealt to those in turn.
            for (int n = 0; n < 8; n++) {
                try (var other = new RawKafkaClient(port)) {
                    other.sendBatch(topic, RawKafkaClient.records(Compression.NONE, 2 + n, 0, 0, "honest"));
                    var answer = new FutureTask<>(other::receiveOutcome);
                    Thread.startVirtualThread(answer);
                    assertThat(answer).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Integer.toString(n));
                }
            }
        }
    }
}
