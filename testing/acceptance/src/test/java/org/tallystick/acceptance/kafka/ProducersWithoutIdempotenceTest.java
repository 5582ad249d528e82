package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.client.model.Message;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** Their batches have no numbers, so only the gateway's own care keeps them in order and single. That is librdkafka's default. */
@SuppressWarnings("NullAway.Init")
class ProducersWithoutIdempotenceTest {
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

    private final String topic = gatewayRig.topic(1);

    @Test
    void aBatchThatWantsNoAnswerClosesItsConnectionIfItFails() throws IOException {
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            sendWithoutAcks(client, topic);
            assertThat(client.produce(topic, batchOf("answered"))).isEqualTo("1");

            sendWithoutAcks(client, "no-such-topic");

            assertThatThrownBy(client::askForBrokerId).isInstanceOf(IOException.class);
        }
    }

    @Test
    void acksOfTwoAndATimestampInNanosecondsAreRefusedAsKafkaRefusesThem() throws IOException {
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            client.send(RawKafkaClient.encode(
                    RawKafkaClient.batchOf(topic, batchOf("a")).setAcks((short) 2), (short) 9));
            assertThat(client.receiveOutcome()).isEqualTo("INVALID_REQUIRED_ACKS");

            var record = new SimpleRecord(System.currentTimeMillis() * 1_000_000, new byte[1]);
            assertThat(client.produce(topic, MemoryRecords.withRecords(Compression.NONE, record)))
                    .isEqualTo("INVALID_TIMESTAMP");

            assertThat(client.produce(topic, batchOf("b"))).isEqualTo("0");
        }
    }

    @Test
    void aRecordThatIsSentAgainAndAgainInAnOutageIsRefusedAndThenLoggedOnce() throws Exception {
        try (var producer = gatewayRig.producer("enable.idempotence=false", "request.timeout.ms=10000");
                var client = new RawKafkaClient(gatewayRig.port);
                var unanswered = new RawKafkaClient(gatewayRig.port)) {
            producer.send(new ProducerRecord<>(topic, "before")).get();
            Future<RecordMetadata> sent;
            ActiveFault outage = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                Thread.sleep(4_000);
                sent = producer.send(new ProducerRecord<>(topic, "pay 4711"));
                sendWithoutAcks(unanswered, topic);
                Thread.sleep(22_000);

                assertThat(client.produce(topic, batchOf("given up"))).isEqualTo("NOT_ENOUGH_REPLICAS");
                assertThat(client.produce(topic, RawKafkaClient.records(Compression.NONE, 1, 0, 0, "idempotent")))
                        .isEqualTo("NOT_ENOUGH_REPLICAS");
            } finally {
                outage.end();
            }
            sent.get();
            assertThat(unanswered.produce(topic, batchOf("after"))).isEqualTo("3");
        }
        gatewayRig.exchange.awaitCurrent();

        assertThat(gatewayRig.log(topic))
                .map(Message::text)
                .containsExactlyInAnyOrder("before", "pay 4711", "unanswered", "after");
    }

    /** Kafka's Java client sends refused batches again in reverse. */
    @Test
    void aJavaProducerKeepsItsOrderThroughAStallThatIsShorterThanItsTimeout() throws Exception {
        List<String> payments =
                IntStream.range(0, 32).mapToObj(number -> "pay " + number).toList();
        try (var producer = gatewayRig.producer("enable.idempotence=false", "request.timeout.ms=100000")) {
            producer.send(new ProducerRecord<>(topic, "before")).get();
            ActiveFault stall = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                Thread.sleep(4_000);
                for (String payment : payments) {
                    producer.send(new ProducerRecord<>(topic, payment));
                    Thread.sleep(250);
                }
            } finally {
                stall.end();
            }
            producer.flush();
            gatewayRig.exchange.awaitCurrent();

            assertThat(gatewayRig.log(topic).stream().skip(1))
                    .map(Message::text)
                    .isEqualTo(payments);
            // An even number of retries would have restored the order by luck.
            assertThat(GatewayRig.retriesOf(producer)).isZero();
        }
    }

    /**
     * It unpacks to more than the user's share of the memory, and than its allowance for a second. Of the large batches, the share has
     * room for one and a half. So the second is read while memory is to spare, and must then wait.
     */
    @ParameterizedTest
    @CsvSource({"250, 1", "7, 45"})
    void aBulkLoadIsSlowedDownByAStallAndNoBatchIsRefused(int batches, int documents) throws Exception {
        try (var client = new RawKafkaClient(gatewayRig.port)) {
            assertThat(client.produce(
                            topic, documentsOf(0, documents, Compression.zstd().build())))
                    .isEqualTo("0");
            ActiveFault stall = gatewayRig.exchange.begin(Fault.PAUSE, 4, 5, 6);
            try {
                for (int number = 1; number < batches; number++) {
                    client.sendBatch(
                            topic,
                            documentsOf(number, documents, Compression.zstd().build()));
                }
                Thread.sleep(1_000);
            } finally {
                stall.end();
            }

            for (int number = 1; number < batches; number++) {
                assertThat(client.receiveOutcome()).isEqualTo(Integer.toString(number * documents));
            }
        }
        gatewayRig.exchange.awaitCurrent();
    }

    /** Their requests alone come to more than the user's share of the memory. */
    @Test
    void norIsAnyOfManyProducersThatSendAtOnce() throws Exception {
        var outcomes = new ArrayList<Future<String>>();
        MemoryRecords document = documentsOf(0, 1, Compression.NONE);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int n = 0; n < 200; n++) {
                outcomes.add(threads.submit(() -> {
                    try (var client = new RawKafkaClient(gatewayRig.port)) {
                        return client.produce(topic, document);
                    }
                }));
            }
        }

        assertThat(outcomes).map(Future::get).doesNotHaveDuplicates().allMatch(offset -> offset.matches("\\d+"));
    }

    private static void sendWithoutAcks(RawKafkaClient client, String topic) throws IOException {
        client.send(RawKafkaClient.encode(
                RawKafkaClient.batchOf(topic, batchOf("unanswered")).setAcks((short) 0), (short) 9));
    }

    private static MemoryRecords batchOf(String value) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(StandardCharsets.UTF_8)));
    }

    private static MemoryRecords documentsOf(int number, int count, Compression codec) {
        var document =
                new SimpleRecord(ByteBuffer.allocate(700_000).putInt(number).array());
        return MemoryRecords.withRecords(
                codec, Collections.nCopies(count, document).toArray(SimpleRecord[]::new));
    }
}
