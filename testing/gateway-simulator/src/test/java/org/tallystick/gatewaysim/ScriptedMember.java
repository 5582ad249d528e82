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
 * The only member of a group, which reads the topic's first partition and sends each request when a story says so. Like Java's client, it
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
    private ClientSoftware software = ClientSoftware.JAVA;

    /** Where it asks for the coordinator until it has read, if not where it reads. */
    private @Nullable KafkaLink bootstrap;

    @Nullable
    String instanceId;

    int sessionMillis = SESSION_MILLIS;
    private String id = "";
    private int generation;

    ScriptedMember(GatewayStory story, String group, SimulatedGateway gateway) {
        this.story = story;
        this.group = group;
        connectTo(gateway);
    }

    void connectTo(SimulatedGateway next) {
        gateway = next;
        coordinator = new KafkaLink(gateway);
        reading = new KafkaLink(gateway);
    }

    /** As librdkafka, if it has been given another name for the gateway than the one that is advertised. */
    void bootstrapElsewhere() {
        software = ClientSoftware.LIBRDKAFKA;
        coordinator = new KafkaLink(gateway, software);
        reading = new KafkaLink(gateway, software);
        bootstrap = new KafkaLink(gateway, software);
    }

    /** As kafkajs, which has one connection for all but its fetches. */
    void shareAConnection() {
        coordinator = new KafkaLink(gateway, ClientSoftware.UNNAMED);
        reading = coordinator;
        findTheCoordinator();
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private <T extends ApiMessage> T ask(KafkaLink link, ApiMessage request, int version) {
        return story.await(link.ask(request, version, 120 * World.SECOND));
    }

    private void findTheCoordinator() {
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
        ByteBuffer topics = ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC)));
        join.protocols().add(new JoinGroupRequestProtocol().setName("range").setMetadata(Utils.toArray(topics)));
        return coordinator.ask(join, 5, 120 * World.SECOND);
    }

    CompletableFuture<ApiMessage> sync() {
        ByteBuffer share = ConsumerProtocol.serializeAssignment(new Assignment(List.of(new TopicPartition(TOPIC, 0))));
        var sync = new SyncGroupRequestData().setGroupId(group).setMemberId(id).setGenerationId(generation);
        sync.assignments().add(new SyncGroupRequestAssignment().setMemberId(id).setAssignment(Utils.toArray(share)));
        return coordinator.ask(sync, 3, 120 * World.SECOND);
    }

    /** Joins, and returns the offset that it is given. */
    long resume() {
        assertThat(join()).isEqualTo(Errors.NONE);
        var request = new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0))));
        for (int tries = 0; ; tries++) {
            OffsetFetchResponseData answer =
                    story.await(coordinator.ask(request, 5, 120 * World.SECOND).exceptionally(_ -> null));
            if (answer == null) {
                coordinator = new KafkaLink(gateway, software);
            } else if (answer.errorCode() == Errors.NONE.code()) {
                return answer.topics().getFirst().partitions().getFirst().committedOffset();
            }
            assertThat(tries).as("questions for its offset").isLessThan(10);
            findTheCoordinator();
        }
    }

    CompletableFuture<ApiMessage> askToLookUp(long timestamp) {
        var topic = new ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)));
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
        ListOffsetsResponseData answer = story.await(asked);
        return answer.topics().getFirst().partitions().getFirst().offset();
    }

    Errors fetch(long offset) {
        FetchResponseData answer = ask(reading, SimulatedConsumer.fetchOf(TOPIC, 0, offset), 12);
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
                .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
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
    }
}
