package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.model.Message;

/** Gateways with one {@code --cluster} serve an app together. The first to start holds it. The delays are printed, and not judged. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
@Timeout(200)
class GatewayClusterTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    private final Path app = rig.newProfile(0, rig.name("app"));
    private final int[] ports = {GatewayRig.freePort(), GatewayRig.freePort(), GatewayRig.freePort()};
    private final List<TallyProcess> gateways = new ArrayList<>();

    @BeforeAll
    static void start() {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @AfterEach
    void stopGateways() {
        gateways.forEach(TallyProcess::close);
    }

    @Test
    void clientsThatKnewOneAddressOutliveTwoKilledGateways() throws Exception {
        String topic = rig.topic(4);
        List<TallyProcess> all = List.of(start(0), start(1), start(2));
        try (var load = new GroupLoad(rig, topic, at(0))) {
            load.runFor("no fault", Duration.ofSeconds(5));
            all.get(0).signal("KILL");
            load.runFor("the holder is killed", Duration.ofSeconds(8));
            all.get(all.get(1).hasSaid("serves customs") ? 1 : 2).signal("KILL");
            load.runFor("its successor is killed", Duration.ofSeconds(8));
            load.assertThatAllIsLoggedOnceAndReadByOneOwner();
        }
    }

    @Test
    void aFrozenHolderIsReplacedStandsByOnceItWakesAndCanTakeOverAgain() throws Exception {
        String topic = rig.topic(4);
        TallyProcess first = start(0);
        TallyProcess second = start(1);
        try (var load = new GroupLoad(rig, topic, at(0), "request.timeout.ms=4000")) {
            load.runFor("no fault", Duration.ofSeconds(5));
            first.signal("STOP");
            load.runFor("the holder is frozen, and requests time out after 4 s", Duration.ofSeconds(10));
            first.signal("CONT");
            first.awaitOutput("has taken over");
            load.runFor("it has woken", Duration.ofSeconds(3));
            second.stop();
            load.runFor("its successor is stopped", Duration.ofSeconds(8));
            load.assertThatAllIsLoggedOnceAndReadByOneOwner();
        }
    }

    /** It is replaced before its claim would have run out. A producer would take that answer for proof that its batch is not logged. */
    @Test
    void aHolderThatWakesAtOnceDoesNotCallALoggedBatchOutOfOrder() throws IOException {
        String topic = rig.topic(1);
        TallyProcess first = start(0);
        TallyProcess second = start(1);
        try (var toFirst = new RawKafkaClient(ports[0])) {
            assertThat(toFirst.produce(topic, batch(0))).isEqualTo("0");
            first.signal("STOP");
            second.awaitOutput("serves customs");
            try (var toSecond = new RawKafkaClient(ports[1])) {
                assertThat(toSecond.produce(topic, batch(1))).isEqualTo("1");
                assertThat(toSecond.produce(topic, batch(2))).isEqualTo("2");
            }
            toFirst.sendBatch(topic, batch(2));
            first.signal("CONT");

            assertThat(SecondGatewayTest.outcomeOrHangUp(toFirst))
                    .isIn("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT", "hung up");
        }
        assertThat(rig.log(topic)).hasSize(3);
    }

    @Test
    void aStandbyNamesTheHolderAndTakesNoBatch() throws Exception {
        var partition = new TopicPartition(rig.topic(1), 0);
        start(0);
        start(1);
        try (Admin admin = Admin.create(rig.settings(at(1)));
                var consumer = rig.consumer(at(1), "group.id=billing");
                var toStandby = new RawKafkaClient(ports[1])) {
            consumer.assign(List.of(partition));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0)));

            assertThat(admin.describeCluster().nodes().get()).map(Node::port).containsOnly(ports[0], ports[1]);
            assertThat(admin.describeCluster().controller().get().port()).isEqualTo(ports[0]);
            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .containsExactly("billing");
            assertThat(toStandby.produce(partition.topic(), batch(0))).isEqualTo("NOT_LEADER_OR_FOLLOWER");
            assertThat(SecondGatewayTest.outcomeOrHangUp(toStandby)).isEqualTo("hung up");
        }
        rig.startGateway(ports[2], app).finish().failedSaying("already serves", "--cluster");
        rig.startGateway(ports[2], app, "--cluster", address(0)).finish().failedSaying("must list this gateway");
    }

    @Test
    void librdkafkaFollowsTheApp() {
        String topic = rig.topic(1);
        List<TallyProcess> both = List.of(start(0), start(1));
        try (var kcat = rig.kcat("-P -E -X enable.idempotence=true -b " + address(1) + " -t " + topic)) {
            failOverAndBack(topic, both, "librdkafka", value -> kcat.type(value + "\n".repeat(4096)));
        }
    }

    @Test
    void kafkajsFollowsTheApp() {
        String topic = rig.topic(1);
        List<TallyProcess> both = List.of(start(0), start(1));
        try (var kafkajs = rig.kafkajs("idempotent.js", address(0) + "," + address(1), topic, "patient")) {
            failOverAndBack(topic, both, "kafkajs", value -> kafkajs.type(value + "\n"));
        }
    }

    @Test
    void withPasswordsEachAppIsServedWhereItFirstLoggedIn() throws Exception {
        String topic = rig.topic(1);
        rig.addUser("ana");
        rig.addUser("ben");
        String options = "--common-topics * --cluster localhost:" + ports[0] + ",localhost:" + ports[1];
        gateways.add(rig.startGatewayWithPasswords(ports[0], options));
        gateways.add(rig.startGatewayWithPasswords(ports[1], options));
        gateways.forEach(one -> one.awaitOutput("is running"));
        try (var ana = rig.producer(rig.loginAs("ana", ports[0]));
                var ben = rig.producer(rig.loginAs("ben", ports[1]))) {
            ana.send(new ProducerRecord<>(topic, "1")).get();
            ben.send(new ProducerRecord<>(topic, "2")).get();
            try (var anaElsewhere = rig.producer(rig.loginAs("ana", ports[1]))) {
                anaElsewhere.send(new ProducerRecord<>(topic, "3")).get();
            }
            assertThat(ben.partitionsFor(topic).getFirst().leader().port()).isEqualTo(ports[1]);
            assertThat(gateways.get(1).hasSaid("serves customs/ana")).isFalse();

            gateways.getFirst().signal("KILL");
            ana.send(new ProducerRecord<>(topic, "4")).get();
        }
        assertThat(rig.log(topic)).map(Message::text).containsExactly("1", "2", "3", "4");
    }

    private void failOverAndBack(String topic, List<TallyProcess> both, String client, Consumer<String> send) {
        List<String> stages = List.of("at the first", "at the second", "at the first again");
        for (int stage = 0; stage < stages.size(); stage++) {
            if (stage == 2) {
                start(0).awaitOutput("is running");
            }
            long startMillis = System.currentTimeMillis();
            if (stage > 0) {
                both.get(stage - 1).signal("KILL");
            }
            send.accept(stages.get(stage));
            int count = stage + 1;
            GatewayRig.until("it was logged", () -> rig.log(topic).size() >= count);
            List<Message> log = rig.log(topic);
            assertThat(log).map(Message::text).isEqualTo(stages.subList(0, count));
            System.out.printf(
                    "%s, %s: %d ms%n", client, stages.get(stage), log.getLast().timeMillis() - startMillis);
        }
    }

    private TallyProcess start(int index) {
        String cluster =
                IntStream.range(0, ports.length).mapToObj(this::address).collect(Collectors.joining(","));
        TallyProcess gateway = rig.startGateway(ports[index], app, "--cluster", cluster);
        gateways.add(gateway);
        gateway.awaitOutput("ready:");
        if (index > 0) {
            gateways.getFirst().awaitOutput(address(index) + " is running");
        }
        return gateway;
    }

    private String address(int index) {
        return "127.0.0.1:" + ports[index];
    }

    private String at(int index) {
        return "bootstrap.servers=" + address(index);
    }

    private static MemoryRecords batch(int sequence) {
        return RawKafkaClient.records(Compression.NONE, 1, 0, sequence, "message " + sequence);
    }
}
