package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.governance.Access;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Topic;

/** What Kafka's frameworks and tools count on, besides producing and consuming. */
@SuppressWarnings("NullAway.Init")
class KafkaToolboxTest {
    @TempDir
    static Path folder;

    private static GatewayRig rig;

    @BeforeAll
    static void start() {
        rig = GatewayRig.withNodesInThisJvm(folder);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void aTopicIsMadeOnFirstUseOnlyIfTheOperatorAndTheClientBothWantThat() throws Exception {
        int port = GatewayRig.freePort();
        String there = "bootstrap.servers=127.0.0.1:" + port;
        try (var gateway = rig.startGateway(port, rig.newProfile(0, "eager"), "--auto-create-topics 3")
                        .awaitOutput("ready:");
                var producer = rig.producer(there);
                var willing = rig.consumer(there);
                var unwilling = rig.consumer(there, "allow.auto.create.topics=false");
                var elsewhere = rig.consumer()) {
            producer.send(new ProducerRecord<>("customs.new", "first")).get();

            assertThat(unwilling.partitionsFor("customs.mistyped")).isEmpty();
            assertThat(elsewhere.partitionsFor("customs.mistyped")).isEmpty();
            assertThat(willing.partitionsFor("__receipts.customs.mistyped")).isEmpty();
            assertThat(willing.partitionsFor("north-port.theirs")).isEmpty();
            gateway.awaitOutput("asked for the topic north-port.theirs");
        }
        Topic made = rig.client.topic("customs.new").join();
        assertThat(made.partitionCount()).isEqualTo(3);
        assertThat(made.access()).isEqualTo(new Access(AppSet.of("customs"), AppSet.of("customs")));
        assertThat(rig.client.listTopics().join().topics())
                .map(Topic::name)
                .noneMatch(name -> name.endsWith("mistyped"));
    }

    @Test
    void aGroupThatStartsAtTheEndSkipsNothingInAPartitionThatIsAddedLater() throws Exception {
        rig.client.createTopic("customs.growing", 1).join();
        var toThree = Map.of("customs.growing", NewPartitions.increaseTo(3));
        var dryRun = new CreatePartitionsOptions().validateOnly(true);
        try (Admin admin = Admin.create(rig.settings());
                var producer = rig.producer();
                var consumer = rig.consumer("group.id=steady")) {
            consumer.commitSync(Map.of(new TopicPartition("customs.growing", 0), new OffsetAndMetadata(0)));

            admin.createPartitions(toThree, dryRun).all().get();
            admin.createPartitions(toThree).all().get();
            producer.send(new ProducerRecord<>("customs.growing", 2, null, "early"))
                    .get();
            consumer.subscribe(List.of("customs.growing"));

            assertThat(GatewayRig.poll(consumer, 1)).map(ConsumerRecord::value).containsExactly("early");
            assertThatThrownBy(admin.createPartitions(toThree).all()::get)
                    .hasCauseInstanceOf(InvalidPartitionsException.class);
            var ofEveryone = Map.of(rig.topic(1), NewPartitions.increaseTo(2));
            for (var options : List.of(dryRun, new CreatePartitionsOptions())) {
                assertThatThrownBy(admin.createPartitions(ofEveryone, options).all()::get)
                        .hasCauseInstanceOf(PolicyViolationException.class)
                        .hasMessageContaining("tally propose partitions");
            }
        }
    }

    @Test
    void aJoinThatIsRetriedLeavesNoGhostInTheGroup() throws IOException {
        var join = new JoinGroupRequestData()
                .setGroupId("haunted")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(60_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        try (var client = new RawKafkaClient(rig.port)) {
            assertThat(ask(client, join).error()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
            String id = ask(client, join).data().memberId();

            assertThat(ask(client, join.setMemberId(id)).data().members())
                    .map(JoinGroupResponseMember::memberId)
                    .containsExactly(id);
            assertThat(ask(client, join.setMemberId("made up")).error()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(ask(client, join.setMemberId("").setSessionTimeoutMs(100))
                            .error())
                    .isEqualTo(Errors.INVALID_SESSION_TIMEOUT);
        }
    }

    private static JoinGroupResponse ask(RawKafkaClient client, JoinGroupRequestData join) throws IOException {
        client.send(RawKafkaClient.encode(join, (short) 4));
        return (JoinGroupResponse) AbstractResponse.parseResponse(
                client.receive(), new RequestHeader(ApiKeys.JOIN_GROUP, (short) 4, "", 1));
    }

    @Test
    void metadataThatIsTooLongFailsOnlyItsOwnPartitionsCommit() {
        var brief = new TopicPartition(rig.topic(2), 0);
        var wordy = new TopicPartition(brief.topic(), 1);
        try (var consumer = rig.consumer("group.id=wordy", "enable.auto.commit=false")) {
            assertThatThrownBy(() -> consumer.commitSync(
                            Map.of(brief, new OffsetAndMetadata(1), wordy, new OffsetAndMetadata(1, "x".repeat(5000)))))
                    .isInstanceOf(OffsetMetadataTooLarge.class);

            assertThat(consumer.committed(Set.of(brief, wordy)))
                    .containsEntry(brief, new OffsetAndMetadata(1))
                    .containsEntry(wordy, null);
        }
    }

    @Test
    void anAdminClientGetsKafkasOwnCodesAndTheDefaultsOfNewTopics() throws Exception {
        try (Admin admin = Admin.create(rig.settings())) {
            assertThatThrownBy(admin.createTopics(List.of(new NewTopic("..", 1, (short) 1)))
                            .all()::get)
                    .hasCauseInstanceOf(InvalidTopicException.class);
            assertThatThrownBy(admin.createTopics(List.of(new NewTopic("empty", 0, (short) 1)))
                            .all()::get)
                    .hasCauseInstanceOf(InvalidPartitionsException.class);
            assertThatThrownBy(admin.describeAcls(AclBindingFilter.ANY).values()::get)
                    .hasCauseInstanceOf(SecurityDisabledException.class);
            assertThatThrownBy(admin.deleteTopics(List.of("old")).all()::get)
                    .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);

            var broker = new ConfigResource(
                    ConfigResource.Type.BROKER,
                    admin.describeCluster().controller().get().idString());
            assertThat(admin.describeConfigs(List.of(broker)).all().get().values())
                    .map(settings -> settings.get("auto.create.topics.enable").value())
                    .containsExactly("false");
        }
    }

    @Test
    void deletingATopicOpensOneProposalAndOnlyAQuorumCarriesItOut() throws Exception {
        String topic = rig.topic(1);
        rig.produce(topic, 0, 1);
        try (Admin admin = Admin.create(rig.settings())) {
            for (int tries = 0; tries < 2; tries++) {
                assertThatThrownBy(admin.deleteTopics(List.of(topic)).all()::get)
                        .hasCauseInstanceOf(PolicyViolationException.class)
                        .hasMessageContainingAll(
                                "Proposal 1 to delete " + topic + " is open", "tally proposal approve 1");
            }
        }
        assertThat(rig.tally("proposal show 1 --profile " + rig.profile)
                        .finish()
                        .succeeded()
                        .out())
                .contains("Proposal 1 by customs/kafka-app: open", "(deleted)", "and has 0");
        Digest motion = rig.client
                .governance()
                .readProven(
                        catalog -> catalog.decisions().all().getFirst().motion().digest())
                .join();
        for (int member = 0; member < 5; member++) {
            assertThat(rig.log(topic)).hasSize(1);
            rig.client
                    .governance()
                    .vote(rig.exchange.authority(member), motion, true)
                    .join();
        }
        assertThat(rig.client.listTopics().join().topics()).map(Topic::name).doesNotContain(topic);
    }

    @Test
    void aShareGroupFailsAtOnce() {
        try (var consumer = new KafkaShareConsumer<>(
                rig.settings("group.id=queue"), new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(rig.topic(1)));

            assertThatThrownBy(() -> GatewayRig.until(
                            "it failed",
                            () -> !consumer.poll(Duration.ofMillis(50)).isEmpty()))
                    .isInstanceOf(UnsupportedVersionException.class);
        }
    }

    @Test
    void theNewerGroupProtocolFailsAtOnce() {
        try (var consumer = rig.consumer("group.id=modern", "group.protocol=consumer")) {
            consumer.subscribe(List.of(rig.topic(1)));

            assertThatThrownBy(() -> GatewayRig.poll(consumer, 1))
                    .isInstanceOf(UnsupportedVersionException.class)
                    .hasMessageContaining("classic");
        }
    }
}
