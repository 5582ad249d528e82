package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.ledger.log.Limits;

/** Whatever strangers and other users do, a real client gets in, produces and consumes. */
@SuppressWarnings("NullAway.Init")
class GatewayFloodsTest {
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

    private final List<AutoCloseable> held = new ArrayList<>();
    private final int port = GatewayRig.freePort();
    private final String ana = gatewayRig.name("ana");
    private final String mallory = gatewayRig.name("mallory");

    @AfterEach
    void letGo() throws Exception {
        for (AutoCloseable each : held) {
            each.close();
        }
    }

    private TallyProcess startWithPasswords() throws IOException {
        gatewayRig.addUser(ana);
        gatewayRig.addUser(mallory);
        return hold(gatewayRig.startGatewayWithPasswords(port));
    }

    private <T extends AutoCloseable> T hold(T open) {
        held.add(open);
        return open;
    }

    private RawKafkaClient connectOverTls(String fromAddress) throws IOException, GeneralSecurityException {
        return hold(gatewayRig.connectOverTls(port, fromAddress));
    }

    private RawKafkaClient logInAsMallory() throws IOException, GeneralSecurityException {
        RawKafkaClient rawKafkaClient = connectOverTls("127.0.0.1");
        rawKafkaClient.beginHandshake();
        rawKafkaClient.sendPassword(mallory, "secret");
        rawKafkaClient.receive();
        return rawKafkaClient;
    }

    /** With large records, and well within the 30 seconds after which sockets that have not logged in are closed anyway. */
    private static void requireServed(String... settings) throws Exception {
        String topic = gatewayRig.topic(1);
        String large = "x".repeat(900_000);
        var all = new ArrayList<>(List.of(settings));
        all.addAll(List.of("max.block.ms=15000", "delivery.timeout.ms=60000", "auto.offset.reset=earliest"));
        try (var producer = gatewayRig.producer(all.toArray(String[]::new));
                var consumer = gatewayRig.consumer(all.toArray(String[]::new))) {
            for (int n = 0; n < 5; n++) {
                producer.send(new ProducerRecord<>(topic, large)).get();
            }
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            assertThat(GatewayRig.poll(consumer, 5)).map(ConsumerRecord::value).containsOnly(large);
        }
    }

    @Test
    void silentSocketsFromTheSameAddressKeepNobodyOut() throws Exception {
        startWithPasswords();
        for (int n = 0; n < 4_500; n++) {
            hold(new RawKafkaClient(port));
            hold(new RawKafkaClient(gatewayRig.port));
        }

        requireServed(gatewayRig.loginAs(ana, port));
        requireServed();
    }

    @Test
    void socketsThatBeginARequestAndFallSilentKeepNobodyOut() throws Exception {
        for (int n = 0; n < 4_500; n++) {
            hold(new Socket("127.0.0.1", gatewayRig.port)).getOutputStream().write(new byte[] {1, 0, 0, 0, 0});
        }

        requireServed();
    }

    @Test
    void guessesFromAnotherAddressDoNotHoldUpALogin() throws Exception {
        startWithPasswords();
        // The app's first login takes longer, as it claims the app.
        logInAsMallory();
        var guessers = new ArrayList<RawKafkaClient>();
        for (int n = 0; n < 400; n++) {
            guessers.add(connectOverTls("127.0.0.9"));
            guessers.getLast().beginHandshake();
        }
        for (RawKafkaClient guesser : guessers) {
            guesser.sendPassword(ana, "a guess");
        }

        logInAsMallory();
        assertThat(guessers.stream().filter(RawKafkaClient::isQuiet))
                .as("guesses that still wait")
                .hasSizeGreaterThan(100);
    }

    @Test
    void oneUserCannotTakeTheMemoryWithUnfinishedRequests() throws Exception {
        TallyProcess gateway = startWithPasswords();
        for (int bytes : List.of(16 * Limits.MIB, Limits.MIB, 64 * Limits.KIB)) {
            for (int n = 0; n < 50; n++) {
                try {
                    logInAsMallory().sendUnfinished(bytes);
                } catch (IOException closed) {
                    // That is the defence.
                }
            }
        }

        requireServed(gatewayRig.loginAs(ana, port));
        assertThat(gateway.errorOutput())
                .doesNotContain("OutOfMemoryError")
                .contains(mallory + " holds its whole share");
    }

    @Test
    void oneUserCannotTakeTheMemoryWithWhatIsReadAheadForIt() throws Exception {
        String topic = gatewayRig.topic(1);
        try (var producer = gatewayRig.producer()) {
            IntStream.range(0, 300).forEach(_ -> producer.send(new ProducerRecord<>(topic, "x".repeat(100_000))));
        }
        TallyProcess gateway = startWithPasswords();
        var fetch = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(5_000)
                .setTopics(List.of(new FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1)))));
        for (int n = 0; n < 45; n++) {
            try {
                RawKafkaClient rawKafkaClient = logInAsMallory();
                rawKafkaClient.send(RawKafkaClient.encode(fetch, (short) 12));
                rawKafkaClient.receive();
            } catch (IOException closed) {
                // That is the defence.
            }
        }

        requireServed(gatewayRig.loginAs(ana, port));
        try (var consumer = gatewayRig.consumer(gatewayRig.loginAs(ana, port, "auto.offset.reset=earliest"))) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            assertThat(GatewayRig.poll(consumer, 300)).hasSize(300);
        }
        assertThat(gateway.errorOutput()).doesNotContain("OutOfMemoryError");
    }

    @Test
    void oneUserCannotTakeTheMemoryWithConsumersThatOutliveTheirConnections() throws Exception {
        TallyProcess gateway = startWithPasswords();
        RawKafkaClient rawKafkaClient = logInAsMallory();
        // The gateway stops reading from a client that leaves its answers unread.
        Thread.startVirtualThread(rawKafkaClient::discardAnswers);
        try {
            for (int n = 0; n < 1_000; n++) {
                var join = new JoinGroupRequestData()
                        .setGroupId(gatewayRig.name("group"))
                        // Any other consumer would first be told to come back with an ID.
                        .setGroupInstanceId("static")
                        .setProtocolType("consumer")
                        .setSessionTimeoutMs(600_000)
                        .setRebalanceTimeoutMs(600_000);
                join.protocols()
                        .add(new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[600_000]));
                rawKafkaClient.send(RawKafkaClient.encode(join, (short) 9));
            }
        } catch (IOException closed) {
            // That is the defence.
        }

        requireServed(gatewayRig.loginAs(ana, port));
        assertThat(gateway.errorOutput())
                .doesNotContain("OutOfMemoryError")
                .contains(mallory + " holds its whole share");
    }
}
