package org.tallystick.gateway;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.tallystick.gateway.admin.ClusterMetadata;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.KnownTopics;
import org.tallystick.gateway.claim.PeerGateways;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.produce.ProduceHandler;
import org.tallystick.gateway.wire.ConnectionHandle;
import org.tallystick.gateway.wire.Inflow;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.roster.Address;

/** What one connection is told about the gateways and the topics. */
final class ClusterAnswers {
    private static final int METADATA_VERSION_OF_AIOKAFKA = 1;

    private final RequestRouter.Shared shared;
    private final PeerGateways peers;
    private final String user;
    private final ScheduledExecutorService thread;
    private final ConnectionHandle connection;
    private final Inflow inflow;
    private final GroupOfAConnection group;
    private final ProduceHandler.Connection producing;

    /** Waits while the client has counts of partitions that no quorum has confirmed. */
    private final AtomicReference<Future<?>> unconfirmedCounts = new AtomicReference<>(new CompletableFuture<>());

    ClusterAnswers(
            RequestRouter.Shared shared,
            PeerGateways peers,
            String user,
            ScheduledExecutorService thread,
            ConnectionHandle connection,
            Inflow inflow,
            GroupOfAConnection group,
            ProduceHandler.Connection producing) {
        this.shared = shared;
        this.peers = peers;
        this.user = user;
        this.thread = thread;
        this.connection = connection;
        this.inflow = inflow;
        this.group = group;
        this.producing = producing;
    }

    CompletableFuture<MetadataResponseData> describeTopics(MetadataRequest request, ClientSoftware software) {
        GatewayApp app = shared.app();
        // A consumer is to read on the connection on which it names its group.
        boolean isOneBroker = group.isNamed();
        return app.topics()
                .confirm()
                .thenCompose(isConfirmed -> shownTo(software, request)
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
        if (shared.app().revoked().isDone()) {
            // It will be given no count, but a refusal for each topic.
            return CompletableFuture.completedFuture(true);
        }
        return isConfirmed || !knowsEnough(shown, request)
                ? CompletableFuture.completedFuture(isConfirmed)
                : peers.whenProbedAgain().thenApply(_ -> knowsEnough(shown, request));
    }

    /**
     * P2: no count falls, because without a quorum a gateway gives none if another has seen a later growth. P8: while the leader reaches the
     * exchange this one may be cut off, so it holds no client up with a search for a topic.
     */
    private boolean knowsEnough(ClusterMetadata shown, MetadataRequest request) {
        KnownTopics topics = shared.app().topics();
        boolean needsNoSearch = request.isAllTopics()
                ? !topics.lastSeen(shared.app()::lists).isEmpty()
                : request.data().topics().stream().allMatch(asked -> asked.name() != null && topics.has(asked.name()));
        return !peers.sights().isAnyBeyond(topics.sight())
                && (needsNoSearch || !peers.isServing(shown.leadersAddress()));
    }

    private CompletableFuture<MetadataResponseData> withCounts(
            ClusterMetadata shown, MetadataRequest request, boolean isConfirmed) {
        if (!isConfirmed) {
            hangUpIfOutdated();
        }
        return shared.newTopics()
                .createMissing(request, user)
                .thenCompose(_ -> shown.metadata(shared.app(), request, isConfirmed))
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
        KnownTopics topics = shared.app().topics();
        CompletableFuture<Void> outdated = topics.whenOutdated(topics.sight());
        outdated.thenRun(inflow::hangUp);
        unconfirmedCounts.getAndSet(outdated).cancel(false);
    }

    private CompletableFuture<MetadataResponseData> withoutCounts(ClusterMetadata shown, MetadataRequest request) {
        // Clients would keep asking the gateway to which they are connected.
        inflow.hangUp();
        return request.isAllTopics()
                ? CompletableFuture.failedFuture(KafkaErrors.timedOut())
                : CompletableFuture.completedFuture(shown.withoutPartitions(shared.app(), request));
    }

    CompletableFuture<ClusterMetadata> shownTo(ClientSoftware software, AbstractRequest request) {
        CompletableFuture<Address> located = isAiokafkasFirst(request)
                ? peers.whenTheUnlistedAreProbed()
                        .thenCompose(_ -> shared.claim().locate())
                : shared.claim().locate();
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
        return keepsTheList && !(software.asksOnceBetweenTries() && peers.isAnyWell())
                ? peers.others()
                : peers.listed();
    }

    private MetadataResponseData inTheClientsOrder(MetadataResponseData answer) {
        for (var topic : answer.topics()) {
            if (topic.name() != null) {
                topic.setPartitions(producing.partitionOrder().tell(topic.name(), topic.partitions()));
            }
        }
        return answer;
    }

    void close() {
        Objects.requireNonNull(unconfirmedCounts.get()).cancel(false);
    }
}
