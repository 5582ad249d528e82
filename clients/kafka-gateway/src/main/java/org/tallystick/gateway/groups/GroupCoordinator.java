package org.tallystick.gateway.groups;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CopyNotes;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.gateway.admin.AuthorizedOperations;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.LastRecoveries;
import org.tallystick.gateway.claim.HandoverLog.Note;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.OffsetMessages.Commit;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.habits.MirrorMakerIds;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.StepQueue;
import org.tallystick.ledger.roster.Names;

/** One app's consumer groups. Any thread may call it, and its own does the work. */
public final class GroupCoordinator {
    static final int MAX_GROUPS = 2000;
    private static final int MAX_NAME_LENGTH = 255;
    private static final String UNKNOWN_GROUP = "Dead";
    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_RENEWAL_CHECK = 10;
    private static final int TRIES_TO_TAKE_TOPICS = 3;
    private static final int MAX_TRACES = Note.CONSUMERS.maxBytes / ConsumerTrace.BYTES;

    /**
     * Who sent a request.
     *
     * @param followsAnAnswer false if its connection has had no answer, so that all of that may have been held up
     * @param hasJoined whether it has joined a group on that connection, as no monitor does
     * @param hasNamedItsGroup whether it has also asked for the coordinator on that connection, so that it has no other for that
     */
    public record Caller(
            String clientId,
            String host,
            MemoryShare memory,
            ConnectionHandle connection,
            ClientSoftware software,
            boolean followsAnAnswer,
            boolean hasJoined,
            boolean hasNamedItsGroup) {
        private Caller asAMember() {
            return new Caller(clientId, host, memory, connection, software, followsAnAnswer, true, hasNamedItsGroup);
        }
    }

    /** What a request would commit or clear, and why not in its other partitions. */
    private record Offsets(Map<TopicPartition, Optional<Bookmark>> bookmarks, Map<TopicPartition, Errors> objections) {}

    private final GatewayApp app;
    private final ServingClaim claim;
    private final ScheduledExecutorService thread;
    private final Map<String, ConsumerGroup> groups = new HashMap<>();

    /** By the hash of the group's name. */
    private final Map<Long, AwaitedConsumers> awaited = new HashMap<>();

    /** Of all connections' requests, or a commit that has waited could undo one that its consumer has made on its next connection. */
    private final StepQueue order;

    private final CommitOrder commitOrder = new CommitOrder();
    private final OfferedIds offeredIds = new OfferedIds();
    private final OffsetStore offsetStore;
    private final CopiedTopics copiedTopics;
    private final FirstReads firstReads;
    private final HeldTopics heldTopics;
    private final MovedGroups movedGroups;
    private final SessionClock clock;
    private final Future<?> ticks;
    private CompletableFuture<Long> recoveries = CompletableFuture.completedFuture(0L);
    private boolean hasInherited;
    private long tickCount;
    private long tickedAtMillis;

    /** @param thread the claim's */
    public GroupCoordinator(GatewayApp app, ServingClaim claim, ScheduledExecutorService thread) {
        this.app = app;
        this.claim = claim;
        this.thread = thread;
        this.clock = new SessionClock(claim::isValid);
        this.order = new StepQueue(thread);
        this.heldTopics = new HeldTopics(app, claim, this::endGeneration, thread);
        this.offsetStore = new OffsetStore(app, claim, thread);
        this.firstReads = new FirstReads(app, offsetStore, this::activeGroup, this::endGeneration, thread);
        this.movedGroups = new MovedGroups(offsetStore, thread);
        this.copiedTopics = new CopiedTopics(
                app,
                thread,
                note -> OffsetStore.forConsumers(claim.confirmed()
                        .thenComposeAsync(
                                _ -> offsetStore.store(Map.of(note, 1L, CopyNotes.ANY_KNOWN_COPY, 1L)), thread)));
        this.ticks = thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Call it on its thread, once the claim is lost. */
    public void close() {
        ticks.cancel(false);
        heldTopics.close();
        awaited.values().forEach(consumers -> consumers.releaseHeartbeats(Errors.NOT_COORDINATOR));
        groups.values().forEach(group -> group.dissolve(clock.nowMillis()));
    }

    /** See {@link OffsetStore#lags}. Empty unless this gateway serves the app. */
    public CompletableFuture<Map<String, Long>> lags() {
        return claim.isValid()
                ? CompletableFuture.completedFuture(MAX_GROUPS).thenComposeAsync(offsetStore::lags, thread)
                : CompletableFuture.completedFuture(Map.of());
    }

    /** Completes once it is stored that these topics hold copies, or that has failed and is left to a later try. */
    public CompletableFuture<Void> noteCopies(ProduceRequest request) {
        List<String> topics =
                request.data().topicData().stream().map(TopicProduceData::name).toList();
        return CompletableFuture.completedFuture(topics).thenComposeAsync(copiedTopics::note, thread);
    }

    /** Completes once it is stored that this client moves groups, if only its request shows that. */
    public CompletableFuture<Void> noteMover(CreateTopicsRequest request, String clientId) {
        List<String> clusters = request.data().topics().stream()
                .flatMap(topic -> MirrorMakerIds.clusterCheckpointedIn(topic.name()).stream())
                .toList();
        if (clusters.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return claim.standsBy()
                ? CompletableFuture.failedFuture(Errors.NOT_CONTROLLER.exception())
                : OffsetStore.forConsumers(
                        claim.confirmed().thenComposeAsync(_ -> movedGroups.noteMover(clientId, clusters), thread));
    }

    public FirstReads firstReads() {
        return firstReads;
    }

    static long now() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void tick() {
        if (claim.term() == 0) {
            return;
        }
        inherit();
        long nowMillis = clock.nowMillis();
        if (clock.hasStoodSince(tickedAtMillis)) {
            firstReads.expectReturnsWithin(
                    traces().mapToLong(ConsumerTrace::rebalanceMillis).max().orElse(0));
        }
        tickedAtMillis = nowMillis;
        firstReads.onTick(claim.isValid());
        if (!claim.isValid()) {
            heldTopics.onOutage();
        }
        awaited.values().forEach(consumers -> consumers.onTime(nowMillis));
        awaited.values().removeIf(AwaitedConsumers::isEmpty);
        groups.values().forEach(group -> group.onTime(nowMillis));
        groups.values().removeIf(group -> group.state() == ConsumerGroup.State.EMPTY);
        var _ = storeConsumers();
        if (++tickCount % TICKS_PER_RENEWAL_CHECK == 0 && claim.isValid()) {
            groups.keySet().forEach(offsetStore::noteUseOf);
            offsetStore.renewIfDue();
            copiedTopics.retryFailed();
            firstReads.tidy();
            if (awaited.isEmpty()) {
                firstReads.endRunsExceptOf(groups.keySet());
            }
            releaseUnusedTopics();
            heldTopics.keepUp();
            groups.values().forEach(this::watchForGrowth);
        }
    }

    private void releaseUnusedTopics() {
        var inherited = new HashSet<>(awaited.keySet());
        groups.forEach((name, group) -> {
            if (group.isInherited() && group.shownState() != ConsumerGroup.State.EMPTY) {
                inherited.add(ConsumerTrace.hashOf(name));
            }
        });
        heldTopics.keepOnly(
                (name, topic) -> activeGroup(name).state() != ConsumerGroup.State.EMPTY
                        && activeGroup(name).mayBeReading(topic),
                inherited::contains);
    }

    private void endGeneration(String name) {
        activeGroup(name).endGeneration(clock.nowMillis());
    }

    private void watchForGrowth(ConsumerGroup group) {
        for (String name : group.unwatchedTopics()) {
            var _ = app.topic(ReceiptTopics.topicBehind(name))
                    .thenAcceptAsync(
                            topic -> group.onPartitionCount(name, topic.partitionCount(), clock.nowMillis()), thread);
        }
    }

    /** Call it once this gateway has held the claim. */
    private void inherit() {
        if (!hasInherited) {
            hasInherited = true;
            var note = ConsumersNote.decode(claim.handover().note(Note.CONSUMERS));
            note.consumers()
                    .forEach(trace -> awaited.computeIfAbsent(trace.group(), _ -> new AwaitedConsumers())
                            .add(trace, clock.nowMillis() + claim.overlap().toMillis()));
            note.generations()
                    .forEach((group, generation) ->
                            awaited.getOrDefault(group, new AwaitedConsumers()).generation = generation);
        }
    }

    /** Completes once the next gateway would wait for just the consumers that the groups have now. It writes only after a change. */
    private CompletableFuture<Void> storeConsumers() {
        return claim.handover()
                .setNote(Note.CONSUMERS, new ConsumersNote(traces().toList(), generations()).encode(MAX_TRACES));
    }

    /** Apps such as Connect order what their members write by the generation, so it must not fall at a takeover. */
    private Map<Long, Integer> generations() {
        var byGroup = new TreeMap<Long, Integer>();
        awaited.forEach((group, consumers) -> byGroup.put(group, consumers.generation));
        groups.forEach((name, group) -> byGroup.put(ConsumerTrace.hashOf(name), group.generation()));
        return byGroup;
    }

    private Stream<ConsumerTrace> traces() {
        return Stream.concat(
                awaited.values().stream().flatMap(AwaitedConsumers::traces),
                groups.values().stream().flatMap(ConsumerGroup::traces));
    }

    /** The next gateway would give away the partitions of a consumer that the claim does not list. */
    private boolean canList(JoinGroupRequestData join) {
        long group = ConsumerTrace.hashOf(join.groupId());
        long id = ConsumerTrace.hashOf(Objects.requireNonNullElse(join.groupInstanceId(), join.memberId()));
        return traces().count() < MAX_TRACES
                || traces().anyMatch(
                                listed -> listed.group() == group && (listed.id() == id || listed.instanceId() == id));
    }

    private <T> CompletableFuture<T> onceStored(T answer) {
        return OffsetStore.forConsumers(storeConsumers().thenCompose(_ -> claim.confirmed()))
                .thenApply(_ -> answer);
    }

    /**
     * Takes any of the requests about groups. Each waits until no other gateway can be serving the app, so that a group never
     * runs in two places.
     */
    public CompletableFuture<ApiMessage> answer(AbstractRequest request, Caller caller) {
        CompletableFuture<ApiMessage> answer = answerIfServing(request, caller);
        return request instanceof OffsetFetchRequest
                ? answer.exceptionallyCompose(error -> CompletableFuture.failedFuture(failureOfFetch(error, caller)))
                : answer;
    }

    /**
     * No error makes all clients ask for their offsets again. librdkafka does so only while the coordinator loads, or on a new connection.
     * aiokafka, and Java's consumers before 3.9, give up on a coordinator that is not available.
     */
    private static Throwable failureOfFetch(Throwable error, Caller caller) {
        ApiException cause = KafkaErrors.asKafkas(error);
        if (!(cause instanceof RetriableException)) {
            return error;
        }
        if (caller.software.repeatsLookUps()) {
            return Errors.NOT_COORDINATOR.exception(cause.getMessage());
        }
        if (cause instanceof NotCoordinatorException) {
            // That makes it look for the coordinator too.
            caller.connection.close().run();
        }
        return Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(cause.getMessage());
    }

    private CompletableFuture<ApiMessage> answerIfServing(AbstractRequest request, Caller caller) {
        if (claim.standsBy() || claim.isCutOff()) {
            if (!(request.data() instanceof ListGroupsRequestData)) {
                return CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
            }
            // An admin client joins the lists of all brokers. Without the holder among those, an empty one would pass
            // for the whole.
            return claim.knowsItsHolder()
                    ? CompletableFuture.completedFuture(new ListGroupsResponseData())
                    : CompletableFuture.failedFuture(Errors.COORDINATOR_NOT_AVAILABLE.exception());
        }
        boolean isHeartbeat = request.data() instanceof HeartbeatRequestData;
        CompletableFuture<Offsets> ready = OffsetStore.forConsumers(Futures.attempt(() -> offsetsIn(request))
                .thenCompose(offsets ->
                        (isHeartbeat ? claim.confirmedLately() : claim.confirmed()).thenApply(_ -> offsets)));
        CompletableFuture<?> dated = request.data() instanceof JoinGroupRequestData join
                        && join.memberId().isEmpty()
                ? CompletableFuture.completedFuture(join.groupId()).thenComposeAsync(this::noteOriginOf, thread)
                : CompletableFuture.completedFuture(null);
        return order.then(() -> ready.thenCombineAsync(dated, (offsets, _) -> route(request, caller, offsets), thread))
                .thenCompose(answer -> answer.thenApply(ApiMessage.class::cast));
    }

    /** Where that cannot be found out, the run counts as older than every recovery, and so skips nothing. */
    private CompletableFuture<Void> noteOriginOf(String name) {
        if (firstReads.origins.of(validName(name)).isPresent()
                || activeGroup(name).shownState() != ConsumerGroup.State.EMPTY) {
            return CompletableFuture.completedFuture(null);
        }
        if (recoveries.isDone()) {
            recoveries = GroupPositions.recoveriesOfRegisters(app.forPositions())
                    .exceptionally(_ -> 0L)
                    .completeOnTimeout(0L, LastRecoveries.PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        }
        return recoveries.thenAcceptAsync(origin -> firstReads.origins.lower(name, origin), thread);
    }

    /**
     * Call it just before the answer is written. These outcomes renew the consumer's session or give it partitions, and a
     * successor allows for that only while this gateway's claim can be valid.
     */
    public ApiMessage recheck(ApiMessage answer) {
        short tooLate = Errors.COORDINATOR_NOT_AVAILABLE.code();
        return switch (answer) {
            case HeartbeatResponseData beat
            when isLate(beat.errorCode()) -> new HeartbeatResponseData().setErrorCode(tooLate);
            case JoinGroupResponseData join
            when isLate(join.errorCode()) -> new JoinGroupResponseData().setErrorCode(tooLate);
            case SyncGroupResponseData sync
            when isLate(sync.errorCode()) -> new SyncGroupResponseData().setErrorCode(tooLate);
            default -> answer;
        };
    }

    private boolean isLate(short outcome) {
        return (outcome == Errors.NONE.code() || outcome == Errors.REBALANCE_IN_PROGRESS.code()) && !claim.isValid();
    }

    /** An offset can be committed only for a partition that exists, and that the app may read. */
    private CompletableFuture<Offsets> offsetsIn(AbstractRequest request) {
        Map<TopicPartition, Commit> commits =
                request.data() instanceof OffsetCommitRequestData commit ? OffsetMessages.commitsIn(commit) : Map.of();
        var offsets = new Offsets(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
        return Futures.forEach(
                        commits.entrySet(),
                        asked -> bookmarkOf(asked.getKey(), asked.getValue())
                                .thenAccept(bookmark -> offsets.bookmarks.put(asked.getKey(), bookmark))
                                .exceptionally(error -> {
                                    ApiException cause = KafkaErrors.asKafkas(error);
                                    if (!OffsetMessages.isUnreadable(cause)
                                            && !(cause instanceof OffsetMetadataTooLarge)) {
                                        throw cause;
                                    }
                                    offsets.objections.put(asked.getKey(), Errors.forException(cause));
                                    return null;
                                }))
                .thenApply(_ -> offsets);
    }

    /** Kafka's -1 means no offset. The start is stored as the offset that it has now, so a native reader can go on from it too. */
    private CompletableFuture<Optional<Bookmark>> bookmarkOf(TopicPartition asked, Commit commit) {
        if (commit.note().getBytes(StandardCharsets.UTF_8).length > Bookmarks.MAX_NOTE_BYTES) {
            return CompletableFuture.failedFuture(new OffsetMetadataTooLarge("An offset's metadata may have 4 KiB."));
        }
        return app.partitions()
                .find(ReceiptTopics.partitionBehind(asked).topic(), asked.partition())
                .thenCompose(partition -> commit.offset() == ListOffsetsRequest.EARLIEST_TIMESTAMP
                        ? app.numbers().start(partition)
                        : CompletableFuture.completedFuture(commit.offset()))
                .thenApply(offset ->
                        offset < 0 ? Optional.empty() : Optional.of(new Bookmark(offset, null, commit.note())));
    }

    private CompletableFuture<? extends ApiMessage> route(AbstractRequest request, Caller caller, Offsets offsets) {
        if (claim.lost().isDone()) {
            throw Errors.NOT_COORDINATOR.exception();
        }
        inherit();
        return switch (request.data()) {
            case JoinGroupRequestData join
            when !canList(join) ->
                CompletableFuture.completedFuture(
                        new JoinGroupResponseData().setErrorCode(Errors.GROUP_MAX_SIZE_REACHED.code()));
            case JoinGroupRequestData join -> join(join, request.version(), caller);
            // This answer gives the consumer its partitions.
            case SyncGroupRequestData sync -> sync(sync);
            case HeartbeatRequestData beat ->
                groupOf(beat.groupId(), beat.memberId())
                        .heartbeat(beat, clock.nowMillis())
                        .thenApply(outcome -> new HeartbeatResponseData().setErrorCode(outcome.code()));
            case LeaveGroupRequestData leave ->
                onceStored(leave((LeaveGroupRequest) request))
                        .thenCombine(OffsetStore.forConsumers(heldTopics.store()), (answer, _) -> answer)
                        .thenCombine(
                                OffsetStore.forConsumers(offsetStore.whenWritten(leave.groupId())),
                                (answer, _) -> answer);
            case OffsetCommitRequestData commit -> commit(commit, caller, offsets);
            case OffsetFetchRequestData _ -> fetch((OffsetFetchRequest) request, caller);
            case DescribeGroupsRequestData names ->
                Futures.forEach(
                                names.groups(),
                                name -> describe(name, caller)
                                        .thenApply(group -> names.includeAuthorizedOperations()
                                                ? group.setAuthorizedOperations(AuthorizedOperations.ON_ITS_GROUPS)
                                                : group))
                        .thenApply(new DescribeGroupsResponseData()::setGroups);
            case DeleteGroupsRequestData names ->
                Futures.forEach(Set.copyOf(names.groupsNames()), this::delete)
                        .thenApply(results -> new DeleteGroupsResponseData()
                                .setResults(new DeletableGroupResultCollection(results.iterator())));
            case ListGroupsRequestData filter -> list(filter);
            default -> throw new IllegalArgumentException(request.apiKey() + " is not about groups");
        };
    }

    private CompletableFuture<JoinGroupResponseData> join(JoinGroupRequestData request, short version, Caller caller) {
        ConsumerGroup group = groupOf(request.groupId(), request.memberId());
        group.origin = firstReads.origins.of(request.groupId()).orElse(0);
        return group.join(request, version, caller, offeredIds, clock.nowMillis());
    }

    private CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request) {
        return group(request.groupId())
                .sync(request, clock.nowMillis())
                .thenComposeAsync(
                        answer -> answer.errorCode() != Errors.NONE.code()
                                ? onceStored(answer)
                                : OffsetStore.forConsumers(
                                                takeTopics(request.groupId(), topicsIn(answer), TRIES_TO_TAKE_TOPICS))
                                        .thenCombine(onceStored(answer), (areTaken, _) -> areTaken)
                                        .thenApplyAsync(areTaken -> assignIf(areTaken, request, answer), thread),
                        thread);
    }

    /** It keeps the member waiting for a while, which would otherwise join again at once. */
    private CompletableFuture<Boolean> takeTopics(String group, Set<String> topics, int tries) {
        Executor later = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, thread);
        return heldTopics
                .take(
                        group,
                        topics,
                        activeGroup(group)
                                .traces()
                                .mapToInt(ConsumerTrace::sessionMillis)
                                .max()
                                .orElse(0))
                .thenCompose(areTaken -> areTaken || tries == 1
                        ? CompletableFuture.completedFuture(areTaken)
                        : CompletableFuture.completedFuture(tries - 1)
                                .thenComposeAsync(left -> takeTopics(group, topics, left), later));
    }

    private static Set<String> topicsIn(SyncGroupResponseData answer) {
        return GroupConsumer.partitionsIn(answer.protocolType(), answer.assignment()).stream()
                .map(TopicPartition::topic)
                .filter(Names::isValid)
                .collect(Collectors.toSet());
    }

    private SyncGroupResponseData assignIf(
            boolean hasItsTopics, SyncGroupRequestData request, SyncGroupResponseData answer) {
        if (!hasItsTopics) {
            Errors refusal = activeGroup(request.groupId()).dismiss(request.memberId(), clock.nowMillis());
            return new SyncGroupResponseData().setErrorCode(refusal.code());
        }
        firstReads.onAssigned(request.groupId(), request.generationId());
        return answer;
    }

    private ConsumerGroup groupOf(String name, String memberId) {
        ConsumerGroup group = group(name);
        firstReads.origins.onHeard(name, memberId);
        return group;
    }

    private static String validName(String name) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH) {
            throw new InvalidGroupIdException("A group's name has 1 to 255 characters.");
        }
        return name;
    }

    private ConsumerGroup group(String name) {
        validName(name);
        if (groups.size() >= MAX_GROUPS && !groups.containsKey(name)) {
            throw new CoordinatorLoadInProgressException("This app has too many active groups.");
        }
        return groups.computeIfAbsent(name, this::unjoined);
    }

    /** An empty one, which is not kept, if nobody has joined. */
    private ConsumerGroup activeGroup(String name) {
        ConsumerGroup group = groups.get(name);
        return group == null ? unjoined(name) : group;
    }

    private ConsumerGroup unjoined(String name) {
        return new ConsumerGroup(
                awaited.getOrDefault(ConsumerTrace.hashOf(name), new AwaitedConsumers()),
                heardAtMillis -> firstReads.onRunEnded(name, clock.hasStoodSince(heardAtMillis)));
    }

    private ApiMessage leave(LeaveGroupRequest request) {
        ConsumerGroup group = group(request.data().groupId());
        List<MemberResponse> outcomes = request.members().stream()
                .map(leaver -> new MemberResponse()
                        .setMemberId(leaver.memberId())
                        .setGroupInstanceId(leaver.groupInstanceId())
                        .setErrorCode(group.leave(leaver.memberId(), leaver.groupInstanceId(), clock.nowMillis())
                                .code()))
                .toList();
        awaited.values().removeIf(AwaitedConsumers::isEmpty);
        releaseUnusedTopics();
        return new LeaveGroupResponse(outcomes, Errors.NONE, 0, request.version()).data();
    }

    private CompletableFuture<OffsetCommitResponseData> commit(
            OffsetCommitRequestData request, Caller caller, Offsets offsets) {
        Map<TopicPartition, Commit> commits = OffsetMessages.commitsIn(request);
        if (request.generationIdOrMemberEpoch()
                == activeGroup(request.groupId()).generation()) {
            firstReads.onCommit(request.groupId(), commits);
        }
        Errors objection = groupOf(request.groupId(), request.memberId()).objectionToCommit(request, clock.nowMillis());
        if (objection != Errors.NONE) {
            throw objection.exception();
        }
        commits.keySet().retainAll(offsets.bookmarks.keySet());
        commitOrder.admit(request, commits, caller);
        OffsetCommitResponseData answer = OffsetMessages.answerTo(request, offsets.objections);
        return offsets.bookmarks.isEmpty()
                ? CompletableFuture.completedFuture(answer)
                : offsetStore.commit(request.groupId(), offsets.bookmarks).thenApply(_ -> answer);
    }

    private CompletableFuture<OffsetFetchResponseData> fetch(OffsetFetchRequest request, Caller caller) {
        return Futures.forEach(
                        request.groups(),
                        asked -> resume(asked.groupId(), OffsetMessages.partitionsIn(asked), caller)
                                .thenApply(resumed -> OffsetMessages.answerTo(asked, resumed)))
                .thenApply(answers -> new OffsetFetchResponse.Builder(answers)
                        .build(request.version())
                        .data());
    }

    private CompletableFuture<Resumed> resume(String name, List<TopicPartition> partitions, Caller asker) {
        // After an error, a member asks again on a new connection, and only its partitions show whose that is.
        Caller caller = activeGroup(name).hasOneOwnerOf(partitions) ? asker.asAMember() : asker;
        return firstReads
                .resume(name, partitions, caller)
                .thenApplyAsync(
                        resumed -> {
                            commitOrder.onTold(name, partitions, caller);
                            return resumed;
                        },
                        thread);
    }

    private CompletableFuture<DescribedGroup> describe(String name, Caller caller) {
        return describe(name)
                .thenCompose(described -> OffsetStore.forConsumers(movedGroups.onDescribed(name, caller.clientId))
                        .thenApply(_ -> described));
    }

    private CompletableFuture<DescribedGroup> describe(String name) {
        ConsumerGroup group = groups.getOrDefault(validName(name), unjoined(name));
        DescribedGroup described = group.describe().setGroupId(name);
        return group.shownState() != ConsumerGroup.State.EMPTY
                ? CompletableFuture.completedFuture(described)
                : offsetStore
                        .read(name)
                        .thenApply(saved -> saved.bookmarks().byPartition().isEmpty()
                                ? described.setGroupState(UNKNOWN_GROUP)
                                : described);
    }

    private CompletableFuture<DeletableGroupResult> delete(String name) {
        boolean hasMembers = groups.getOrDefault(name, unjoined(name)).shownState() != ConsumerGroup.State.EMPTY;
        return Futures.attempt(() -> hasMembers
                        ? CompletableFuture.completedFuture(Errors.NON_EMPTY_GROUP)
                        : offsetStore
                                .delete(validName(name))
                                .thenApply(hadOffsets -> hadOffsets ? Errors.NONE : Errors.GROUP_ID_NOT_FOUND))
                .exceptionally(Errors::forException)
                .thenApply(
                        outcome -> new DeletableGroupResult().setGroupId(name).setErrorCode(outcome.code()));
    }

    private CompletableFuture<ListGroupsResponseData> list(ListGroupsRequestData filter) {
        return offsetStore
                .names()
                .thenApplyAsync(
                        saved -> {
                            var all = new TreeMap<>(groups);
                            all.values().removeIf(group -> group.shownState() == ConsumerGroup.State.EMPTY);
                            saved.forEach(name -> all.computeIfAbsent(name, this::unjoined));
                            return new ListGroupsResponseData()
                                    .setGroups(all.entrySet().stream()
                                            .map(entry -> new ListedGroup()
                                                    .setGroupId(entry.getKey())
                                                    .setProtocolType(
                                                            entry.getValue().protocolType())
                                                    .setGroupState(
                                                            entry.getValue().shownState().inKafka)
                                                    .setGroupType("Classic"))
                                            .filter(listed -> passes(filter.statesFilter(), listed.groupState())
                                                    && passes(filter.typesFilter(), listed.groupType()))
                                            .toList());
                        },
                        thread);
    }

    private static boolean passes(List<String> filter, String value) {
        return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
    }
}
