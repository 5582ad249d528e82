package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.acceptance.cli.TallyProcess;
import org.tallystick.client.Register;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.config.ClientProfile;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Decision;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.Revoke;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.AppId;

/** A consumer group's offsets outlive its app's keys, a quiet topic and a full share of the disks. */
@SuppressWarnings("NullAway.Init")
class LastingOffsetsTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    private final int port = GatewayRig.freePort();

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        rig = new GatewayRig(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    private static Path newKeys(int member, String app) throws IOException {
        return Files.move(rig.newProfile(member, app), folder.resolve(rig.name(app) + ".profile"));
    }

    private static TallyClient connect(Path profile) {
        return TallyClient.connect(profile, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
    }

    private TallyProcess gateway(Path profile) {
        return rig.startGateway(port, profile).awaitOutput("ready:");
    }

    /** It starts at the end if it finds no offset. */
    private KafkaConsumer<String, String> consumerOf(String topic) {
        var consumer =
                rig.consumer("bootstrap.servers=127.0.0.1:" + port, "group.id=billing", "enable.auto.commit=false");
        consumer.subscribe(List.of(topic));
        return consumer;
    }

    private static void joinAndCommitTheStart(KafkaConsumer<String, String> consumer, String topic) {
        GatewayRig.until(
                "it had joined",
                () -> consumer.poll(Duration.ofMillis(50)).isEmpty()
                        && !consumer.assignment().isEmpty());
        consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)));
    }

    private void assertGoesOnWith(String topic, String... texts) {
        try (var consumer = consumerOf(topic)) {
            assertThat(consumer.committed(Set.of(new TopicPartition(topic, 0))).values())
                    .doesNotContainNull();
            assertThat(GatewayRig.poll(consumer, texts.length))
                    .map(ConsumerRecord::value)
                    .containsExactly(texts);
            consumer.commitSync();
        }
    }

    private static long publish(TallyClient client, String topic, String text) {
        try (var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            return publisher.send(OutgoingMessage.ofText(topic, text)).join().offset();
        }
    }

    private void produce(String topic, String text) throws Exception {
        try (var producer = rig.producer("bootstrap.servers=127.0.0.1:" + port)) {
            producer.send(new ProducerRecord<>(topic, text)).get();
        }
    }

    private static void revoke(Path profile) throws IOException {
        AppId app = ClientProfile.read(profile).credential().app();
        var revocation = new Revoke(
                rig.exchange.roster().memberName(0), app.name(), app.keys().signing());
        rig.client
                .governance()
                .propose(rig.exchange.authority(0), "leaked", revocation)
                .join();
    }

    @Test
    void aGroupSkipsNothingBecauseARevokedKeyHasMovedOrClearedItsOffset() throws Exception {
        Path stolen = newKeys(0, "robbed");
        Path fresh = newKeys(0, "robbed");
        var moved = new TopicPartition(rig.topic(1), 0);
        String cleared = rig.topic(1);
        try (var _ = gateway(stolen);
                var thief = rig.consumer("bootstrap.servers=127.0.0.1:" + port, "group.id=billing")) {
            produce(moved.topic(), "passed over");
            produce(cleared, "unread");
            thief.commitSync(Map.of(moved, new OffsetAndMetadata(1)));
        }
        revoke(stolen);

        try (var gateway = gateway(fresh);
                var admin = Admin.create(Map.of("bootstrap.servers", "127.0.0.1:" + port))) {
            try (var consumer = consumerOf(moved.topic())) {
                assertThatThrownBy(() -> consumer.committed(Set.of(moved)))
                        .isInstanceOf(GroupAuthorizationException.class);
                assertThatThrownBy(() -> GatewayRig.poll(consumer, 1)).isInstanceOf(GroupAuthorizationException.class);
            }
            gateway.awaitOutput("--reset-offsets");
            assertGoesOnWith(cleared, "unread");

            assertThat(admin.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .as("the operator can still see the offset")
                    .containsEntry(moved, new OffsetAndMetadata(1));
            admin.alterConsumerGroupOffsets("billing", Map.of(moved, new OffsetAndMetadata(1)))
                    .all()
                    .get();
            produce(moved.topic(), "after the operator's word");
            assertGoesOnWith(moved.topic(), "after the operator's word");
        }
    }

    @Test
    void aGroupGoesOnUnderNewKeysAndTheRevokedKeyIsReported() throws Exception {
        Path leaked = newKeys(0, "billing");
        Path fresh = newKeys(0, "billing");
        String topic = rig.topic(1);
        try (var _ = gateway(leaked)) {
            try (var consumer = consumerOf(topic)) {
                joinAndCommitTheStart(consumer, topic);
            }
            produce(topic, "before the change");
            try (var second = rig.startGateway(GatewayRig.freePort(), fresh)) {
                second.finish().failedSaying("Another gateway already serves");
            }
        }
        revoke(leaked);

        try (var gateway = gateway(fresh)) {
            produce(topic, "after it");
            assertGoesOnWith(topic, "before the change", "after it");
            gateway.awaitOutput("a key that has since been revoked");
        }
    }

    @Test
    void offsetsLastWhileTheGroupWaitsOnAQuietTopicAndTheirExpiryIsReported() throws IOException {
        Path profile = newKeys(1, "quiet");
        String registers = Register.topicOf(rig.exchange.roster().memberName(1));
        var inRegisters = new org.tallystick.client.model.TopicPartition(registers, 0);
        try (TallyClient client = connect(profile)) {
            client.governance()
                    .propose(
                            rig.exchange.authority(1),
                            "for the test",
                            new CreateTopic(registers, 1, new Retention(30_000, Retention.UNLIMITED))
                                    .ownedBy(rig.exchange.roster().memberName(1)))
                    .join();
            client.createTopic("quiet", 1).join();
            try (var _ = gateway(profile);
                    var consumer = consumerOf("quiet")) {
                joinAndCommitTheStart(consumer, "quiet");
                long marker = publish(client, registers, "marker");
                GatewayRig.until(
                        "the commit had expired",
                        () -> consumer.poll(Duration.ofMillis(200)).isEmpty()
                                && client.span(inRegisters).join().start().nextOffset() > marker);
            }
            publish(client, "quiet", "first in a long time");
            try (var _ = gateway(profile)) {
                assertGoesOnWith("quiet", "first in a long time");
            }

            publish(client, "quiet", "while it was away");
            long marker = publish(client, registers, "marker");
            GatewayRig.until("all had expired", () -> {
                LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                return client.span(inRegisters).join().start().nextOffset() > marker;
            });
            try (var gateway = gateway(profile)) {
                assertGoesOnWith("quiet", "first in a long time", "while it was away");
                gateway.awaitOutput("Any that the group had there has expired");
            }
        }
    }

    @Test
    void aGroupJoinsReadsAndCommitsWhileItsMembersShareIsFull() throws IOException {
        Path profile = newKeys(2, "crowded");
        try (TallyClient client = connect(profile)) {
            client.createTopic("payments", 1).join();
            client.createTopic("scans", 1).join();
            try (var _ = gateway(profile);
                    var consumer = consumerOf("payments")) {
                joinAndCommitTheStart(consumer, "payments");
            }
            publish(client, "payments", "pay 1");
            publish(client, "scans", "x".repeat(Limits.MIB));
            var limit = new SetLimit(Limit.RETAINED_BYTES, rig.exchange.roster().memberName(2), Limits.MIB / 2);
            Decision decision = client.governance()
                    .propose(rig.exchange.authority(0), "less", limit)
                    .join();
            for (int member = 1; decision.state() == Decision.State.OPEN; member++) {
                decision = client.governance()
                        .vote(rig.exchange.authority(member), decision.motion().digest(), true)
                        .join();
            }
            assertThat(decision.state()).isEqualTo(Decision.State.ENACTED);

            var publisher = client.newPublisher(PublisherOptions.DEFAULT);
            try (var _ = gateway(profile)) {
                var waiting = publisher.send(OutgoingMessage.ofText("scans", "more"));
                assertGoesOnWith("payments", "pay 1");
                assertThat(waiting).as("the share is full").isNotDone();
            }
        }
    }

    @Test
    void aCommitCostsWhatItChanges() {
        String topic = rig.topic(300);
        var random = new Random(1);
        var all = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (int index = 0; index < 300; index++) {
            all.put(new TopicPartition(topic, index), new OffsetAndMetadata(random.nextInt(100_000_000)));
        }
        try (var consumer = rig.consumer("group.id=wide", "enable.auto.commit=false")) {
            consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)));
            long alone = bytesOfCommits(consumer, topic, 1);
            consumer.commitSync(all);

            assertThat(bytesOfCommits(consumer, topic, 1)).isPositive().isLessThan(2 * alone);
            assertThat(bytesOfCommits(consumer, topic, 0))
                    .as("of the same offset")
                    .isLessThan(alone / 10);
        }
    }

    private static long bytesOfCommits(KafkaConsumer<String, String> consumer, String topic, int step) {
        long before = bytesOfTables();
        for (int commit = 1; commit <= 50; commit++) {
            consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata((long) commit * step)));
        }
        return bytesOfTables() - before;
    }

    private static long bytesOfTables() {
        return rig.log(Register.topicOf(rig.exchange.roster().memberName(0))).stream()
                .mapToLong(Message::recordBytes)
                .sum();
    }
}
