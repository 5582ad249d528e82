package org.tallystick.gateway;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.tallystick.gateway.admin.ClusterMetadata;
import org.tallystick.gateway.admin.PartitionAdmin;
import org.tallystick.gateway.admin.TopicAdmin;
import org.tallystick.gateway.admin.TopicsOnFirstUse;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.FetchHandler;
import org.tallystick.gateway.fetch.ListOffsetsHandler;
import org.tallystick.gateway.groups.ClientName;
import org.tallystick.gateway.groups.FirstReads;
import org.tallystick.gateway.groups.GroupCoordinator;
import org.tallystick.gateway.groups.ReadingConnection;
import org.tallystick.gateway.produce.ProduceHandler;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.GroupWaits;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.KnownTopics;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.MirrorMakerIds;
import org.tallystick.gateway.wire.PlainCopies;
import org.tallystick.gateway.wire.RequestHandler;
import org.tallystick.gateway.wire.ServedElsewhereException;
import org.tallystick.ledger.roster.Address;

/** Sends each request of one connection to the part that answers it. */
final class RequestRouter implements RequestHandler {
    /**
     * What the connections of one app share.
     *
     * @param misdirected null if the gateway has no logins
     */
    record Shared(
            GatewayApp app,
            ServingClaim claim,
            ProduceHandler produce,
            GroupCoordinator coordinator,
            TopicsOnFirstUse newTopics,
            @Nullable MisdirectedClients misdirected) {}

    private static final int METADATA_VERSION_OF_AIOKAFKA = 1;

    /** For a member's question for the coordinator, once it has been sent to ask. A stranger's look-up waits so long in vain. */
    private static final long NAMING_SECONDS = 2;

    private final Shared shared;
    private final PeerGateways peers;
    private final Inflow inflow;
    private final ScheduledExecutorService thread;
    private final String clientHost;
    private final ConnectionHandle connection;

    private final FetchHandler fetchHandler;
    private final ListOffsetsHandler offsetsHandler;
    private final MemoryShare memory;
    private final ProduceHandler.Connection producing;
    private final GroupWaits waits;
    private final GroupOfAConnection group;
    private boolean hasAnswered;
    private boolean endsAtItsNextQuestion;
    private boolean hasJoined;
    private @Nullable HolderRelay relay;

    /** The client has been told that this is not its coordinator, and has not since asked here who is. */
    private final AtomicBoolean wasTurnedAway = new AtomicBoolean();

    /** Waits while the client has counts of partitions that no quorum has confirmed. */
    private final AtomicReference<Future<?>> unconfirmedCounts = new AtomicReference<>(new CompletableFuture<>());

    RequestRouter(
            Shared shared,
            PeerGateways peers,
            MemoryShare memory,
            ScheduledExecutorService thread,
            String clientHost,
            ConnectionHandle connection,
            Inflow inflow) {
        this.shared = shared;
        this.peers = peers;
        this.inflow = inflow;
        this.thread = thread;
        this.clientHost = clientHost;
        this.connection = connection;
        this.memory = memory;
        this.group = new GroupOfAConnection(connection.number());
        this.waits = new GroupWaits(shared.app, thread);
        this.producing = shared.produce.connect(memory, thread, inflow, waits);
        this.offsetsHandler = new ListOffsetsHandler(shared.app, memory, thread, waits);
        this.fetchHandler = new FetchHandler(shared.app, memory, thread, waits);
    }

    @Override
    public CompletableFuture<? extends ApiMessage> answer(
            RequestHeader header, AbstractRequest request, ClientSoftware software, long beganAtNanos) {
        if (request instanceof FindCoordinatorRequest find) {
            // P8: this is answered in every state, because a kafkajs consumer stops for good if it is not.
            wasTurnedAway.set(false);
            noteGroupOf(find, software);
            return clusterFor(software, request).thenApply(shown -> shown.coordinator(find));
        }
        ServedElsewhereException end = shared.claim.lost().getNow(null);
        if (end != null) {
            // That closes the connection, and the client looks for another gateway.
            throw end;
        }
        group.onOtherRequest(request);
        hasJoined |= header.apiKey() == ApiKeys.JOIN_GROUP;
        GatewayApp app = shared.app;
        boolean standsBy = shared.claim.standsBy();
        String clientId = Objects.requireNonNullElse(header.clientId(), "");
        var client = new ClientName(clientHost, clientId);
        ReadingConnection reading = group.asAReader(software, hasJoined);
        FirstReads firstReads = shared.coordinator.firstReads();
        return switch (request) {
            case ProduceRequest produce when relay != null && produce.acks() == 0 -> relay.pass(header, produce);
            case ProduceRequest produce
            when standsBy || shared.claim.isCutOff() ->
                software == ClientSoftware.UNNAMED && ProduceHandler.isFromKafkajs(produce, clientId)
                        ? redirectKafkajs(header, produce, client)
                        : sendAway();
            case ProduceRequest _ when endsAtItsNextQuestion || relay != null -> sendAway();
            case FetchRequest _, ListOffsetsRequest _, OffsetsForLeaderEpochRequest _
            when shared.claim.isCutOff() -> sendAway();
            case InitProducerIdRequest producer
            when standsBy -> shared.produce.newProducerIdForTheHolder(producer, connection);
            case ProduceRequest copies
            when MirrorMakerIds.copiesRecords(clientId) ->
                producing
                        .answer(copies, software, clientId, beganAtNanos)
                        .thenCombine(shared.coordinator.noteCopies(copies), (answer, _) -> answer);
            case ProduceRequest produce -> producing.answer(produce, software, clientId, beganAtNanos);
            case OffsetFetchRequest offsets
            when PlainCopies.wouldBeMadeBy(offsets, clientId, app) ->
                CompletableFuture.failedFuture(Errors.GROUP_AUTHORIZATION_FAILED.exception());
            case FetchRequest fetch ->
                firstReads.onFetch(
                        client,
                        reading,
                        fetch.data(),
                        () -> fetchHandler
                                .answer(fetch)
                                .thenCompose(
                                        answer -> shared.produce.secretReaders().note(answer, clientId)));
            case OffsetsForLeaderEpochRequest epochs -> offsetsHandler.answer(epochs);
            case ListOffsetsRequest offsets
            when reading == null && software.namesItsGroupOnceItReads() -> lookUpOnceNamed(offsets, software);
            case ListOffsetsRequest offsets ->
                offsetsHandler
                        .answer(offsets, software)
                        .thenCompose(answer -> firstReads.onLookedUp(reading, offsets, answer));
            case InitProducerIdRequest producer -> shared.produce.newProducerId(producer);
            case MetadataRequest metadata -> describeTopics(metadata, software);
            case DescribeClusterRequest _ -> clusterFor(software, request).thenApply(shown -> shown.describe(app));
            case CreateTopicsRequest create ->
                TopicAdmin.create(app, memory.user(), clientId, create)
                        .thenCombine(shared.coordinator.noteMover(create, clientId), (answer, _) -> answer);
            case CreatePartitionsRequest grow -> PartitionAdmin.grow(app, grow);
            case DescribeConfigsRequest describe -> TopicAdmin.settings(app, describe);
            case DeleteTopicsRequest delete -> TopicAdmin.proposeDeletion(app, delete);
            // librdkafka would wait in silence for a broker that offers this.
            case ConsumerGroupHeartbeatRequest _ ->
                CompletableFuture.completedFuture(new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
                        .setErrorMessage("Tallystick's gateway needs group.protocol=classic."));
            // MirrorMaker 2 takes this error to mean that there are none to copy.
            case DescribeAclsRequest _ ->
                CompletableFuture.failedFuture(Errors.SECURITY_DISABLED.exception(
                        "There are no ACLs. A topic's settings show its publishers and readers."));
            case DeleteRecordsRequest _, IncrementalAlterConfigsRequest _ ->
                CompletableFuture.failedFuture(TopicAdmin.needsAProposal());
            default ->
                shared.coordinator
                        .answer(
                                request,
                                new GroupCoordinator.Caller(
                                        clientId,
                                        clientHost,
                                        memory,
                                        connection,
                                        software,
                                        hasAnswered || software != ClientSoftware.UNNAMED,
                                        hasJoined,
                                        hasJoined && group.isNamed()))
                        .whenComplete((_, error) -> hangUpIfMisdirected(software, error));
        };
    }

    /** A standby hangs up on a client that asks here, so that its next question goes on the connection on which it reads. */
    private void noteGroupOf(FindCoordinatorRequest find, ClientSoftware software) {
        group.onQuestion(find);
        ReadingConnection reading = group.asAReader(software, hasJoined);
        if (reading == null) {
            return;
        }
        if (shared.claim.standsBy()) {
            if (shared.claim.knowsItsHolder() && group.isToBeHungUpOn(software)) {
                hangUpForTheHolder();
            }
        } else if (!shared.app.isSeveralBrokersTo(software) || group.isItsClientsOnlyOne()) {
            shared.coordinator.firstReads().onNamed(reading);
        }
    }

    /**
     * P8: clients ask for a coordinator just when the holder has died. With no broker left, kcat stops, and Java's client forgets all but
     * its bootstrap servers.
     */
    private void hangUpForTheHolder() {
        var _ = peers.whenProbedAgain().thenCompose(_ -> shared.claim.locate()).thenAccept(holder -> {
            if (shared.claim.standsBy() && peers.isServing(holder)) {
                inflow.hangUp();
            }
        });
    }

    /** The client may have named its group only where it bootstrapped. Now that it has this connection, it asks for the coordinator here. */
    private CompletableFuture<ListOffsetsResponseData> lookUpOnceNamed(
            ListOffsetsRequest request, ClientSoftware software) {
        FirstReads firstReads = shared.coordinator.firstReads();
        CompletableFuture<Void> named = group.whenAsked();
        var _ = firstReads.askWhoseItIs(request).whenComplete((isAsked, error) -> {
            if (error == null && isAsked) {
                var _ = named.completeOnTimeout(null, NAMING_SECONDS, TimeUnit.SECONDS);
            } else {
                named.complete(null);
            }
        });
        return offsetsHandler
                .answer(request, software)
                .thenCombine(named, (answer, _) -> answer)
                .thenComposeAsync(
                        answer -> firstReads.onLookedUp(group.asAReader(software, hasJoined), request, answer), thread);
    }

    @Override
    public ApiMessage recheck(ApiMessage answer) {
        hasAnswered = true;
        return shared.coordinator.recheck(answer);
    }

    private CompletableFuture<MetadataResponseData> describeTopics(MetadataRequest request, ClientSoftware software) {
        if (endsAtItsNextQuestion) {
            inflow.hangUp();
        }
        GatewayApp app = shared.app;
        // A consumer is to read on the connection on which it names its group.
        boolean isOneBroker = group.isNamed();
        return app.topics()
                .confirm()
                .thenCompose(isConfirmed -> clusterFor(software, request)
                        .thenApply(shown -> isOneBroker ? shown.withOneBrokerEach() : shown)
                        .thenCompose(shown -> mayCount(isConfirmed, shown, request)
                                .thenCompose(mayCount -> mayCount
                                        ? withCounts(shown, request, isConfirmed)
                                        : withoutCounts(shown, request))))
                .whenComplete((_, error) -> {
                    if (error != null && request.isAllTopics()) {
                        // Such an answer has no place for an error, and would say that there are no topics.
                        connection.close().run();
                    } else if (error == null && isOneBroker) {
                        thread.execute(group::onShownOneBroker);
                    }
                });
    }

    private CompletableFuture<Boolean> mayCount(boolean isConfirmed, ClusterMetadata shown, MetadataRequest request) {
        return isConfirmed || !knowsEnough(shown, request)
                ? CompletableFuture.completedFuture(isConfirmed)
                : peers.whenProbedAgain().thenApply(_ -> knowsEnough(shown, request));
    }

    /**
     * P2: no count falls, because without a quorum a gateway gives none if another has seen a later growth. P8: while the leader reaches the
     * exchange this one may be cut off, so it holds no client up with a search for a topic.
     */
    private boolean knowsEnough(ClusterMetadata shown, MetadataRequest request) {
        KnownTopics topics = shared.app.topics();
        boolean needsNoSearch = request.isAllTopics()
                ? !topics.lastSeen(shared.app::lists).isEmpty()
                : request.data().topics().stream().allMatch(asked -> asked.name() != null && topics.has(asked.name()));
        return !peers.sights().isAnyBeyond(topics.sight())
                && (needsNoSearch || !peers.isServing(shown.leadersAddress()));
    }

    private CompletableFuture<MetadataResponseData> withCounts(
            ClusterMetadata shown, MetadataRequest request, boolean isConfirmed) {
        if (!isConfirmed) {
            hangUpIfOutdated();
        }
        return shared.newTopics
                .createMissing(request, memory.user())
                .thenCompose(_ -> shown.metadata(shared.app, request, isConfirmed))
                .thenApply(answer -> isAiokafkasFirst(request)
                                && shown.brokers().size() <= peers.others().size()
                        ? ClusterMetadata.withoutLeaders(answer)
                        : answer)
                .thenApply(this::inTheClientsOrder);
    }

    /** P8: aiokafka cannot start if that answer lists a gateway that is down. It keeps the list for minutes, unless it finds no leader there. */
    private static boolean isAiokafkasFirst(AbstractRequest request) {
        return request instanceof MetadataRequest && request.version() == 0;
    }

    /** P2: the client would go on placing keys by an old count for minutes. It asks again when its connection ends. */
    private void hangUpIfOutdated() {
        KnownTopics topics = shared.app.topics();
        CompletableFuture<Void> outdated = topics.whenOutdated(topics.sight());
        outdated.thenRun(inflow::hangUp);
        unconfirmedCounts.getAndSet(outdated).cancel(false);
    }

    private CompletableFuture<MetadataResponseData> withoutCounts(ClusterMetadata shown, MetadataRequest request) {
        // Clients would keep asking the gateway to which they are connected.
        inflow.hangUp();
        return request.isAllTopics()
                ? CompletableFuture.failedFuture(KafkaErrors.timedOut())
                : CompletableFuture.completedFuture(shown.withoutPartitions(shared.app, request));
    }

    private CompletableFuture<ClusterMetadata> clusterFor(ClientSoftware software, AbstractRequest request) {
        CompletableFuture<Address> located = isAiokafkasFirst(request)
                ? peers.whenTheUnlistedAreProbed().thenCompose(_ -> shared.claim.locate())
                : shared.claim.locate();
        return located.thenApply(holder -> ClusterMetadata.shownTo(
                software,
                request,
                holder,
                Stream.concat(Stream.of(peers.own()), peersFor(software, request).stream())
                        .toList()));
    }

    /**
     * P8: producers and consumers keep the list for minutes, in which a gateway that is down may become the only one. Admin clients, which
     * name no topic here, would wait for every broker on it. Nor does aiokafka's producer name one, but it asks in an old version.
     *
     * <p>A Java producer has time for one question before it connects to a frozen leader again. If that goes to a gateway which is down, it
     * can stay with the leader until its records expire. So it hears of those only if it would otherwise know no second gateway.
     */
    private List<Address> peersFor(ClientSoftware software, AbstractRequest request) {
        boolean keepsTheList = request instanceof MetadataRequest metadata
                && (metadata.version() == METADATA_VERSION_OF_AIOKAFKA
                        || (!metadata.isAllTopics() && !metadata.data().topics().isEmpty()));
        return keepsTheList && !(software == ClientSoftware.JAVA && peers.isAnyWell())
                ? peers.others()
                : peers.listed();
    }

    /**
     * P8: a client without a name may know every coordinator as broker 0, and keep its connection to that when the address changes.
     * The connection never ends just after such an answer, at which kafkajs asks on it for the coordinator.
     */
    private void hangUpIfMisdirected(ClientSoftware software, @Nullable Throwable error) {
        boolean isTurnedAway = error != null && KafkaErrors.causeOf(error) instanceof NotCoordinatorException;
        if (wasTurnedAway.getAndSet(isTurnedAway) && isTurnedAway && software == ClientSoftware.UNNAMED) {
            connection.close().run();
        }
    }

    /** P2: should the claim come here meanwhile, the batches behind this one would overtake it. So the connection takes no more. */
    private CompletableFuture<ApiMessage> sendAway() {
        inflow.pauseUntil(new CompletableFuture<>());
        inflow.hangUp();
        return notTheLeader();
    }

    private CompletableFuture<? extends ApiMessage> redirectKafkajs(
            RequestHeader header, ProduceRequest request, ClientName client) {
        if (request.acks() != 0 || endsAtItsNextQuestion) {
            return sendAwayOnceItHasAsked();
        }
        if (shared.misdirected != null) {
            shared.misdirected.add(client);
            return sendAway();
        }
        relay = new HolderRelay(shared.claim::locate);
        return relay.pass(header, request);
    }

    /** P8: kafkajs asks for the leader on this very connection. If that ends first, it connects here again and begins with its batch. */
    private CompletableFuture<ApiMessage> sendAwayOnceItHasAsked() {
        endsAtItsNextQuestion = true;
        return notTheLeader();
    }

    private static CompletableFuture<ApiMessage> notTheLeader() {
        return CompletableFuture.failedFuture(
                Errors.NOT_LEADER_OR_FOLLOWER.exception("Another gateway serves the app."));
    }

    private MetadataResponseData inTheClientsOrder(MetadataResponseData answer) {
        for (var topic : answer.topics()) {
            if (topic.name() != null) {
                topic.setPartitions(producing.partitionOrder().tell(topic.name(), topic.partitions()));
            }
        }
        return answer;
    }

    @Override
    public void close() {
        Objects.requireNonNull(unconfirmedCounts.get()).cancel(false);
        producing.close();
        if (relay != null) {
            relay.close();
        }
        fetchHandler.close();
        offsetsHandler.close();
    }
}
