package org.tallystick.acceptance.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.acceptance.kafka.RawKafkaClient.afterARecovery;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.positions.StoredValue;
import org.tallystick.faults.control.Fault;
import org.tallystick.node.local.ExchangeFolder;

/** A gateway that keeps running while all members go back to their backups. */
@Tag("split")
class GatewayAfterALossTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);
    private static final long NOT_IDEMPOTENT = -1;

    @TempDir
    Path folder;

    private final int port = GatewayRig.freePort();

    /** The backups lack the last write of its claim. */
    @Test
    void itStopsAndSaysWhyAndTheNextOneServes() throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String topic = gatewayRig.topic(1);
            Path app = gatewayRig.newProfile(0, "app");
            try (TallyProcess gateway = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic, 1, "kept")).isEqualTo("0");
                backUp(gatewayRig);
                assertThat(produceUntilItIsAnswered(topic, 2, "lost")).isEqualTo("1");
                restoreAndRecover(gatewayRig);

                try {
                    assertThat(produce(topic, 3, "new")).isIn("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT");
                } catch (IOException e) {
                    // It has exited first. The outage alone can make it write its claim, and so find out.
                }
                gateway.awaitExit().failedSaying("A recovery has lost", "Restart");
            }

            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produceUntilItIsAnswered(topic, RawKafkaClient.newProducerId(port), "new"))
                        .isEqualTo(afterARecovery(1));
            }
            try (var reader = TallyClient.connect(app, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE))) {
                assertThat(GatewayRig.log(reader, topic)).map(Message::text).containsExactly("kept", "new");
            }
        }
    }

    /** NEW-KAFKA-100. The producer sends without a pause, so it also meets the gateway between its last writes. */
    @Test
    void itAsksForARetryForAsLongAsItIsStopping() throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String topic = gatewayRig.topic(1);
            Path app = gatewayRig.newProfile(0, "app");
            try (TallyProcess gateway = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produceUntilItIsAnswered(topic, 1, "kept")).isEqualTo("0");
                backUp(gatewayRig);
                assertThat(produceUntilItIsAnswered(topic, 2, "lost")).isEqualTo("1");
                var outcomes = new FutureTask<>(() -> produceUntilItExits(topic, 3));

                restoreAndRecover(gatewayRig, () -> Thread.startVirtualThread(outcomes));

                gateway.awaitExit().failedSaying("A recovery has lost", "Restart");
                assertThat(outcomes.get())
                        .isSubsetOf("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT", "NOT_ENOUGH_REPLICAS");
            }
        }
    }

    private Set<String> produceUntilItExits(String topic, long producer) {
        var outcomes = new HashSet<String>();
        try (var client = new RawKafkaClient(port)) {
            while (true) {
                outcomes.add(client.produce(topic, RawKafkaClient.records(Compression.NONE, producer, 0, 0, "new")));
            }
        } catch (IOException exited) {
            return outcomes;
        }
    }

    /** Its successor's question and takeover bring the register back to as many writes as it had. */
    @Test
    void itAlsoStopsIfASuccessorHasMadeUpForTheLostWrites() throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String topic = gatewayRig.topic(1);
            Path app = gatewayRig.newProfile(0, "app");
            try (TallyProcess first = gatewayRig.startGateway(port, app).awaitOutput("ready:")) {
                assertThat(produce(topic, 1, "kept")).isEqualTo("0");
                backUp(gatewayRig);
                assertThat(produceUntilItIsAnswered(topic, 2, "lost")).isEqualTo("1");
                assertThat(produceUntilItIsAnswered(topic, 3, "lost too")).isEqualTo("2");
                first.signal("STOP");
                restoreAndRecover(gatewayRig);

                try (var _ = gatewayRig.startGateway(GatewayRig.freePort(), app).awaitOutput("ready:")) {
                    first.signal("CONT");

                    first.awaitExit().failedSaying("gateway");
                }
            }
        }
    }

    /** Between the backup and the loss no run begins and no consumer joins, so the claim is not written. */
    @Test
    void ifItsClaimIsKeptItGoesOnFromWhatTheLogHolds() throws Exception {
        try (var gatewayRig = new GatewayRig(folder)) {
            String read = gatewayRig.topic(1);
            String continued = gatewayRig.topic(1);
            String retried = gatewayRig.topic(1);
            String plain = gatewayRig.topic(1);
            List<String> topics = List.of(read, continued, retried, plain);
            var partition = new TopicPartition(read, 0);
            Path app = gatewayRig.newProfile(0, "app");
            String address = "bootstrap.servers=127.0.0.1:" + port;
            String patience = "default.api.timeout.ms=" + GatewayRig.PATIENCE.toMillis();
            try (var _ = gatewayRig.startGateway(port, app).awaitOutput("ready:");
                    var consumer = gatewayRig.consumer(
                            address, patience, "group.id=g", "enable.auto.commit=false", "auto.offset.reset=none");
                    Admin admin = Admin.create(gatewayRig.settings(address, patience))) {
                for (String topic : topics) {
                    assertThat(send(topic, topic.equals(plain) ? NOT_IDEMPOTENT : 1, 0, 0, "kept"))
                            .isEqualTo("0");
                }
                consumer.assign(List.of(partition));
                consumer.seek(partition, 0);
                GatewayRig.poll(consumer, 1);
                consumer.commitSync();
                backUp(gatewayRig);
                for (String topic : topics) {
                    assertThat(send(topic, topic.equals(plain) ? NOT_IDEMPOTENT : 1, 0, 1, "lost"))
                            .isEqualTo("1");
                }
                GatewayRig.poll(consumer, 1);
                consumer.commitSync();
                restoreAndRecover(gatewayRig);

                var softly = new SoftAssertions();
                softly.assertThat(admin.listConsumerGroupOffsets("g")
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .get(partition))
                        .as("the commit that was kept")
                        .isEqualTo(new OffsetAndMetadata(1));
                long newProducer = RawKafkaClient.newProducerId(port);
                softly.assertThat(send(read, newProducer, 0, 0, "new"))
                        .as("a new producer")
                        .isEqualTo(afterARecovery(1));
                softly.assertThat(send(retried, 1, 0, 1, "lost")).as("a retry").isEqualTo(afterARecovery(1));
                softly.assertThat(send(plain, NOT_IDEMPOTENT, 0, 0, "new")).isEqualTo(afterARecovery(1));
                softly.assertThat(send(continued, 1, 0, 2, "next"))
                        .as("a batch that follows a lost one")
                        .isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
                softly.assertThat(send(continued, 1, 1, 0, "next"))
                        .as("renumbered")
                        .isEqualTo(afterARecovery(1));
                softly.assertAll();

                assertThat(send(read, newProducer, 0, 1, "newer")).isEqualTo(afterARecovery(2));
                assertThat(GatewayRig.poll(consumer, 2))
                        .map(ConsumerRecord::value)
                        .containsExactly("new", "newer");
                consumer.commitSync();
            }
            try (var reader = TallyClient.connect(app, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE))) {
                assertThat(topics)
                        .map(topic -> GatewayRig.log(reader, topic).stream()
                                .map(Message::text)
                                .collect(joining(" ")))
                        .containsExactly("kept new newer", "kept next", "kept lost", "kept new");
            }
        }
    }

    /** As a gateway does with its claim and its offsets, the writer counts before it replaces. The other has made up for the lost write. */
    @Test
    void aRegistersLostVersionReplacesNothingThoughTheCountIsRight() throws Exception {
        try (var gatewayRig = new GatewayRig(folder);
                var client = TallyClient.connect(
                        gatewayRig.newProfile(0, "app"),
                        ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                Register older = client.register("balance");
                Register younger = client.register("balance")) {
            StoredValue.Version kept =
                    older.replace(older.latest().join(), new byte[] {100}).join();
            backUp(gatewayRig);
            StoredValue.Version lost =
                    younger.replace(younger.latest().join(), new byte[] {110}).join();
            restoreAndRecover(gatewayRig);
            older.replace(kept, new byte[] {50}).join();

            assertThat(younger.countWrites().join()).isEqualTo(lost.writes());

            assertThatThrownBy(younger.replace(lost, new byte[] {120})::join).hasMessageContaining("has lost");
            assertThat(older.read().join().orElseThrow()).containsExactly(50);
        }
    }

    /** Like Kafka's Java producer, it sends the batch again while the answer asks for that. */
    private String send(String topic, long producer, int epoch, int sequence, String value) throws IOException {
        MemoryRecords records = producer == NOT_IDEMPOTENT
                ? MemoryRecords.withRecords(
                        Compression.NONE, new SimpleRecord(1, value.getBytes(StandardCharsets.UTF_8)))
                : RawKafkaClient.records(Compression.NONE, producer, epoch, sequence, value);
        long deadline = System.nanoTime() + GatewayRig.PATIENCE.toNanos();
        try (var client = new RawKafkaClient(port)) {
            client.introduceAs("apache-kafka-java");
            String outcome;
            do {
                outcome = producer == NOT_IDEMPOTENT
                        ? sendOnANewConnection(topic, records)
                        : client.produce(topic, records);
            } while (List.of("REQUEST_TIMED_OUT", "NOT_ENOUGH_REPLICAS").contains(outcome)
                    && System.nanoTime() - deadline < 0);
            return outcome;
        }
    }

    /** The gateway ends a connection on which it has refused a batch without numbers, so that no later one overtakes that. */
    private String sendOnANewConnection(String topic, MemoryRecords records) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            client.introduceAs("apache-kafka-java");
            return client.produce(topic, records);
        }
    }

    private void backUp(GatewayRig gatewayRig) throws IOException {
        try (var _ = gatewayRig.exchange.begin(Fault.CRASH, ALL, 0)) {
            for (int member : ALL) {
                copy(gatewayRig.exchange.dataFolder(member), folder.resolve("backup-" + member));
            }
        }
        gatewayRig.exchange.awaitCurrent();
    }

    private void restoreAndRecover(GatewayRig gatewayRig) throws IOException {
        restoreAndRecover(gatewayRig, () -> {});
    }

    private void restoreAndRecover(GatewayRig gatewayRig, Runnable beforeMembersStart) throws IOException {
        ExchangeFolder files = gatewayRig.exchange.folder();
        try (var _ = gatewayRig.exchange.begin(Fault.CRASH, ALL, 0)) {
            for (int member : ALL) {
                Files.move(gatewayRig.exchange.dataFolder(member), folder.resolve("lost-" + member));
                Files.move(folder.resolve("backup-" + member), gatewayRig.exchange.dataFolder(member));
            }
            recover(gatewayRig, ALL, member -> "report " + files.configFile(member) + " plan --number 1");
            recover(gatewayRig, ALL, member -> "supply " + files.configFile(member) + " plan");
            recover(
                    gatewayRig,
                    ALL.subList(0, 5),
                    member ->
                            "sign plan --roster " + files.rosterFile() + " --authority " + files.authorityFile(member));
            recover(gatewayRig, ALL, member -> "enact " + files.configFile(member) + " plan");
            beforeMembersStart.run();
        }
        gatewayRig.exchange.awaitCurrent();
    }

    static void recover(GatewayRig gatewayRig, List<Integer> members, IntFunction<String> step) {
        members.forEach(member ->
                gatewayRig.tally("recover " + step.apply(member)).finish().succeeded());
    }

    static void copy(Path from, Path to) throws IOException {
        try (var files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    /** The gateway may not have reached the members again yet. */
    private String produceUntilItIsAnswered(String topic, long producer, String value) throws IOException {
        long deadline = System.nanoTime() + GatewayRig.PATIENCE.toNanos();
        String outcome;
        do {
            outcome = produce(topic, producer, value);
        } while (outcome.equals("REQUEST_TIMED_OUT") && System.nanoTime() - deadline < 0);
        return outcome;
    }

    private String produce(String topic, long producer, String value) throws IOException {
        try (var client = new RawKafkaClient(port)) {
            return client.produce(topic, RawKafkaClient.records(Compression.NONE, producer, 0, 0, value));
        }
    }
}
