package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Register;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Message;
import org.tallystick.faults.ActiveFault;
import org.tallystick.faults.control.Fault;

/** One gateway at a time serves an app: a second is refused while the first answers, and takes over when it does not. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class SecondGatewayTest {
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
    private final int firstPort = GatewayRig.freePort();

    private static String at(int... ports) {
        return "bootstrap.servers="
                + String.join(
                        ",",
                        IntStream.of(ports)
                                .mapToObj(port -> "127.0.0.1:" + port)
                                .toList());
    }

    @Test
    void aSecondGatewayIsRefusedAndAGroupThatNamesBothStaysWhole() throws Exception {
        String topic = gatewayRig.topic(2);
        try (var _ = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:");
                var producer = gatewayRig.producer(at(firstPort))) {
            int secondPort = GatewayRig.freePort();
            var sent = new ArrayList<Future<RecordMetadata>>();
            try (var second = gatewayRig.startGateway(secondPort, app)) {
                GatewayRig.until("the second gateway had decided", () -> {
                    sent.add(producer.send(
                            new ProducerRecord<>(topic, sent.size() % 2, null, "message " + sent.size())));
                    producer.flush();
                    return second.hasSaid("bootstrap.servers") || second.hasSaid("already serves");
                });
                assertThat(second.hasSaid("bootstrap.servers")).isFalse();
                second.awaitExit().failedSaying("Another gateway already serves", ":" + firstPort);
            }

            var seen = new ArrayList<String>();
            String[] settings = {at(secondPort, firstPort), "group.id=billing", "auto.offset.reset=earliest"};
            try (var one = gatewayRig.consumer(settings);
                    var other = gatewayRig.consumer(settings)) {
                List.of(one, other).forEach(each -> each.subscribe(List.of(topic)));
                GatewayRig.until("they shared the partitions and had read all", () -> {
                    List.of(one, other)
                            .forEach(each ->
                                    each.poll(Duration.ofMillis(50)).forEach(record -> seen.add(record.value())));
                    return one.assignment().size() == 1 && other.assignment().size() == 1 && seen.size() >= sent.size();
                });
            }
            assertThat(seen).containsExactlyInAnyOrderElementsOf(GatewayRig.messages(0, sent.size()));
        }
    }

    @Test
    void aProducerFailsOverToAGatewayAtAnotherAddressWithNothingFailedOrDoubled() throws Exception {
        String topic = gatewayRig.topic(2);
        var sent = new ArrayList<Future<RecordMetadata>>();
        try (var first = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:")) {
            int secondPort = GatewayRig.freePort();
            try (var producer = gatewayRig.producer(at(firstPort, secondPort))) {
                for (int n = 0; n < 20_000; n++) {
                    sent.add(producer.send(new ProducerRecord<>(topic, n % 2, null, "message " + n)));
                }
                sent.get(2_000).get();
                first.signal("KILL");
                try (var _ = gatewayRig.startGateway(secondPort, app).awaitOutput("ready:")) {
                    producer.flush();
                }
            }
        }

        for (int n = 0; n < sent.size(); n++) {
            assertThat(sent.get(n).get().offset()).isEqualTo(n / 2);
        }
        assertThat(gatewayRig.log(topic)).hasSize(sent.size());
    }

    @Test
    void ofTwoStandbysThatAreRestartedWheneverTheyAreRefusedOneTakesOver() throws Exception {
        gatewayRig.startGateway(firstPort, app).awaitOutput("ready:").close();
        int[] ports = {GatewayRig.freePort(), GatewayRig.freePort()};
        TallyProcess[] standbys = {gatewayRig.startGateway(ports[0], app), gatewayRig.startGateway(ports[1], app)};
        try {
            int refusals = 0;
            int turn = 0;
            for (; !standbys[turn].hasSaid("bootstrap.servers"); turn = 1 - turn) {
                if (standbys[turn].hasSaid("already serves")) {
                    assertThat(++refusals).as("refusals while nobody serves").isLessThan(10);
                    standbys[turn].close();
                    standbys[turn] = gatewayRig.startGateway(ports[turn], app);
                }
                Thread.sleep(20);
            }

            standbys[1 - turn].awaitExit().failedSaying("already serves", ":" + ports[turn]);
            try (var producer = gatewayRig.producer(at(ports))) {
                assertThat(producer.send(new ProducerRecord<>(gatewayRig.topic(1), "served"))
                                .get()
                                .offset())
                        .isZero();
            }
        } finally {
            List.of(standbys).forEach(TallyProcess::close);
        }
    }

    @Test
    void aGatewayThatWasFrozenAndReplacedStopsAndCommitsNothing() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        gatewayRig.produce(partition.topic(), 0, 10);
        try (var first = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:");
                var stale = gatewayRig.consumer(at(firstPort), "group.id=billing", "enable.auto.commit=false")) {
            stale.assign(List.of(partition));
            stale.commitSync(Map.of(partition, new OffsetAndMetadata(1)));
            first.signal("STOP");
            stale.commitAsync(Map.of(partition, new OffsetAndMetadata(2)), null);

            int secondPort = GatewayRig.freePort();
            try (var _ = gatewayRig.startGateway(secondPort, app).awaitOutput("ready:");
                    var current = gatewayRig.consumer(at(secondPort), "group.id=billing", "enable.auto.commit=false")) {
                current.subscribe(List.of(partition.topic()));
                assertThat(GatewayRig.poll(current, 9).getFirst().offset()).isEqualTo(1);
                first.signal("CONT");

                assertThatThrownBy(() ->
                                stale.commitSync(Map.of(partition, new OffsetAndMetadata(3)), Duration.ofSeconds(5)))
                        .isInstanceOf(KafkaException.class);
                first.awaitExit().failedSaying("has taken over", ":" + secondPort);
                assertThat(current.committed(current.assignment())).containsEntry(partition, new OffsetAndMetadata(1));
                current.commitSync();
            } finally {
                stale.close(CloseOptions.timeout(Duration.ZERO));
            }
        }
    }

    /** A producer takes that answer for proof that the batch is not logged, and sends it again under new numbers. */
    @Test
    void aGatewayThatWasFrozenAndReplacedDoesNotCallALoggedBatchOutOfOrder() throws Exception {
        String topic = gatewayRig.topic(1);
        int secondPort = GatewayRig.freePort();
        try (var first = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:");
                var toFirst = new RawKafkaClient(firstPort)) {
            assertThat(toFirst.produce(topic, batch(0))).isEqualTo("0");
            first.signal("STOP");
            try (var _ = gatewayRig.startGateway(secondPort, app).awaitOutput("ready:");
                    var toSecond = new RawKafkaClient(secondPort)) {
                assertThat(toSecond.produce(topic, batch(1))).isEqualTo("1");
                assertThat(toSecond.produce(topic, batch(2))).isEqualTo("2");

                toFirst.sendBatch(topic, batch(2));
                first.signal("CONT");
                assertThat(outcomeOrHangUp(toFirst)).isIn("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT", "hung up");
                first.awaitExit().failedSaying("has taken over");
            }
        }
    }

    private static MemoryRecords batch(int sequence) {
        return RawKafkaClient.records(Compression.NONE, 1, 0, sequence, "message " + sequence);
    }

    static String outcomeOrHangUp(RawKafkaClient client) {
        try {
            return client.receiveOutcome();
        } catch (IOException e) {
            return "hung up";
        }
    }

    @Test
    void aWriteThatWaitedBehindAFencedOneDoesNotTakeTheRegisterBack() {
        try (Register replaced = gatewayRig.client.register("contested");
                Register successor = gatewayRig.client.register("contested")) {
            replaced.write(new byte[] {1}).join();
            successor.takeOver().join();

            List<CompletableFuture<Void>> late =
                    List.of(replaced.write(new byte[] {2}), replaced.write(new byte[] {3}));

            late.forEach(write -> assertThatThrownBy(write::join).hasCauseInstanceOf(ClientException.class));
            assertThat(successor.read().join()).hasValue(new byte[] {1});
        }
    }

    @Test
    void withoutAQuorumAGatewayStartsAndServesReadersAndItClaimsTheAppOnceThereIsOne() throws Exception {
        var partition = new TopicPartition(gatewayRig.topic(1), 0);
        gatewayRig.produce(partition.topic(), 0, 10);
        ActiveFault outage = gatewayRig.exchange.begin(Fault.CRASH, 4, 5, 6);
        try (var _ = gatewayRig.startGateway(firstPort, app).awaitOutput("ready:");
                var consumer = gatewayRig.consumer(at(firstPort), "auto.offset.reset=earliest");
                var producer = gatewayRig.producer(at(firstPort))) {
            consumer.assign(List.of(partition));
            assertThat(GatewayRig.poll(consumer, 10)).hasSize(10);
            Future<RecordMetadata> sent = producer.send(new ProducerRecord<>(partition.topic(), "patient"));

            outage.end();
            assertThat(sent.get().offset()).isEqualTo(10);
        }
        gatewayRig.exchange.awaitCurrent();
    }

    @Test
    void withPasswordsOnlyTheUsersOfAnAppThatIsServedElsewhereAreTurnedAway() throws Exception {
        String topic = gatewayRig.topic(1);
        gatewayRig.addUser("ana");
        gatewayRig.addUser("ben");
        try (var first = gatewayRig
                .startGateway(firstPort, folder.resolve("ana.profile"))
                .awaitOutput("ready:")) {
            int port = GatewayRig.freePort();
            try (var second = gatewayRig.startGatewayWithPasswords(port)) {
                var turnedAway = new FutureTask<>(() -> sendAs("ana", port, topic));
                Thread.startVirtualThread(turnedAway);
                second.awaitOutput("Another gateway already serves");
                sendAs("ben", port, topic);
                assertThat(turnedAway)
                        .as("a client that is not told that its password is wrong")
                        .isNotDone();
                first.stop();
                turnedAway.get();
            }
        }
        assertThat(gatewayRig.log(topic)).map(Message::publisherApp).containsExactly("ben", "ana");
    }

    private static RecordMetadata sendAs(String user, int port, String topic)
            throws ExecutionException, InterruptedException {
        try (var producer =
                gatewayRig.producer(gatewayRig.loginAs(user, port, "max.block.ms=" + GatewayRig.PATIENCE.toMillis()))) {
            return producer.send(new ProducerRecord<>(topic, "hello")).get();
        }
    }
}
