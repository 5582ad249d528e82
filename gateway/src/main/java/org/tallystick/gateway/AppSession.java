package org.tallystick.gateway;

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
import org.tallystick.gateway.fetch.Fetches;
import org.tallystick.gateway.fetch.Offsets;
import org.tallystick.gateway.groups.Coordinator;
import org.tallystick.gateway.produce.Produce;
import org.tallystick.gateway.wire.App;
import org.tallystick.gateway.wire.InOrder;
import org.tallystick.gateway.wire.Session;

/** Sends each request of one connection to the part that answers it. */
final class AppSession implements Session {
    /** What the connections of one app share. */
    record Shared(App app, Produce produce, Coordinator coordinator) {}

    private final Shared shared;
    private final Cluster cluster;
    private final String clientHost;
    private final Fetches fetches;
    private final InOrder producing = new InOrder();

    AppSession(Shared shared, Cluster cluster, ScheduledExecutorService thread, String clientHost) {
        this.shared = shared;
        this.cluster = cluster;
        this.clientHost = clientHost;
        this.fetches = new Fetches(shared.app, thread);
    }

    @Override
    public CompletableFuture<? extends ApiMessage> answer(RequestHeader header, AbstractRequest request) {
        App app = shared.app;
        return switch (request) {
            case ProduceRequest produce -> shared.produce.answer(produce, producing);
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
            default -> shared.coordinator.answer(header, request, clientHost);
        };
    }

    @Override
    public void close() {
        fetches.close();
    }
}
