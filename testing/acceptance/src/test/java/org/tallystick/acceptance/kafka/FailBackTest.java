package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.model.Message;

/** Clients that list both addresses follow the app from one gateway to the other, and back. */
@SuppressWarnings("NullAway.Init")
class FailBackTest {
    private static final Duration WAIT = Duration.ofSeconds(90);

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

    private final String topic = gatewayRig.topic(1);
    private final Path app = gatewayRig.newProfile(0, gatewayRig.name("app"));
    private final int[] ports = {GatewayRig.freePort(), GatewayRig.freePort()};
    private final String both = "127.0.0.1:" + ports[0] + ",127.0.0.1:" + ports[1];

    @Test
    void librdkafkaDoes() throws InterruptedException {
        // Without -E, kcat exits as soon as all of its brokers are down. It waits for a whole block of its input.
        try (var kcat = gatewayRig.kcat("-P -E -X enable.idempotence=true -b " + both + " -t " + topic)) {
            failOverAndBack(value -> kcat.type(value + "\n".repeat(4096)));
        }
    }

    @Test
    void theJavaClientDoes() throws InterruptedException {
        try (var producer = gatewayRig.producer("bootstrap.servers=" + both)) {
            failOverAndBack(value -> producer.send(new ProducerRecord<>(topic, value)));
        }
    }

    @Test
    void kafkajsDoes() throws InterruptedException {
        try (var kafkajs = gatewayRig.kafkajs("idempotent.js", both, topic, "patient")) {
            failOverAndBack(value -> kafkajs.type(value + "\n"));
        }
    }

    /** It lends out its sequence numbers under a lock for each broker, so with two a retry could get new ones. */
    @Test
    void andItTakesBothGatewaysForOneBroker() throws IOException {
        try (var _ = gatewayRig.startGateway(ports[0], app).awaitOutput("ready:");
                var atOne = new RawKafkaClient(ports[0]);
                var atAnother = new RawKafkaClient(gatewayRig.port)) {
            assertThat(atOne.askForBrokerId()).isEqualTo(atAnother.askForBrokerId());
        }
    }

    /** It gives its name on its first connection only. */
    @Test
    void kafkaPythonIsShownTheSameBrokerOnAllItsConnections() throws IOException {
        try (var first = new RawKafkaClient(gatewayRig.port);
                var second = new RawKafkaClient(gatewayRig.port)) {
            first.introduceAs("kafka-python");

            assertThat(first.askForBrokerId()).isEqualTo(second.askForBrokerId());
        }
    }

    private void failOverAndBack(Consumer<String> send) throws InterruptedException {
        List<String> stages = List.of("at the first", "at the second", "at the first again");
        for (int stage = 0; stage < stages.size(); stage++) {
            try (var _ = gatewayRig.startGateway(ports[stage % 2], app).awaitOutput("ready:")) {
                send.accept(stages.get(stage));
                for (Instant end = Instant.now().plus(WAIT);
                        gatewayRig.log(topic).size() <= stage && Instant.now().isBefore(end); ) {
                    Thread.sleep(200);
                }
                assertThat(gatewayRig.log(topic)).map(Message::text).isEqualTo(stages.subList(0, stage + 1));
            }
        }
    }
}
