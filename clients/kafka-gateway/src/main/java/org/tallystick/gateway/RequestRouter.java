package org.tallystick.gateway;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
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
import org.tallystick.gateway.admin.PartitionAdmin;
import org.tallystick.gateway.admin.TopicAdmin;
import org.tallystick.gateway.admin.TopicsOnFirstUse;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.GroupWaits;
import org.tallystick.gateway.app.PlainCopies;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.FetchHandler;
import org.tallystick.gateway.fetch.ListOffsetsHandler;
import org.tallystick.gateway.groups.ClientName;
import org.tallystick.gateway.groups.FirstReads;
import org.tallystick.gateway.groups.GroupCoordinator;
import org.tallystick.gateway.groups.ReadingConnection;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.habits.MirrorMakerIds;
import org.tallystick.gateway.produce.ProduceHandler;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.ProfileTerms;
import org.tallystick.gateway.wire.RequestHandler;
import org.tallystick.gateway.wire.ServedElsewhereException;

/** Sends each request of one connection to the part that answers it. */
final class RequestRouter implements RequestHandler {
    /**
     * What the connections of one app share.
     *
     * @param misdirected null if the gateway has no logins
     */
    record Shared(
            ProfileTerms terms,
            GatewayApp app,
            ServingClaim claim,
            ProduceHandler produce,
            GroupCoordinator coordinator,
            TopicsOnFirstUse newTopics,
            @Nullable MisdirectedClients misdirected) {}

    /** For a member's question for the coordinator, once it has been sent to ask. A stranger's look-up waits so long in vain. */
    private static final long NAMING_SECONDS = 2;

    private final Shared shared;
    private final ScheduledExecutorService thread;
    private final String clientHost;
    private final ConnectionHandle connection;

    private final FetchHandler fetchHandler;
    private final ListOffsetsHandler offsetsHandler;
    private final MemoryShare memory;
    private final ProduceHandler.Connection producing;
    private final ClusterAnswers cluster;
    private final Redirects redirects;
    private final GroupOfAConnection group;
    private boolean hasAnswered;
    private boolean hasJoined;

    RequestRouter(
            Shared shared,
            PeerGateways peers,
            MemoryShare memory,
            ScheduledExecutorService thread,
            String clientHost,
            ConnectionHandle connection,
            Inflow inflow) {
        this.shared = shared;
        this.thread = thread;
        this.clientHost = clientHost;
        this.connection = connection;
        this.memory = memory;
        this.group = new GroupOfAConnection(connection.number());
        var waits = new GroupWaits(shared.app, thread);
        this.producing = shared.produce.connect(memory, thread, inflow, waits);
        this.offsetsHandler = new ListOffsetsHandler(shared.app, memory, thread, waits);
        this.fetchHandler = new FetchHandler(shared.app, memory, thread, waits);
        this.redirects = new Redirects(shared, peers, connection, inflow);
        this.cluster = new ClusterAnswers(shared, peers, memory.user(), thread, connection, inflow, group, producing);
    }

    @Override
    public CompletableFuture<? extends ApiMessage> answer(
            RequestHeader header, AbstractRequest request, ClientSoftware software, long beganAtNanos) {
        if (request instanceof FindCoordinatorRequest find) {
            // P8: this is answered in every state, because a kafkajs consumer stops for good if it is not.
            redirects.onQuestionForTheCoordinator();
            noteGroupOf(find, software);
            return cluster.shownTo(software, request).thenApply(shown -> shown.coordinator(find));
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
        ReadingConnection reading = group.asAReader(clientId, software, hasJoined);
        FirstReads firstReads = shared.coordinator.firstReads();
        return switch (request) {
            case ProduceRequest produce when redirects.relays(produce) -> redirects.relay(header, produce);
            case ProduceRequest produce
            when standsBy || shared.claim.isCutOff() ->
                software.mayKnowOneBrokerOnly() && ProduceHandler.isFromKafkajs(produce, clientId)
                        ? redirects.redirectKafkajs(header, produce, client)
                        : redirects.sendAway();
            case ProduceRequest _ when redirects.hasRedirected() -> redirects.sendAway();
            case FetchRequest _, ListOffsetsRequest _, OffsetsForLeaderEpochRequest _
            when shared.claim.isCutOff() -> redirects.sendAway();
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
            when !group.isNamed() && software.namesItsGroupOnceItReads() -> lookUpOnceNamed(reading, offsets, software);
            case ListOffsetsRequest offsets ->
                offsetsHandler
                        .answer(offsets, software)
                        .thenCompose(answer -> firstReads.onLookedUp(reading, false, offsets, answer));
            case InitProducerIdRequest producer -> shared.produce.newProducerId(producer);
            case MetadataRequest metadata -> {
                redirects.onQuestionForTheLeader();
                yield cluster.describeTopics(metadata, software);
            }
            case DescribeClusterRequest _ -> cluster.shownTo(software, request).thenApply(shown -> shown.describe(app));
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
                                        hasAnswered || software.alwaysGreets(),
                                        hasJoined,
                                        hasJoined && group.isNamed()))
                        .whenComplete((_, error) -> redirects.hangUpIfMisdirected(software, error));
        };
    }

    /** A standby hangs up on a client that asks here, so that its next question goes on the connection on which it reads. */
    private void noteGroupOf(FindCoordinatorRequest find, ClientSoftware software) {
        group.onQuestion(find);
        String name = group.name();
        if (name == null) {
            return;
        }
        if (shared.claim.standsBy()) {
            if (shared.claim.knowsItsHolder() && group.isToBeHungUpOn(software)) {
                redirects.hangUpForTheHolder();
            }
        } else if (!shared.app.isSeveralBrokersTo(software) || group.isItsClientsOnlyOne()) {
            shared.coordinator.firstReads().onNamed(name, connection.number());
        }
    }

    /** The client may have named its group only where it bootstrapped. Now that it has this connection, it asks for the coordinator here. */
    private CompletableFuture<ListOffsetsResponseData> lookUpOnceNamed(
            ReadingConnection unnamed, ListOffsetsRequest request, ClientSoftware software) {
        FirstReads firstReads = shared.coordinator.firstReads();
        CompletableFuture<Void> named = group.whenAsked();
        CompletableFuture<Boolean> asked = firstReads.askWhoseItIs(unnamed, request);
        var _ = asked.whenComplete((isAsked, error) -> {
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
                        answer -> firstReads.onLookedUp(
                                group.asAReader(unnamed.clientId(), software, hasJoined),
                                asked.state() == Future.State.SUCCESS && asked.resultNow(),
                                request,
                                answer),
                        thread);
    }

    @Override
    public ApiMessage recheck(ApiMessage answer) {
        hasAnswered = true;
        return shared.coordinator.recheck(answer);
    }

    @Override
    public void close() {
        cluster.close();
        producing.close();
        redirects.close();
        fetchHandler.close();
        offsetsHandler.close();
    }
}
