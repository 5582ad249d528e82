package org.tallystick.acceptance.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.client.GroupSubscriber;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientOptions;
import org.tallystick.client.model.Message;
import org.tallystick.client.model.OutgoingMessage;
import org.tallystick.client.model.PublisherOptions;
import org.tallystick.client.model.Start;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GrowTopic;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LocalNode;

/** A consumer group's offsets lie in one group of nodes, and something befalls the other. */
@Tag("split")
@Timeout(400)
@SuppressWarnings("NullAway.Init")
class OffsetsAcrossGroupsTest {
    private static final String TOPIC = "orders";

    /** What Kafka's offsets have added from the first recovery on. */
    private static final long JUMP = 1L << 48;

    private GatewayRig rig;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        Founding.onLoopback(folder.resolve("exchange"), BackupsOfGroupOne.ALL.size(), 2);
        rig = GatewayRig.withNodesInThisJvm(folder);
        assertThat(rig.client.register("any").group().join()).isZero();
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aGroupThatHadReadLostRecordsGoesOnWhereTheLossBegins() throws IOException {
        createTopicIn(1);
        publish(5);
        commit("behind", 3);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        commit("ahead", 10);
        BackupsOfGroupOne.restoreAndRecover(rig);
        publish(12);
        rig.killAndRestartGateway();
        commit("ahead", 10);
        commit("later", JUMP + 10);

        assertThat(rig.client.lags(Duration.ofHours(1)))
                .map(lag -> lag.group() + " " + lag.messages().orElse(-1))
                .containsExactly("ahead -1", "behind 14", "later 7");
        assertThatThrownBy(rig.client
                        .savedPositions("ahead")
                        .resume(
                                rig.client.newSubscriber(),
                                rig.client.topic(TOPIC).join(),
                                Start.end())::join)
                .hasMessageContaining("a recovery has lost");
        assertThat(List.of("ahead", "behind", "later"))
                .map(group -> resumed(group, 0))
                .containsExactly(5L, 3L, JUMP + 10);
        commit("ahead", JUMP + 10);
        assertThat(resumed("ahead", 0)).as("once it has read the new records").isEqualTo(JUMP + 10);
    }

    @Test
    void aConsumerThatRunsThroughTheLossAndReconnectsSkipsNothing() throws IOException {
        assertThatARunningConsumerGoesBack(rig::killAndRestartGateway);
    }

    @Test
    void oneThatStaysConnectedGoesBackWithoutAnError() throws IOException {
        assertThatARunningConsumerGoesBack(() -> {});
    }

    private void assertThatARunningConsumerGoesBack(Runnable afterTheLoss) throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        try (var consumer = rig.consumer("auto.offset.reset=earliest")) {
            List<TopicPartition> partitions = List.of(new TopicPartition(TOPIC, 0));
            consumer.assign(partitions);
            GatewayRig.poll(consumer, 10);
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(12);
            afterTheLoss.run();

            assertThat(GatewayRig.poll(consumer, 1).getFirst().offset()).isEqualTo(JUMP + 5);
        }
    }

    @Test
    void norDoesOneThatHasOnlyAskedForItsOffsetOrCommitsALostOneAfterwards() throws IOException {
        var partition = new TopicPartition(TOPIC, 0);
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);

        try (var idle = rig.consumer("group.id=idle", "enable.auto.commit=false");
                var late = rig.consumer("group.id=late", "enable.auto.commit=false")) {
            idle.commitSync(Map.of(partition, new OffsetAndMetadata(10, Optional.of(0), "")), GatewayRig.PATIENCE);
            idle.assign(List.of(partition));
            assertThat(idle.position(partition, GatewayRig.PATIENCE)).isEqualTo(10);
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(2);
            rig.killAndRestartGateway();

            assertThat(GatewayRig.poll(idle, 1).getFirst().offset()).isEqualTo(JUMP + 5);
            publish(10);
            late.commitSync(Map.of(partition, new OffsetAndMetadata(10, Optional.of(0), "")), GatewayRig.PATIENCE);
            assertThat(resumed("late", 0)).isEqualTo(5);
        }
    }

    /** Like kafkajs, aiokafka and kafka-python, this client checks no leader epoch. */
    @Test
    void norDoesOneThatKnowsNoEpochs() throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        assertThat(fetchWithoutEpochs(9).records().sizeInBytes()).isPositive();
        BackupsOfGroupOne.restoreAndRecover(rig);
        publish(12);

        assertThat(firstOffsetFrom(10)).isEqualTo(JUMP + 5);
    }

    @Test
    void suchAConsumerThatStartsWhileTooFewAnswerIsNotLeftWithALostOffset() throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        commit("billing", 10);
        List<LocalNode> down = nodesOfGroup(1);
        down.forEach(LocalNode::kill);
        rig.killAndRestartGateway();
        GatewayRig.until("it had an answer", () -> offsetForANonMember() instanceof Long);
        assertThat(offsetForANonMember())
                .as("while its other partitions must not wait")
                .isEqualTo(10L);
        down.forEach(LocalNode::start);
        BackupsOfGroupOne.restoreAndRecover(rig);
        publish(12);

        assertThat(firstOffsetFrom(10)).isEqualTo(JUMP + 5);
        GatewayRig.until("the group was set back", () -> offsetForANonMember().equals(5L));
    }

    private Object offsetForANonMember() {
        try (var client = new RawKafkaClient(rig.port)) {
            return offsetFor(client);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The offset, or the error. */
    private static Object offsetFor(RawKafkaClient client) {
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopic()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0));
        var answer = ((OffsetFetchResponse) ask(
                        client,
                        new OffsetFetchRequestData().setGroupId("billing").setTopics(List.of(topic))))
                .data();
        return answer.errorCode() != 0
                ? Errors.forCode(answer.errorCode())
                : (Object) answer.topics().getFirst().partitions().getFirst().committedOffset();
    }

    private static AbstractResponse ask(RawKafkaClient client, ApiMessage request) {
        short version = 3;
        try {
            client.send(RawKafkaClient.encode(request, version));
            return AbstractResponse.parseResponse(
                    client.receive(), new RequestHeader(ApiKeys.forId(request.apiKey()), version, "", 1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long firstOffsetFrom(long offset) throws IOException {
        return FetchResponse.recordsOrFail(fetchWithoutEpochs(offset))
                .records()
                .iterator()
                .next()
                .offset();
    }

    private PartitionData fetchWithoutEpochs(long offset) throws IOException {
        var wanted = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(60_000)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(wanted))));
        try (var client = new RawKafkaClient(rig.port)) {
            return client.fetchFirstOf(request);
        }
    }

    @Test
    void aCommitAtAGatewayThatHasNeverHeardFromThePartitionsNodesIsSetBackToo() throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        List<LocalNode> down = nodesOfGroup(1);
        down.forEach(LocalNode::kill);
        rig.killAndRestartGateway();
        commit("billing", 10);
        down.forEach(LocalNode::start);
        BackupsOfGroupOne.restoreAndRecover(rig);
        publish(12);

        GatewayRig.until("the group was set back", () -> resumed("billing", 0) == 5);
    }

    @Test
    void aGroupGetsItsOffsetsWhileTheNodesOfAnAddedPartitionAreDown() {
        createTopicIn(0);
        publish(2);
        commit("billing", 1);
        rig.client.growTopic(new GrowTopic(TOPIC, 2, List.of(1))).join();
        List<LocalNode> down = nodesOfGroup(1);
        down.forEach(LocalNode::kill);
        try {
            assertThat(List.of(resumed("billing", 0), resumed("billing", 1))).containsExactly(1L, 0L);
        } finally {
            down.forEach(LocalNode::start);
        }
    }

    /** With this assignor, it keeps its partition and its offset when the gateway is replaced. */
    @Test
    void aMemberThatRunsThroughALossIsSentBackToTheRecordsThatItHasPassed() throws Exception {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        try (var consumer = rig.consumer(
                "group.id=running",
                "auto.offset.reset=earliest",
                "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor")) {
            consumer.subscribe(List.of(TOPIC));
            GatewayRig.poll(consumer, 10);
            consumer.commitSync();
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(12);
            rig.killAndRestartGateway();

            try (Admin monitor = Admin.create(rig.settings())) {
                assertThat(monitor.listConsumerGroupOffsets("running")
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .values())
                        .map(OffsetAndMetadata::offset)
                        .containsExactly(5L);
            }
            consumer.seek(new TopicPartition(TOPIC, 0), 10);
            var offsets = new TreeSet<Long>();
            for (int polls = 0; polls < 120 && offsets.size() < 12; polls++) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> offsets.add(record.offset()));
            }
            assertThat(offsets).hasSize(12).startsWith(JUMP + 5);
        }
    }

    @Test
    void soIsOneWhoseGroupHadNoOffset() throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        try (var consumer = rig.consumer(
                "group.id=running",
                "auto.offset.reset=latest",
                "enable.auto.commit=false",
                "partition.assignment.strategy=org.apache.kafka.clients.consumer.CooperativeStickyAssignor")) {
            consumer.subscribe(List.of(TOPIC));
            GatewayRig.until(
                    "it had joined",
                    () -> consumer.poll(Duration.ofMillis(50)).isEmpty()
                            && !consumer.assignment().isEmpty());
            assertThat(consumer.position(new TopicPartition(TOPIC, 0))).isEqualTo(10);
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(12);
            rig.killAndRestartGateway();

            GatewayRig.until("it had the first new record", () -> {
                consumer.commitAsync();
                return consumer.poll(Duration.ofSeconds(1)).records(new TopicPartition(TOPIC, 0)).stream()
                        .anyMatch(record -> record.offset() == JUMP + 5);
            });
        }
    }

    @Test
    void aMembersBareCommitOfALostOffsetDoesNotStand() throws IOException {
        createTopicIn(1);
        publish(5);
        commit("running", 5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        try (var consumer = rig.consumer("group.id=running", "enable.auto.commit=false")) {
            consumer.subscribe(List.of(TOPIC));
            GatewayRig.poll(consumer, 5);
            commit("witness", 8);
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(12);

            GatewayRig.until("the gateway knew of the loss", () -> resumed("witness", 0) == 5);
            consumer.commitSync(Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(10)), GatewayRig.PATIENCE);
            assertThat(GatewayRig.poll(consumer, 12)).hasSize(12).first().returns(JUMP + 5, ConsumerRecord::offset);
        }

        GatewayRig.until("the group stood where the loss begins", () -> resumed("running", 0) == 5);
    }

    @Test
    void norDoesOneBeyondTheEndFromAConsumerThatHasAskedAgain() throws IOException {
        loseWhatBillingHadRead();
        askAndCommit(10);
        publish(12);

        assertThat(resumed("billing", 0)).isEqualTo(5);
    }

    @Test
    void norOnceTheLogHasGrownPastItUntilTheNewRecordsAreRead() throws IOException {
        loseWhatBillingHadRead();
        publish(12);
        askAndCommit(10);

        assertThat(resumed("billing", 0)).isEqualTo(5);
        readAndCommit(5, JUMP + 10);
        assertThat(resumed("billing", 0)).isEqualTo(JUMP + 10);
    }

    /** Its client fetches ahead of its app. Another reader makes sure that all are served. */
    @Test
    void norFromAMemberWhoseAppHasHadOnlyOneOfThem() throws IOException {
        loseWhatBillingHadRead();
        publish(12);
        try (var other = rig.consumer("auto.offset.reset=earliest")) {
            other.assign(List.of(new TopicPartition(TOPIC, 0)));
            GatewayRig.poll(other, 17);
        }
        readAndCommit(1, 10);

        assertThat(resumed("billing", 0)).isEqualTo(5);
    }

    @Test
    void butAConsumerMayPassUnreadRecordsAfterARecoveryThatHasLostNothing() throws IOException {
        createTopicIn(1);
        publish(5);
        commit("billing", 5);
        BackupsOfGroupOne.backUp(rig);
        BackupsOfGroupOne.restoreAndRecover(rig);
        publish(12);
        rig.killAndRestartGateway();
        askAndCommit(JUMP + 10);

        assertThat(resumed("billing", 0)).isEqualTo(JUMP + 10);
    }

    private void loseWhatBillingHadRead() throws IOException {
        createTopicIn(1);
        publish(5);
        BackupsOfGroupOne.backUp(rig);
        publish(5);
        commit("billing", 8);
        BackupsOfGroupOne.restoreAndRecover(rig);
        GatewayRig.until("the gateway knew of the loss", () -> resumed("billing", 0) == 5);
    }

    private void askAndCommit(long offset) {
        var partition = new TopicPartition(TOPIC, 0);
        try (var consumer = rig.consumer("group.id=billing", "enable.auto.commit=false")) {
            consumer.committed(Set.of(partition), GatewayRig.PATIENCE);
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset)), GatewayRig.PATIENCE);
        }
    }

    private void readAndCommit(int records, long offset) {
        try (var consumer = rig.consumer("group.id=billing", "enable.auto.commit=false", "max.poll.records=1")) {
            consumer.subscribe(List.of(TOPIC));
            GatewayRig.poll(consumer, records);
            consumer.commitSync(
                    Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(offset)), GatewayRig.PATIENCE);
        }
    }

    @Test
    void aFirstCommitStandsAfterARecoveryThatHasLostNothing() throws IOException {
        assertThatAFirstCommitStands("earliest");
    }

    @Test
    void alsoIfTheGroupHadBegunAtTheEnd() throws IOException {
        assertThatAFirstCommitStands("latest");
    }

    private void assertThatAFirstCommitStands(String reset) throws IOException {
        createTopicIn(1);
        try (var consumer = rig.consumer(
                "group.id=running",
                "auto.offset.reset=" + reset,
                "enable.auto.commit=false",
                "session.timeout.ms=280000")) {
            consumer.subscribe(List.of(TOPIC));
            GatewayRig.until("it had read", () -> {
                publish(1);
                return !consumer.poll(Duration.ofMillis(200)).isEmpty();
            });
            BackupsOfGroupOne.backUp(rig);
            BackupsOfGroupOne.restoreAndRecover(rig);
            publish(1);
            GatewayRig.until(
                    "it had the new record",
                    () -> consumer.poll(Duration.ofMillis(200)).records(new TopicPartition(TOPIC, 0)).stream()
                            .anyMatch(record -> record.offset() >= JUMP));
            consumer.commitSync(GatewayRig.PATIENCE);

            assertThat(resumed("running", 0)).isEqualTo(consumer.position(new TopicPartition(TOPIC, 0)));
        }
    }

    @Test
    void aGroupsSubscriberReadsOnWhileItsSaveWaitsForOtherNodes() {
        createTopicIn(1);
        assertThat(rig.client.briefRegister("any").group().join()).isOne();
        List<LocalNode> down = nodesOfGroup(0);
        try (GroupSubscriber share = rig.client.joinGroup("billing", TOPIC, Start.earliest());
                var publisher = rig.client.newPublisher(PublisherOptions.DEFAULT)) {
            // Only a save that follows another is sent without a question, and so waits for its whole timeout.
            publisher.send(OutgoingMessage.ofText(TOPIC, "first")).join();
            share.save(List.of(share.poll(GatewayRig.PATIENCE).getFirst().positionAfter()))
                    .join();
            publisher.send(OutgoingMessage.ofText(TOPIC, "early")).join();
            Message early = share.poll(GatewayRig.PATIENCE).getFirst();
            down.forEach(LocalNode::kill);
            CompletableFuture<Void> save = share.save(List.of(early.positionAfter()));
            try {
                assertThat(share.poll(Duration.ofSeconds(12))).isEmpty();
                publisher.send(OutgoingMessage.ofText(TOPIC, "late")).join();

                assertThat(share.poll(Duration.ofSeconds(45)))
                        .map(Message::text)
                        .containsExactly("late");
            } finally {
                down.forEach(LocalNode::start);
            }
            assertThat(save).succeedsWithin(GatewayRig.PATIENCE);
        }
    }

    private List<LocalNode> nodesOfGroup(int group) {
        return rig.exchange.local().nodes().stream()
                .filter(node -> node.group() == group)
                .toList();
    }

    private void createTopicIn(int group) {
        rig.client
                .createTopic(new CreateTopic(TOPIC, 1).inGroups(List.of(group)))
                .join();
    }

    private void publish(int count) {
        try (var client = TallyClient.connect(
                        rig.profile, ClientOptions.DEFAULT.withRequestTimeout(GatewayRig.PATIENCE));
                var publisher = client.newPublisher(PublisherOptions.DEFAULT)) {
            for (int number = 0; number < count; number++) {
                publisher.send(OutgoingMessage.ofText(TOPIC, "order")).join();
            }
        }
    }

    private void commit(String group, long offset) {
        try (var consumer = rig.consumer("group.id=" + group)) {
            consumer.commitSync(
                    Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(offset)), GatewayRig.PATIENCE);
        }
    }

    private long resumed(String group, int index) {
        var partition = new TopicPartition(TOPIC, index);
        try (var consumer = rig.consumer("group.id=" + group)) {
            return Objects.requireNonNull(consumer.committed(Set.of(partition)).get(partition))
                    .offset();
        }
    }
}
