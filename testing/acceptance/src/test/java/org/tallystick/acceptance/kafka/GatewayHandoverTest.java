package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.client.NarrowLink;
import org.tallystick.client.model.Message;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.RosterFile;
import org.tallystick.knownbugs.KnownBug;

/** An app passes between gateways that both still run, or that cannot see each other. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
@Timeout(100)
class GatewayHandoverTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    private final Path app = rig.newProfile(0, rig.name("app"));
    private final int one = GatewayRig.freePort();
    private final int other = GatewayRig.freePort();
    private final String cluster = "--cluster 127.0.0.1:" + one + ",127.0.0.1:" + other;
    private final String atTheFirst = "bootstrap.servers=127.0.0.1:" + one;

    @BeforeAll
    static void start() {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void gatewaysWhoseProbesAreRefusedLeaveTheAppWithOneOfThem() throws Exception {
        String options = "--advertise " + LossyRelay.HOST + " " + cluster.replace("127.0.0.1", LossyRelay.HOST);
        try (var toFirst = new PortForward(one);
                var toSecond = new PortForward(other);
                var first = rig.startGateway(one, app, options).awaitOutput("ready:");
                var second = rig.startGateway(other, app, options).awaitOutput("ready:")) {
            first.awaitOutput("is running");
            second.awaitOutput("is running");

            toFirst.refuse();
            toSecond.refuse();
            first.awaitOutput("has taken over");
            Thread.sleep(Duration.ofSeconds(8));

            assertThat((first.errorOutput() + second.errorOutput()).lines())
                    .filteredOn(line -> line.contains("This gateway serves"))
                    .hasSize(2);
            assertThat(List.of(leaderNamedBy(one), leaderNamedBy(other))).containsOnly(other);
        }
    }

    @Test
    void aJavaProducersSecondBatchDoesNotOvertakeAFirstThatIsStuckAtAFrozenHolder() throws Exception {
        String topic = rig.topic(2);
        String unseen = rig.topic(1);
        try (var first = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                var second = rig.startGateway(other, app, cluster).awaitOutput("ready:")) {
            first.awaitOutput("is running");
            try (var producer = rig.producer(
                    atTheFirst,
                    "request.timeout.ms=10000",
                    "delivery.timeout.ms=30000",
                    "max.in.flight.requests.per.connection=2")) {
                producer.send(new ProducerRecord<>(topic, 0, null, "elsewhere")).get();
                first.signal("STOP");
                var stuck = producer.send(new ProducerRecord<>(topic, 1, null, "first"));
                second.awaitOutput("This gateway serves");
                producer.send(new ProducerRecord<>(topic, 0, null, "stuck too"));
                Thread.sleep(200);
                // Its connection to the frozen holder is full now, so it asks the other who leads.
                producer.partitionsFor(unseen);
                assertThat(stuck).isNotDone();

                var behind = producer.send(new ProducerRecord<>(topic, 1, null, "second"));

                assertThat(behind.get().offset()).isOne();
                assertThat(stuck.get().offset()).isZero();
            }
        }
        assertThat(rig.log(topic)).map(Message::text).containsExactly("elsewhere", "stuck too", "first", "second");
    }

    /** A client keeps the list of brokers for five minutes. One that lacked the only survivor would be stranded. */
    @Test
    void aClientThatAskedWhileTheStandbyStalledStillFindsIt() throws Exception {
        String topic = rig.topic(1);
        try (var first = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                var second = rig.startGateway(other, app, cluster).awaitOutput("ready:")) {
            first.awaitOutput("is running");
            second.signal("STOP");
            first.awaitOutput("does not answer");
            try (var producer = rig.producer(atTheFirst, "request.timeout.ms=10000", "delivery.timeout.ms=25000")) {
                producer.partitionsFor(topic);
                first.signal("KILL");
                second.signal("CONT");

                assertThat(producer.send(new ProducerRecord<>(topic, "found"))
                                .get()
                                .offset())
                        .isZero();
            }
        }
    }

    /** With the default pause it can connect to the frozen holder again and again before it asks another gateway. */
    @Test
    void aQuietJavaProducerWithTheGuidesSettingsLeavesAFrozenHolderAtItsFirstTimeout() throws Exception {
        String topic = rig.topic(1);
        try (var first = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                var _ = rig.startGateway(other, app, cluster).awaitOutput("ready:")) {
            first.awaitOutput("is running");
            try (var producer = rig.producer(
                    atTheFirst, "request.timeout.ms=8000", "delivery.timeout.ms=15500", "reconnect.backoff.ms=500")) {
                producer.send(new ProducerRecord<>(topic, "before")).get();
                first.signal("STOP");

                assertThat(producer.send(new ProducerRecord<>(topic, "after"))
                                .get()
                                .offset())
                        .isOne();
            }
        }
    }

    /** With these pauses, one that is refused by the gateway that is down asks no other. Each would choose that at even odds. */
    @Test
    void soDoManyWhileAThirdGatewayIsDown() throws Exception {
        String topic = rig.topic(1);
        String ofThree = cluster + ",127.0.0.1:" + GatewayRig.freePort();
        var producers = new ArrayList<KafkaProducer<String, String>>();
        try (var first = rig.startGateway(one, app, ofThree).awaitOutput("ready:");
                var second = rig.startGateway(other, app, ofThree).awaitOutput("ready:")) {
            first.awaitOutput("is running");
            for (int n = 0; n < 12; n++) {
                producers.add(rig.producer(
                        atTheFirst,
                        "request.timeout.ms=10000",
                        "delivery.timeout.ms=40000",
                        "reconnect.backoff.ms=2000",
                        "reconnect.backoff.max.ms=2000",
                        "retry.backoff.ms=4000",
                        "retry.backoff.max.ms=4000"));
            }
            sendWithEach(producers, topic);
            first.signal("STOP");
            second.awaitOutput("This gateway serves");

            sendWithEach(producers, topic);
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    private static void sendWithEach(List<KafkaProducer<String, String>> producers, String topic) {
        assertThat(producers.stream()
                        .map(producer -> producer.send(new ProducerRecord<>(topic, "pay")))
                        .toList())
                .allSatisfy(sent -> assertThat(sent).succeedsWithin(GatewayRig.PATIENCE));
    }

    /** It has no connection to the standby, and its question for the leader times out too. It connects again before it asks again. */
    @KnownBug("KC-18")
    @Test
    void soDoesOneThatPausesLongerBetweenTriesThanBetweenConnections() throws Exception {
        String topic = rig.topic(2);
        try (var first = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                var producer = rig.producer(
                        atTheFirst,
                        "request.timeout.ms=8000",
                        "delivery.timeout.ms=15500",
                        "metadata.max.age.ms=2000",
                        "retry.backoff.ms=5000")) {
            producer.send(new ProducerRecord<>(topic, "before")).get();
            try (var _ = rig.startGateway(other, app, cluster).awaitOutput("ready:")) {
                first.signal("STOP");

                var stuck = producer.send(new ProducerRecord<>(topic, 0, null, "stuck"));
                Thread.sleep(Duration.ofSeconds(9));
                producer.send(new ProducerRecord<>(topic, 1, null, "in the pause"));

                assertThat(stuck).succeedsWithin(GatewayRig.PATIENCE);
            }
        }
    }

    @Test
    void aJavaProducerThatHasBeenForgottenGoesOnFromItsNumberAtTheSecondTry() throws Exception {
        String topic = rig.topic(1);
        MemoryRecords batch = RawKafkaClient.records(Compression.NONE, 1, 0, 40, "after a long pause");
        try (var _ = rig.startGateway(one, app, cluster).awaitOutput("ready:");
                var client = new RawKafkaClient(one)) {
            client.introduceAs("apache-kafka-java");

            assertThat(client.produce(topic, batch)).isEqualTo("NOT_ENOUGH_REPLICAS");
            assertThat(client.produce(topic, batch)).isEqualTo("0");
        }
    }

    @Test
    void aHolderThatIsCutOffFromTheExchangeIsReplacedAndSendsItsClientsThere() throws Exception {
        Path farApp = folder.resolve("far.profile");
        Path farRoster = folder.resolve("far-roster.json");
        try (var line = new NarrowLink(1 << 30)) {
            ClientProfile far = line.behind(ClientProfile.read(app));
            RosterFile.write(farRoster, far.roster());
            far.write(farApp, farRoster);
            try (var first = rig.startGateway(one, farApp, cluster).awaitOutput("ready:");
                    var second = rig.startGateway(other, app, cluster).awaitOutput("ready:");
                    var load = new GroupLoad(rig, rig.topic(4), atTheFirst, "request.timeout.ms=4000")) {
                load.runFor("no fault", Duration.ofSeconds(2));

                line.cut();
                load.runFor("the holder is cut off, and requests time out after 4 s", Duration.ofSeconds(10));

                load.assertThatAllIsLoggedOnceAndReadByOneOwner();
                assertThat(second.hasSaid("This gateway serves")).isTrue();
                assertThat(first.hasSaid("has taken over"))
                        .as("it has heard of that")
                        .isFalse();
                assertThat(leaderNamedBy(one)).isEqualTo(other);
            }
        }
    }

    private static int leaderNamedBy(int port) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            return client.askForBroker().port();
        }
    }
}
