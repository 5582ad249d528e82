package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** Producers that live longer than any publisher ID, and more of them than a partition has room for. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class IdempotentProducersTest {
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

    private final Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
    private final int port = GatewayRig.freePort();
    private final String bootstrap = "bootstrap.servers=127.0.0.1:" + port;

    /** Its publisher IDs live for ten seconds, and are forgotten five seconds later. */
    private TallyProcess startForgetfulGateway() {
        return gatewayRig.startGateway(port, app, "--producer-idle 5").awaitOutput("ready:");
    }

    private static void awaitLogged(String topic, int count, TallyProcess kcat, TallyProcess kafkajs) {
        GatewayRig.until(topic + " had " + count + " messages", () -> {
            assertThat(kcat.errorOutput()).doesNotContainIgnoringCase("fatal").doesNotContain("terminating");
            assertThat(kafkajs.errorOutput()).isEmpty();
            return gatewayRig.log(topic).size() >= count;
        });
    }

    @Test
    void everyClientCarriesOnAfterItsPublisherIdHasExpiredAndAfterItIsForgotten() throws Exception {
        String topic = gatewayRig.topic(1);
        var expected = new ArrayList<String>();
        TallyProcess gateway = startForgetfulGateway();
        // Without -E, kcat exits as soon as its only broker is down.
        try (var java = gatewayRig.producer(bootstrap);
                var kcat = gatewayRig.kcat("-P -E -X enable.idempotence=true -b 127.0.0.1:" + port + " -t " + topic);
                var kafkajs = gatewayRig.kafkajs("idempotent.js", "127.0.0.1:" + port, topic)) {
            for (String stage : List.of("new", "expired", "expired and restarted", "forgotten and restarted")) {
                if (!stage.equals("new")) {
                    Thread.sleep(stage.startsWith("forgotten") ? 16_000 : 10_000);
                }
                if (stage.endsWith("restarted")) {
                    gateway.close();
                    gateway = startForgetfulGateway();
                }
                // Enough to take over whatever the three sleepers had.
                for (int n = 0; n < 3 && !stage.equals("new"); n++) {
                    try (var passerBy = gatewayRig.producer(bootstrap)) {
                        passerBy.send(new ProducerRecord<>(topic, "another " + stage))
                                .get();
                        expected.add("another " + stage);
                    }
                }
                java.send(new ProducerRecord<>(topic, "java " + stage)).get();
                // kcat waits for a whole block of its input.
                kcat.type("kcat " + stage + "\n".repeat(4096));
                kafkajs.type("kafkajs " + stage + "\n");
                List.of("java ", "kcat ", "kafkajs ").forEach(client -> expected.add(client + stage));
                awaitLogged(topic, expected.size(), kcat, kafkajs);
            }
            kcat.finish().succeeded();
            kafkajs.finish().succeeded();
        } finally {
            gateway.close();
        }
        assertThat(gatewayRig.log(topic)).map(Message::text).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void busyProducersAreExactlyOnceWhileTheirIdsExpireAndTheGatewayIsKilled() throws Exception {
        String topic = gatewayRig.topic(1);
        // More than the gateway has IDs for, so they also take them from each other.
        List<KafkaProducer<String, String>> producers = IntStream.range(0, 12)
                .mapToObj(_ -> gatewayRig.producer(bootstrap))
                .toList();
        var sent = new ArrayList<Future<RecordMetadata>>();
        try {
            for (int life = 0; life < 3; life++) {
                try (var _ =
                        gatewayRig.startGateway(port, app, "--producer-idle 10").awaitOutput("ready:")) {
                    for (int round = 0; round < 600; round++) {
                        producers.forEach(producer ->
                                sent.add(producer.send(new ProducerRecord<>(topic, "message " + sent.size()))));
                        Thread.sleep(20);
                    }
                    if (life == 2) {
                        producers.forEach(KafkaProducer::flush);
                    }
                }
            }
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }

        assertLoggedOnceInOrder(topic, sent, producers.size());
    }

    /** The producers have sent in turn. */
    private static void assertLoggedOnceInOrder(String topic, List<Future<RecordMetadata>> sent, int producers)
            throws InterruptedException, ExecutionException {
        List<Message> log = gatewayRig.log(topic);
        assertThat(log).hasSize(sent.size());
        for (int n = 0; n < sent.size(); n++) {
            int offset = (int) sent.get(n).get().offset();
            assertThat(log.get(offset).text()).isEqualTo("message " + n);
            assertThat(offset)
                    .isGreaterThan(
                            n < producers
                                    ? -1
                                    : (int) sent.get(n - producers).get().offset());
        }
    }

    /** A record that is too large fails, and its producer then raises its epoch and renumbers what it has in flight. */
    @Test
    void producersAreExactlyOnceWhileFrozenGatewaysAreReplacedAndEpochsRiseAndTwoMembersLie() throws Exception {
        String topic = gatewayRig.topic(1);
        int[] ports = {port, GatewayRig.freePort()};
        List<KafkaProducer<String, String>> producers = IntStream.range(0, 12)
                .mapToObj(_ -> gatewayRig.producer(
                        bootstrap + ",127.0.0.1:" + ports[1], "request.timeout.ms=2000", "max.request.size=2000000"))
                .toList();
        var sent = new ArrayList<Future<RecordMetadata>>();
        TallyProcess gateway =
                gatewayRig.startGateway(port, app, "--producer-idle 30").awaitOutput("ready:");
        List<ActiveFault> lies =
                List.of(gatewayRig.exchange.begin(Fault.STALE, 0), gatewayRig.exchange.begin(Fault.EQUIVOCATE, 1));
        try {
            for (int life = 1; life <= 4; life++) {
                int awaited = sent.size() + 100 * producers.size();
                for (int round = 0; sent.size() <= awaited || !sent.get(awaited).isDone(); round++) {
                    producers.forEach(
                            producer -> sent.add(producer.send(new ProducerRecord<>(topic, "message " + sent.size()))));
                    if (round % 50 == 0) {
                        producers
                                .get((round / 50 + life) % producers.size())
                                .send(new ProducerRecord<>(topic, "x".repeat(1_500_000)));
                    }
                    Thread.sleep(20);
                }
                try (TallyProcess frozen = gateway) {
                    frozen.signal("STOP");
                    gateway = gatewayRig
                            .startGateway(ports[life % 2], app, "--producer-idle 30")
                            .awaitOutput("ready:");
                    frozen.signal("CONT");
                    frozen.awaitExit().failedSaying("has taken over");
                }
            }
            producers.forEach(KafkaProducer::flush);
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
            gateway.close();
            lies.forEach(ActiveFault::end);
        }
        gatewayRig.exchange.awaitCurrent();
        assertLoggedOnceInOrder(topic, sent, producers.size());
    }

    @Test
    void anyNumberOfShortLivedProducersTakeAFewIdsAndAreAllRecognisedAfterARestart() throws Exception {
        String topic = gatewayRig.topic(1);
        int count = 1_200;
        List<String> offsets;
        try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
            offsets = sendOneBatchEach(topic, count);
        }
        assertThat(offsets)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, count).mapToObj(Integer::toString).toList());

        try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:");
                var producer = gatewayRig.producer(bootstrap)) {
            assertThat(producer.send(new ProducerRecord<>(topic, "new")).get().offset())
                    .isEqualTo(count);
            assertThat(sendOneBatchEach(topic, count)).isEqualTo(offsets);
        }
        List<Message> log = gatewayRig.log(topic);
        assertThat(log).hasSize(count + 1);
        assertThat(log.stream().map(Message::publisher).distinct())
                .hasSizeLessThan(10)
                .noneMatch(id -> id.isNamed());
    }

    /** By hand, because a real producer takes too long to start. */
    private List<String> sendOneBatchEach(String topic, int producers) throws InterruptedException, ExecutionException {
        try (var threads = Executors.newFixedThreadPool(16)) {
            List<Future<String>> answers = IntStream.range(0, producers)
                    .mapToObj(producer -> threads.submit(() -> {
                        try (var rawKafkaClient = new RawKafkaClient(port)) {
                            return rawKafkaClient.produce(
                                    topic, RawKafkaClient.records(Compression.NONE, producer, 0, 0, "the same"));
                        }
                    }))
                    .toList();
            var offsets = new ArrayList<String>();
            for (Future<String> answer : answers) {
                offsets.add(answer.get());
            }
            return offsets;
        }
    }
}
