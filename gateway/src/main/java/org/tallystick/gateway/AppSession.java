package org.tallystick.gateway;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.tallystick.gateway.admin.Cluster;
import org.tallystick.gateway.admin.TopicAdmin;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.fetch.Fetches;
import org.tallystick.gateway.fetch.Offsets;
import org.tallystick.gateway.groups.Coordinator;
import org.tallystick.gateway.produce.Produce;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.gateway.wire.MemoryShare;
import org.tallystick.gateway.wire.ServedElsewhere;
import org.tallystick.gateway.wire.Session;

/** Sends each request of one connection to the part that answers it. */
final class AppSession implements Session {
    /** What the connections of one app share. */
    record Shared(App app, ServingClaim claim, Produce produce, Coordinator coordinator) {}

    private final Shared shared;
    private final Cluster cluster;
    private final String clientHost;
    private final Fetches fetches;
    private final MemoryShare memory;
    private final InOrder producing = new InOrder();
    private final InOrder coordinating = new InOrder();

    AppSession(Shared shared, Cluster cluster, MemoryShare memory, ScheduledExecutorService thread, String clientHost) {
        this.shared = shared;
        this.cluster = cluster;
        this.clientHost = clientHost;
        this.memory = memory;
        this.fetches = new Fetches(shared.app, memory, thread);
    }

    @Override
    public CompletableFuture<? extends ApiMessage> answer(RequestHeader header, AbstractRequest request) {
        ServedElsewhere end = shared.claim.lost().getNow(null);
        if (end != null) {
            // That closes the connection, and the client looks for another gateway.
            throw end;
        }
        App app = shared.app;
        return switch (request) {
            case ProduceRequest produce -> shared.produce.answer(produce, memory, producing);
            case FetchRequest fetch -> fetches.answer(fetch);
            case ListOffsetsRequest offsets -> Offsets.answer(app, offsets);
            case InitProducerIdRequest producer -> CompletableFuture.completedFuture(Produce.newProducerId(producer));
            case MetadataRequest metadata -> cluster.metadata(app, metadata);
            case DescribeClusterRequest _ -> CompletableFuture.completedFuture(cluster.describe(app));
            case FindCoordinatorRequest find -> CompletableFuture.completedFuture(cluster.coordinator(find));
            case CreateTopicsRequest create -> TopicAdmin.create(app, create);
            case DescribeConfigsRequest describe -> TopicAdmin.settings(app, describe);
            case DeleteTopicsRequest delete -> CompletableFuture.completedFuture(TopicAdmin.refuse(delete));
            case DeleteRecordsRequest _, IncrementalAlterConfigsRequest _, CreatePartitionsRequest _ ->
                CompletableFuture.failedFuture(TopicAdmin.needsAProposal());
            default ->
                shared.coordinator.answer(
                        request,
                        new Coordinator.Caller(Objects.requireNonNullElse(header.clientId(), ""), clientHost, memory),
                        coordinating);
        };
    }

    @Override
    public void close() {
        fetches.close();
    }
}
