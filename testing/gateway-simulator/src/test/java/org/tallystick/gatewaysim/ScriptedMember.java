package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.simulator.world.World;

/**
 * The only member of a group, which reads the topic's first partition unless a story names others, and sends each request when a story says so. Like Java's client, it
 * has one connection for its group, and one on which it reads and asks for the coordinator. All members have one host and client ID.
 */
@SuppressWarnings("NullAway.Init")
final class ScriptedMember {
    static final long END = ListOffsetsRequest.LATEST_TIMESTAMP;
    static final long START = ListOffsetsRequest.EARLIEST_TIMESTAMP;
    static final long NO_OFFSET = -1;
    static final int SESSION_MILLIS = 30_000;

    private static final String TOPIC = GatewayStory.TOPIC;

    private final GatewayStory story;
    private final String group;
    private SimulatedGateway gateway;
    private KafkaLink coordinator;
    private KafkaLink reading;
    private KafkaLink fetching;
    private ClientSoftware software = ClientSoftware.JAVA;

    /** Where it asks for the coordinator until it has read, if not where it reads. */
    private @Nullable KafkaLink bootstrap;

    @Nullable
    String instanceId;

    int sessionMillis = SESSION_MILLIS;

    /** What it assigns itself. */
    List<Integer> assignment = List.of(0);

    /** The one that its next requests are about. */
    private int partition;

    /** How often it has been told that this is not its coordinator, in answer to a question for its offsets. */
    int refusals;

    private Subscription subscription = new Subscription(List.of(TOPIC));
    private short subscriptionVersion = ConsumerProtocolSubscription.HIGHEST_SUPPORTED_VERSION;
    private String id = "";
    private int generation;

    ScriptedMember(GatewayStory story, String group, SimulatedGateway gateway) {
        this.story = story;
        this.group = group;
        connectTo(gateway);
    }

    void connectTo(SimulatedGateway next) {
        gateway = next;
        coordinator = new KafkaLink(gateway, software);
        reading = new KafkaLink(gateway, software);
        fetching = reading;
    }

    ScriptedMember in(int index) {
        partition = index;
        return this;
    }

    /** As a library that gives no name, and writes its subscription so. */
    ScriptedMember unnamed(int version, @Nullable ByteBuffer userData) {
        software = ClientSoftware.UNNAMED;
        subscription = new Subscription(List.of(TOPIC), userData);
        subscriptionVersion = (short) version;
        connectTo(gateway);
        return this;
    }

    /** As librdkafka, if it has been given another name for the gateway than the one that is advertised. */
    void bootstrapElsewhere() {
        software = ClientSoftware.LIBRDKAFKA;
        connectTo(gateway);
        bootstrap = new KafkaLink(gateway, software);
    }

    /** As kafkajs, which also has to {@link #fetchElsewhere}, or as sarama. */
    void shareAConnection() {
        coordinator = new KafkaLink(gateway, ClientSoftware.UNNAMED);
        reading = coordinator;
        fetching = coordinator;
        findTheCoordinator();
    }

    void fetchElsewhere() {
        fetching = new KafkaLink(gateway, ClientSoftware.UNNAMED);
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private <T extends ApiMessage> T ask(KafkaLink link, ApiMessage request, int version) {
        return story.await(link.ask(request, version, 120 * World.SECOND));
    }

    void findTheCoordinator() {
        KafkaLink link = bootstrap == null ? reading : bootstrap;
        ask(link, new FindCoordinatorRequestData().setKey(group), 2);
        ask(link, new MetadataRequestData(), 12);
    }

    /** Returns the answer to its question for its partitions. */
    Errors join() {
        joinOnly();
        SyncGroupResponseData answer = story.await(sync());
        return Errors.forCode(answer.errorCode());
    }

    void joinOnly() {
        for (int tries = 0; ; tries++) {
            JoinGroupResponseData answer = story.await(askToJoin());
            Errors error = Errors.forCode(answer.errorCode());
            id = error == Errors.COORDINATOR_NOT_AVAILABLE ? id : answer.memberId();
            generation = answer.generationId();
            if (error == Errors.NONE) {
                return;
            }
            assertThat(tries).as("tries, of which the last got %s", error).isLessThan(10);
        }
    }

    CompletableFuture<ApiMessage> askToJoin() {
        var join = new JoinGroupRequestData()
                .setGroupId(group)
                .setMemberId(id)
                .setGroupInstanceId(instanceId)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(sessionMillis)
                .setRebalanceTimeoutMs(sessionMillis);
        ByteBuffer topics = ConsumerProtocol.serializeSubscription(subscription, subscriptionVersion);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(Utils.toArray(topics)));
        return coordinator.ask(join, 5, 120 * World.SECOND);
    }

    CompletableFuture<ApiMessage> sync() {
        ByteBuffer share = ConsumerProtocol.serializeAssignment(new Assignment(assignment.stream()
                .map(index -> new TopicPartition(TOPIC, index))
                .toList()));
        var sync = new SyncGroupRequestData().setGroupId(group).setMemberId(id).setGenerationId(generation);
        sync.assignments().add(new SyncGroupRequestAssignment().setMemberId(id).setAssignment(Utils.toArray(share)));
        return coordinator.ask(sync, 3, 120 * World.SECOND);
    }

    /** Joins, and returns the offset that it is given. */
    long resume() {
        assertThat(join()).isEqualTo(Errors.NONE);
        return offset();
    }

    /** Null if the gateway hangs up. */
    @Nullable
    OffsetFetchResponseData askForItsOffset() {
        var request = new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(
                        List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(partition))));
        return story.await(coordinator.ask(request, 5, 120 * World.SECOND).exceptionally(_ -> null));
    }

    long offset() {
        for (int tries = 0; ; tries++) {
            OffsetFetchResponseData answer = askForItsOffset();
            if (answer == null) {
                coordinator = new KafkaLink(gateway, software);
            } else if (answer.errorCode() == Errors.NONE.code()) {
                return answer.topics().getFirst().partitions().getFirst().committedOffset();
            }
            refusals++;
            assertThat(tries).as("questions for its offset").isLessThan(10);
            findTheCoordinator();
        }
    }

    CompletableFuture<ApiMessage> askToLookUp(long timestamp) {
        var topic = new ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(List.of(
                        new ListOffsetsPartition().setPartitionIndex(partition).setTimestamp(timestamp)));
        return reading.ask(
                new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topic)), 3, 120 * World.SECOND);
    }

    /** Negative if it is refused. */
    long lookUp(long timestamp) {
        CompletableFuture<ApiMessage> asked = askToLookUp(timestamp);
        if (bootstrap != null) {
            bootstrap = null;
            story.pass(Duration.ofSeconds(3));
            if (heartbeat() == Errors.NOT_COORDINATOR) {
                findTheCoordinator();
            }
        }
        return offsetIn(asked);
    }

    private long offsetIn(CompletableFuture<ApiMessage> asked) {
        ListOffsetsResponseData answer = story.await(asked);
        return answer.topics().getFirst().partitions().getFirst().offset();
    }

    Errors fetch(long offset) {
        FetchResponseData answer = ask(fetching, SimulatedConsumer.fetchOf(TOPIC, partition, offset), 12);
        return Errors.forCode(
                answer.responses().getFirst().partitions().getFirst().errorCode());
    }

    /** As a member does that has been told of no offset. */
    Errors beginAt(long timestamp) {
        return fetch(lookUp(timestamp));
    }

    Errors commit(long offset) {
        var topic = new OffsetCommitRequestTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new OffsetCommitRequestPartition()
                        .setPartitionIndex(partition)
                        .setCommittedOffset(offset)));
        var request = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(id)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(topic));
        OffsetCommitResponseData answer = ask(coordinator, request, 8);
        return Errors.forCode(answer.topics().getFirst().partitions().getFirst().errorCode());
    }

    Errors heartbeat() {
        HeartbeatResponseData answer = ask(
                coordinator,
                new HeartbeatRequestData().setGroupId(group).setMemberId(id).setGenerationId(generation),
                3);
        return Errors.forCode(answer.errorCode());
    }

    void leave() {
        ask(coordinator, new LeaveGroupRequestData().setGroupId(group).setMemberId(id), 2);
        id = "";
    }

    /** Its app learns of the rebalance before any heartbeat has sent it to name its group. */
    long lookUpTheEndUnseen() {
        CompletableFuture<ApiMessage> asked = askToLookUp(END);
        story.pass(Duration.ofSeconds(1));
        joinOnly();
        story.await(sync());
        return offsetIn(asked);
    }
}
