package org.tallystick.gateway.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/** What an app may do, as the sets of bits that Kafka's clients can ask for. Some fail on an answer that leaves them out. */
public final class AuthorizedOperations {
    static final int ON_THE_CLUSTER =
            bitOf(AclOperation.CREATE) | bitOf(AclOperation.DESCRIBE) | bitOf(AclOperation.IDEMPOTENT_WRITE);

    public static final int ON_ITS_GROUPS =
            bitOf(AclOperation.READ) | bitOf(AclOperation.DESCRIBE) | bitOf(AclOperation.DELETE);

    private AuthorizedOperations() {}

    /** Adds those that the request has asked for. */
    static CompletableFuture<MetadataResponseData> addTo(
            MetadataResponseData answer, MetadataRequest request, GatewayApp app) {
        if (request.data().includeClusterAuthorizedOperations()) {
            answer.setClusterAuthorizedOperations(ON_THE_CLUSTER);
        }
        List<MetadataResponseTopic> asked = answer.topics().stream()
                .filter(found ->
                        request.data().includeTopicAuthorizedOperations() && found.errorCode() == Errors.NONE.code())
                .toList();
        return Futures.forEach(
                        asked,
                        found -> app.topic(ReceiptTopics.topicBehind(found.name()))
                                .thenApply(topic -> found.setTopicAuthorizedOperations(on(found.name(), topic, app))))
                .thenApply(_ -> answer);
    }

    private static int on(String name, Topic topic, GatewayApp app) {
        boolean mayWrite = app.allows(topic, Right.PUBLISH) && !ReceiptTopics.isReceiptsTopic(name);
        return bitOf(AclOperation.DESCRIBE)
                | bitOf(AclOperation.DESCRIBE_CONFIGS)
                | (app.allows(topic, Right.READ) ? bitOf(AclOperation.READ) : 0)
                | (mayWrite ? bitOf(AclOperation.WRITE) : 0);
    }

    private static int bitOf(AclOperation operation) {
        return 1 << operation.code();
    }
}
