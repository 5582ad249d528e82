package org.tallystick.gateway.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.requests.MetadataRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Failure;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/** Creates the topics that one app's clients ask for, if the operator wants that. The members' rules for new topics hold. Thread-safe. */
public final class TopicsOnFirstUse {
    private static final Logger LOG = LoggerFactory.getLogger(TopicsOnFirstUse.class);

    /** Clients keep asking for a topic that is missing, so the others have their turn later. */
    private static final int MAX_ATTEMPTS = 256;

    private static final long PAUSE_AFTER_A_REFUSAL_SECONDS = 10;

    private final GatewayApp app;
    private final Map<String, CompletableFuture<Void>> attempts = new HashMap<>();

    public TopicsOnFirstUse(GatewayApp app) {
        this.app = app;
    }

    /** It never fails. A topic that could not be created is then described as unknown. */
    public CompletableFuture<?> createMissing(MetadataRequest request, String user) {
        if (app.policy().partitionsOnFirstUse() == 0 || request.isAllTopics() || !request.allowAutoTopicCreation()) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> names = request.data().topics().stream()
                .map(MetadataRequestTopic::name)
                .filter(name -> name != null && !ReceiptTopics.isReceiptsTopic(name) && !app.keepsRegistersIn(name))
                .distinct()
                .toList();
        return Futures.forEach(
                names,
                name -> app.topic(name)
                        .handle((_, error) -> KafkaErrors.is(Failure.NO_SUCH_TOPIC, error))
                        .thenCompose(
                                isMissing -> isMissing ? create(name, user) : CompletableFuture.completedFuture(null)));
    }

    private synchronized CompletableFuture<Void> create(String name, String user) {
        if (attempts.containsKey(name) || attempts.size() >= MAX_ATTEMPTS) {
            return attempts.getOrDefault(name, CompletableFuture.completedFuture(null));
        }
        var ended = new CompletableFuture<Void>();
        attempts.put(name, ended);
        var asked =
                new CreatableTopic().setName(name).setNumPartitions(app.policy().partitionsOnFirstUse());
        var _ = TopicSafeguards.applyTo(TopicAdmin.commandOf(asked, app.policy(), user), asked, app)
                .thenCompose(app.client()::createTopic)
                .whenComplete((_, error) -> {
                    if (error == null) {
                        LOG.info("Created the topic {} for {}.", name, app.name());
                        forget(name);
                    } else {
                        // Kafka's answer has no room for the reason.
                        LOG.warn(
                                "{} asked for the topic {}. {}",
                                app.name(),
                                name,
                                KafkaErrors.causeOf(error).getMessage());
                        CompletableFuture.delayedExecutor(PAUSE_AFTER_A_REFUSAL_SECONDS, TimeUnit.SECONDS)
                                .execute(() -> forget(name));
                    }
                    ended.complete(null);
                });
        return ended;
    }

    private synchronized void forget(String name) {
        attempts.remove(name);
    }
}
