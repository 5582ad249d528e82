package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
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
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.tallystick.simulator.world.World;

/** A member of the one group, by the rules of Kafka's Java client. It gives up its partitions when it joins again, or its session runs out. */
final class SimulatedConsumer {
    private static final String GROUP = "billing";
    private static final int SESSION_MILLIS = 8_000;

    /** A session counts from when its request was sent, because no broker can tell how long its answer is under way. */
    private static final long SESSION_MICROS = SESSION_MILLIS * World.MILLISECOND;

    private static final long UNKNOWN = -1;

    private final World world;
    private final GroupAudit audit;
    private final KafkaLinks coordinator;
    private final KafkaLinks leader;

    /** Of the partitions that it owns. Each assignment has a map of its own, so late answers change nothing. */
    private Map<Integer, Long> positions = new TreeMap<>();

    private String id = "";
    private int generation;
    private boolean mustJoin = true;
    private boolean isAsking;
    private boolean isFetching;
    private long renewedAtMicros;
    private long awayUntilMicros;

    SimulatedConsumer(GatewaySimulation simulation, GroupAudit audit) {
        this.world = simulation.world;
        this.audit = audit;
        this.coordinator = new KafkaLinks(simulation, 0);
        this.leader = new KafkaLinks(simulation, 0);
        world.repeat(150 * World.MILLISECOND, () -> true, this::step);
    }

    boolean owns(int partition) {
        return positions.containsKey(partition) && world.nowMicros() - renewedAtMicros < SESSION_MICROS;
    }

    /** It reads on, but does not reach its coordinator for a while. */
    void loseTouch() {
        awayUntilMicros = world.nowMicros() + world.dice().nextLong(2 * SESSION_MICROS);
    }

    private void step() {
        if (world.nowMicros() - renewedAtMicros >= SESSION_MICROS) {
            giveUpPartitions();
        }
        Integer partition = positions.isEmpty() ? null : world.dice().oneOf(List.copyOf(positions.keySet()));
        long position = partition == null ? UNKNOWN : positions.getOrDefault(partition, UNKNOWN);
        if (partition != null && position != UNKNOWN && !isFetching) {
            fetch(partition, position, positions);
        }
        if (isAsking || world.nowMicros() < awayUntilMicros) {
            return;
        }
        if (mustJoin) {
            join();
        } else if (world.nowMicros() - renewedAtMicros > World.SECOND) {
            heartbeat();
        } else if (partition != null && position == UNKNOWN) {
            resume(partition, positions);
        } else if (partition != null && world.dice().chance(0.3)) {
            commit(partition, position);
        }
    }

    private void giveUpPartitions() {
        positions = new TreeMap<>();
        mustJoin = true;
    }

    private <T extends ApiMessage> void ask(
            ApiMessage request, int version, ToIntFunction<T> errorOf, Consumer<T> onSuccess) {
        isAsking = true;
        coordinator.<T>askLeader(
                request,
                version,
                mustJoin ? 2 * SESSION_MICROS : KafkaLinks.TIMEOUT_MICROS,
                answer -> {
                    Errors error = Errors.forCode((short) errorOf.applyAsInt(answer));
                    switch (error) {
                        // It may ask again, so this request must have ended first.
                        case NONE, MEMBER_ID_REQUIRED -> world.after(0, () -> onSuccess.accept(answer));
                        case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION -> giveUpPartitions();
                        case UNKNOWN_MEMBER_ID -> {
                            id = "";
                            giveUpPartitions();
                        }
                        default -> {
                            assertThat(error.exception())
                                    .as("the answer to %s", request)
                                    .isInstanceOf(RetriableException.class);
                            coordinator.onError();
                        }
                    }
                },
                () -> isAsking = false);
    }

    private void join() {
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(id)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(60_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        ask(join, 5, JoinGroupResponseData::errorCode, joined -> {
            id = joined.memberId();
            if (joined.errorCode() == 0) {
                generation = joined.generationId();
                sync(joined.members());
            }
        });
    }

    /** An assignment is a set of bits. */
    private void sync(List<JoinGroupResponseMember> members) {
        var sync = new SyncGroupRequestData().setGroupId(GROUP).setMemberId(id).setGenerationId(generation);
        for (int index = 0; index < members.size(); index++) {
            var share = new BitSet();
            for (int partition = (index + generation) % members.size();
                    partition < GatewaySimulation.PARTITIONS;
                    partition += members.size()) {
                share.set(partition);
            }
            sync.assignments()
                    .add(new SyncGroupRequestAssignment()
                            .setMemberId(members.get(index).memberId())
                            .setAssignment(share.toByteArray()));
        }
        long sentAtMicros = world.nowMicros();
        ask(sync, 3, SyncGroupResponseData::errorCode, synced -> {
            mustJoin = false;
            renewedAtMicros = sentAtMicros;
            BitSet.valueOf(synced.assignment()).stream().forEach(partition -> positions.put(partition, UNKNOWN));
            audit.onAssigned();
        });
    }

    private void heartbeat() {
        long sentAtMicros = world.nowMicros();
        ask(
                new HeartbeatRequestData().setGroupId(GROUP).setMemberId(id).setGenerationId(generation),
                3,
                HeartbeatResponseData::errorCode,
                _ -> renewedAtMicros = sentAtMicros);
    }

    static OffsetFetchRequestData offsetFetchOf(String group, int partition) {
        return new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic()
                        .setName(GatewaySimulation.TOPIC)
                        .setPartitionIndexes(List.of(partition))));
    }

    private void resume(int partition, Map<Integer, Long> assignment) {
        var request = offsetFetchOf(GROUP, partition);
        LongConsumer check = audit.beforeResuming(partition);
        ask(request, 5, OffsetFetchResponseData::errorCode, answer -> {
            long offset = Math.max(
                    0, answer.topics().getFirst().partitions().getFirst().committedOffset());
            check.accept(offset);
            assignment.put(partition, offset);
        });
    }

    static OffsetCommitRequestData commitOf(String group, int partition, long offset) {
        var part =
                new OffsetCommitRequestPartition().setPartitionIndex(partition).setCommittedOffset(offset);
        return new OffsetCommitRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(GatewaySimulation.TOPIC)
                        .setPartitions(List.of(part))));
    }

    private void commit(int partition, long offset) {
        var request = commitOf(GROUP, partition, offset).setMemberId(id).setGenerationIdOrMemberEpoch(generation);
        Runnable onConfirmed = audit.beforeCommitting(partition, offset);
        this.<OffsetCommitResponseData>ask(
                request,
                8,
                answer -> answer.topics().getFirst().partitions().getFirst().errorCode(),
                _ -> onConfirmed.run());
    }

    static FetchRequestData fetchOf(String topic, int partition, long offset) {
        var part = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(20_000);
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(200)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(part))));
    }

    private void fetch(int partition, long offset, Map<Integer, Long> assignment) {
        isFetching = true;
        var request = fetchOf(GatewaySimulation.TOPIC, partition, offset);
        leader.<FetchResponseData>askLeader(
                request,
                12,
                KafkaLinks.TIMEOUT_MICROS,
                answer -> {
                    var fetched = answer.responses().getFirst().partitions().getFirst();
                    if (fetched.errorCode() != 0) {
                        assertThat(Errors.forCode(fetched.errorCode()).exception())
                                .isInstanceOf(RetriableException.class);
                        leader.onError();
                    } else {
                        assignment.put(
                                partition, audit.onFetched(partition, offset, (MemoryRecords) fetched.records()));
                    }
                },
                () -> isFetching = false);
    }
}
