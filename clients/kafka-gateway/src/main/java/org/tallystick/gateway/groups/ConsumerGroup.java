package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.TopicPartition;

/**
 * Kafka's classic rebalancing: all join, the first of them assigns the partitions, and all are told. It has no thread or
 * clock. After a restart it knows only which consumers to wait for, and has them join again.
 */
final class ConsumerGroup {
    private static final int MAX_CONSUMERS = 1000;
    private static final int MIN_TIMEOUT_MILLIS = 500;
    private static final int MAX_TIMEOUT_MILLIS = 30 * 60 * 1000;

    /** Lets consumers that start together make one rebalance. */
    private static final long GATHER_MILLIS = 300;

    enum State {
        EMPTY("Empty"),
        JOINING("PreparingRebalance"),
        SYNCING("CompletingRebalance"),
        STABLE("Stable");

        final String inKafka;

        State(String inKafka) {
            this.inKafka = inKafka;
        }
    }

    private final LinkedHashMap<String, GroupConsumer> consumers = new LinkedHashMap<>();

    /** Those of its last assignment. */
    private Set<String> topicsInUse = Set.of();

    /** For the IDs of new members. See {@link RunOrigins}. */
    long origin;

    private final AwaitedConsumers awaited;
    private final LongConsumer onRunEnded;

    /** Whether it comes from another gateway, and has yet to assign its partitions here. */
    private boolean wasInherited;

    private State state = State.EMPTY;
    private int generation;
    private String protocol = "";
    private long notBeforeMillis;
    private long stateSinceMillis;
    private boolean hasLeaderReturned;

    ConsumerGroup() {
        this(new AwaitedConsumers());
    }

    ConsumerGroup(AwaitedConsumers awaited) {
        this(awaited, _ -> {});
    }

    /**
     * @param onRunEnded is called when the last of the consumers that have had partitions goes, with the time from which a lapse may have made
     *     that drop its ID. It is a session before it was last heard, since its last requests can be taken after the lapse. For one that was
     *     dismissed, it is the earliest time
     */
    ConsumerGroup(AwaitedConsumers awaited, LongConsumer onRunEnded) {
        this.awaited = awaited;
        this.onRunEnded = onRunEnded;
        this.wasInherited = !awaited.isEmpty();
        // Not the same, which the returning consumers still have.
        this.generation = wasInherited ? awaited.generation + 1 : 0;
    }

    Map<TopicPartition, GroupConsumer> ownersOf(List<TopicPartition> partitions) {
        var owners = new HashMap<TopicPartition, GroupConsumer>();
        consumers.values().forEach(consumer -> consumer.assigned().forEach(its -> owners.put(its, consumer)));
        owners.keySet().retainAll(Set.copyOf(partitions));
        return owners;
    }

    boolean hasOneOwnerOf(List<TopicPartition> partitions) {
        return !partitions.isEmpty()
                && consumers.values().stream()
                        .anyMatch(consumer -> Set.copyOf(consumer.assigned()).containsAll(partitions));
    }

    boolean has(String member) {
        return consumers.containsKey(member);
    }

    /** Completes once a heartbeat has sent it to look for the coordinator, or a rebalance has come first. False if it is sent no more. */
    CompletableFuture<Boolean> sendToNameIt(String member) {
        GroupConsumer consumer = consumers.get(member);
        return consumer == null ? CompletableFuture.completedFuture(false) : consumer.whenSentToNameItsGroup();
    }

    void onSeenToBegin(String member) {
        Optional.ofNullable(consumers.get(member)).ifPresent(GroupConsumer::onSeenToBegin);
    }

    /** Also of the consumers that are awaited. */
    List<Long> hashesOfIds() {
        return Stream.concat(awaited.traces(), traces()).map(ConsumerTrace::id).toList();
    }

    private Stream<String> assignedTopics() {
        return consumers.values().stream()
                .flatMap(consumer -> consumer.assignedCounts().keySet().stream())
                .distinct();
    }

    boolean mayBeReading(String topic) {
        return topicsInUse.contains(topic);
    }

    /** Whether its consumers may still have the partitions that the last gateway gave them. */
    boolean isInherited() {
        return wasInherited;
    }

    /** Only this error makes every client give up the partitions that it has kept. It then joins again, and its group's run goes on. */
    Errors dismiss(String memberId, long nowMillis) {
        GroupConsumer consumer = consumers.get(memberId);
        if (consumer != null) {
            consumer.isDismissed = true;
            remove(consumer, Errors.UNKNOWN_MEMBER_ID, nowMillis);
            onGone(consumer);
        }
        return Errors.UNKNOWN_MEMBER_ID;
    }

    int generation() {
        return generation;
    }

    Stream<ConsumerTrace> traces() {
        return consumers.values().stream().map(consumer -> consumer.trace);
    }

    State state() {
        return state;
    }

    /** As tools are to see it. Consumers that have yet to come over from the last gateway are still in the group. */
    State shownState() {
        return state == State.EMPTY && !awaited.isEmpty() ? State.JOINING : state;
    }

    /** Empty unless its leader has come back to an assignment that it did not make, and so will not notice that a topic has outgrown it. */
    Set<String> unwatchedTopics() {
        return hasLeaderReturned && state == State.STABLE ? assignedTopics().collect(Collectors.toSet()) : Set.of();
    }

    /** Call it for the {@link #unwatchedTopics}. */
    void onPartitionCount(String topic, int count, long nowMillis) {
        if (hasLeaderReturned
                && state == State.STABLE
                && consumers.values().stream()
                        .allMatch(consumer -> consumer.assignedCounts().getOrDefault(topic, 0) < count)) {
            rebalance(nowMillis);
        }
    }

    String protocolType() {
        return consumers.isEmpty() ? "consumer" : leader().terms.protocolType();
    }

    private GroupConsumer leader() {
        return consumers.firstEntry().getValue();
    }

    CompletableFuture<JoinGroupResponseData> join(
            JoinGroupRequestData request,
            short version,
            GroupCoordinator.Caller caller,
            OfferedIds offered,
            long nowMillis) {
        Errors objection = objectionTo(request, offered.take(request.memberId()));
        if (objection != Errors.NONE) {
            return CompletableFuture.completedFuture(new JoinGroupResponseData().setErrorCode(objection.code()));
        }
        if (JoinGroupRequest.requiresKnownMemberId(request, version)) {
            return CompletableFuture.completedFuture(new JoinGroupResponseData()
                    .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                    .setMemberId(offered.offerTo(caller.clientId(), origin)));
        }
        GroupConsumer consumer = consumers.get(request.memberId());
        if (consumer == null) {
            boolean wasAwaited = awaited.remove(request.memberId(), request.groupInstanceId());
            consumer = new GroupConsumer(
                    request.memberId().isEmpty() ? OfferedIds.newId(caller.clientId(), origin) : request.memberId(),
                    caller,
                    request);
            consumer.hasRun = wasAwaited;
            consumer.heardAtMillis = nowMillis;
            GroupConsumer earlier = holderOf(request.groupInstanceId()).orElse(null);
            if (earlier != null && state == State.STABLE && consumer.wantsTheSameAs(earlier, protocol)) {
                return CompletableFuture.completedFuture(takePlaceOf(earlier, consumer, version, nowMillis));
            } else if (earlier != null) {
                remove(earlier, Errors.FENCED_INSTANCE_ID, nowMillis);
                onGone(earlier);
            }
            consumers.put(consumer.id, consumer);
        }
        consumer.turnAway(Errors.REBALANCE_IN_PROGRESS, nowMillis);
        consumer.terms = request;
        consumer.trace = ConsumerTrace.of(consumer);
        consumer.charge();
        var answer = new CompletableFuture<JoinGroupResponseData>();
        consumer.joining = answer;
        rebalance(nowMillis);
        onTime(nowMillis);
        return answer;
    }

    /** A static member that returns gets its partitions back, and nobody else notices. Its earlier self is fenced at its next request. */
    private JoinGroupResponseData takePlaceOf(
            GroupConsumer earlier, GroupConsumer consumer, short version, long nowMillis) {
        var answer = new JoinGroupResponseData()
                .setMemberId(consumer.id)
                .setGenerationId(generation)
                .setProtocolType(protocolType())
                .setProtocolName(protocol)
                .setLeader(leader().id);
        boolean isLeader = earlier.equals(leader());
        hasLeaderReturned |= isLeader;
        consumer.assignment = earlier.assignment;
        consumer.heardAtMillis = nowMillis;
        consumers.remove(earlier.id);
        earlier.release();
        earlier.answerNaming(false);
        onGone(earlier);
        consumer.hasRun = true;
        var _ = isLeader ? consumers.putFirst(consumer.id, consumer) : consumers.put(consumer.id, consumer);
        consumer.charge();
        // An older client that heard that it leads would assign the partitions anew. So it is shown its earlier ID as
        // the leader's.
        return isLeader && JoinGroupRequest.supportsSkippingAssignment(version)
                ? answer.setLeader(consumer.id)
                        .setMembers(membersForTheLeader())
                        .setSkipAssignment(true)
                : answer;
    }

    private List<JoinGroupResponseMember> membersForTheLeader() {
        return consumers.values().stream()
                .map(consumer -> new JoinGroupResponseMember()
                        .setMemberId(consumer.id)
                        .setGroupInstanceId(consumer.terms.groupInstanceId())
                        .setMetadata(consumer.subscription(protocol)))
                .toList();
    }

    private Errors objectionTo(JoinGroupRequestData request, boolean hasOfferedId) {
        if (request.sessionTimeoutMs() < MIN_TIMEOUT_MILLIS || request.sessionTimeoutMs() > MAX_TIMEOUT_MILLIS) {
            return Errors.INVALID_SESSION_TIMEOUT;
        }
        boolean isNew = hasOfferedId || request.memberId().isEmpty();
        if (!isNew && !consumers.containsKey(request.memberId()) && !awaited.contains(request.memberId())) {
            return unknown(request.groupInstanceId());
        }
        if (isNew && consumers.size() >= MAX_CONSUMERS) {
            return Errors.GROUP_MAX_SIZE_REACHED;
        }
        List<GroupConsumer> others = consumers.values().stream()
                .filter(other -> !other.id.equals(request.memberId()))
                .toList();
        boolean agrees =
                others.stream().allMatch(other -> other.terms.protocolType().equals(request.protocolType()))
                        && commonProtocol(request, others).isPresent();
        return agrees ? Errors.NONE : Errors.INCONSISTENT_GROUP_PROTOCOL;
    }

    private static Optional<String> commonProtocol(JoinGroupRequestData preferences, Collection<GroupConsumer> all) {
        return preferences.protocols().stream()
                .map(JoinGroupRequestProtocol::name)
                .filter(name -> all.stream().allMatch(consumer -> consumer.speaks(name)))
                .findFirst();
    }

    private Optional<GroupConsumer> holderOf(@Nullable String instanceId) {
        return consumers.values().stream()
                .filter(consumer -> instanceId != null && instanceId.equals(consumer.terms.groupInstanceId()))
                .findFirst();
    }

    private Errors unknown(@Nullable String instanceId) {
        return holderOf(instanceId).isPresent() ? Errors.FENCED_INSTANCE_ID : Errors.UNKNOWN_MEMBER_ID;
    }

    private void rebalance(long nowMillis) {
        if (consumers.isEmpty()) {
            state = State.EMPTY;
        } else if (state != State.JOINING) {
            notBeforeMillis = nowMillis + (state == State.EMPTY ? GATHER_MILLIS : 0);
            stateSinceMillis = nowMillis;
            state = State.JOINING;
            var again = new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
            consumers.values().forEach(consumer -> consumer.answerSync(again, nowMillis));
        }
    }

    private void remove(GroupConsumer consumer, Errors why, long nowMillis) {
        consumers.remove(consumer.id);
        consumer.release();
        consumer.turnAway(why, nowMillis);
        rebalance(nowMillis);
    }

    private void onGone(GroupConsumer consumer) {
        if (consumer.hasRun) {
            endRunIfNoneIsLeft(
                    consumer.isDismissed ? Long.MIN_VALUE : consumer.heardAtMillis - consumer.terms.sessionTimeoutMs());
        }
    }

    private void endRunIfNoneIsLeft(long heardAtMillis) {
        if (awaited.isEmpty() && consumers.values().stream().noneMatch(consumer -> consumer.hasRun)) {
            onRunEnded.accept(heardAtMillis);
        }
    }

    /** Drops consumers that are silent or hold up a rebalance, and ends the joining once all have. */
    void onTime(long nowMillis) {
        for (GroupConsumer consumer : List.copyOf(consumers.values())) {
            boolean isAwaited = state == State.JOINING
                    ? consumer.joining == null
                    : state == State.SYNCING && consumer.syncing == null;
            if (consumer.isSilent(nowMillis)
                    || (isAwaited && nowMillis - stateSinceMillis > consumer.rebalanceTimeoutMillis())) {
                remove(consumer, Errors.UNKNOWN_MEMBER_ID, nowMillis);
                onGone(consumer);
            }
        }
        if (state == State.JOINING
                && nowMillis >= notBeforeMillis
                && awaited.isEmpty()
                && consumers.values().stream().allMatch(consumer -> consumer.joining != null)) {
            beginGeneration(nowMillis);
        }
    }

    private void beginGeneration(long nowMillis) {
        generation++;
        hasLeaderReturned = false;
        state = State.SYNCING;
        stateSinceMillis = nowMillis;
        GroupConsumer leader = leader();
        protocol = commonProtocol(leader.terms, consumers.values()).orElseThrow();
        List<JoinGroupResponseMember> all = membersForTheLeader();
        for (GroupConsumer consumer : consumers.values()) {
            consumer.assignment = new byte[0];
            consumer.isDismissed = false;
            consumer.hasRun = true;
            consumer.answerJoin(
                    new JoinGroupResponseData()
                            .setGenerationId(generation)
                            .setProtocolType(protocolType())
                            .setProtocolName(protocol)
                            .setLeader(leader.id)
                            .setMembers(consumer.equals(leader) ? all : List.of()),
                    nowMillis);
        }
    }

    CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request, long nowMillis) {
        Errors objection = heartbeat(request.memberId(), request.groupInstanceId(), request.generationId(), nowMillis);
        GroupConsumer consumer = consumers.get(request.memberId());
        if (consumer == null || objection != Errors.NONE) {
            return CompletableFuture.completedFuture(new SyncGroupResponseData().setErrorCode(objection.code()));
        }
        consumer.turnAway(Errors.REBALANCE_IN_PROGRESS, nowMillis);
        var answer = new CompletableFuture<SyncGroupResponseData>();
        consumer.syncing = answer;
        if (state == State.SYNCING && consumer.equals(leader())) {
            state = State.STABLE;
            for (SyncGroupRequestAssignment share : request.assignments()) {
                Optional.ofNullable(consumers.get(share.memberId()))
                        .ifPresent(owner -> owner.assignment = share.assignment());
            }
            consumers.values().forEach(GroupConsumer::charge);
            topicsInUse = assignedTopics().collect(Collectors.toSet());
            wasInherited = false;
        }
        if (state == State.STABLE) {
            consumers
                    .values()
                    .forEach(each -> each.answerSync(
                            new SyncGroupResponseData()
                                    .setProtocolType(protocolType())
                                    .setProtocolName(protocol)
                                    .setAssignment(each.assignment),
                            nowMillis));
        }
        return answer;
    }

    CompletableFuture<Errors> heartbeat(HeartbeatRequestData beat, long nowMillis) {
        Errors outcome = heartbeat(beat.memberId(), beat.groupInstanceId(), beat.generationId(), nowMillis);
        GroupConsumer consumer = consumers.get(beat.memberId());
        if (outcome == Errors.NONE && consumer != null && consumer.answerNaming(true)) {
            return CompletableFuture.completedFuture(Errors.NOT_COORDINATOR);
        }
        return awaited.contains(beat.memberId())
                ? awaited.holdHeartbeat(beat.memberId(), nowMillis)
                : CompletableFuture.completedFuture(outcome);
    }

    Errors heartbeat(String id, @Nullable String instanceId, int claimedGeneration, long nowMillis) {
        if (awaited.contains(id)) {
            awaited.onHeard(id, nowMillis);
            return Errors.REBALANCE_IN_PROGRESS;
        }
        GroupConsumer consumer = consumers.get(id);
        if (consumer == null) {
            // Without an ID it may be the holder itself, after its own count of the session has run out.
            return id.isEmpty() ? Errors.UNKNOWN_MEMBER_ID : unknown(instanceId);
        }
        if (claimedGeneration != generation) {
            return Errors.ILLEGAL_GENERATION;
        }
        consumer.heardAtMillis = nowMillis;
        return state == State.JOINING ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
    }

    /** A consumer commits what it has read before it joins again, so a rebalance shuts it out only from the next generation on. */
    Errors objectionToCommit(OffsetCommitRequestData request, long nowMillis) {
        if (request.generationIdOrMemberEpoch() < 0 && state == State.EMPTY && awaited.isEmpty()) {
            return Errors.NONE;
        }
        Errors objection = heartbeat(
                request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch(), nowMillis);
        if (objection == Errors.NONE || objection == Errors.REBALANCE_IN_PROGRESS) {
            return state == State.SYNCING ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
        }
        return objection;
    }

    Errors leave(String id, @Nullable String instanceId, long nowMillis) {
        if (awaited.remove(id, instanceId)) {
            endRunIfNoneIsLeft(Long.MAX_VALUE);
            return Errors.NONE;
        }
        GroupConsumer consumer = id.isEmpty() ? holderOf(instanceId).orElse(null) : consumers.get(id);
        if (consumer == null) {
            return unknown(instanceId);
        }
        remove(consumer, Errors.UNKNOWN_MEMBER_ID, nowMillis);
        endRunIfNoneIsLeft(Long.MAX_VALUE);
        onTime(nowMillis);
        return Errors.NONE;
    }

    /** Its consumers lose their partitions, whatever their assignor, and so ask for their offsets again. */
    void endGeneration(long nowMillis) {
        consumers.values().forEach(consumer -> consumer.isDismissed = true);
        generation++;
        rebalance(nowMillis);
    }

    /** Sends its consumers to look for another coordinator. */
    void dissolve(long nowMillis) {
        List.copyOf(consumers.values()).forEach(consumer -> remove(consumer, Errors.NOT_COORDINATOR, nowMillis));
    }

    DescribedGroup describe() {
        return new DescribedGroup()
                .setGroupState(shownState().inKafka)
                .setProtocolType(protocolType())
                .setProtocolData(state == State.STABLE ? protocol : "")
                .setMembers(consumers.values().stream()
                        .map(consumer -> new DescribedGroupMember()
                                .setMemberId(consumer.id)
                                .setGroupInstanceId(consumer.terms.groupInstanceId())
                                .setClientId(consumer.clientId)
                                .setClientHost(consumer.clientHost)
                                .setMemberMetadata(consumer.subscription(protocol))
                                .setMemberAssignment(consumer.assignment))
                        .toList());
    }
}
