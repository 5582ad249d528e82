package org.tallystick.gateway.produce;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.gateway.wire.TopicPolicy;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;

/**
 * P8: completes an encrypted topic whose creator died before it had handed out the first key. Only a repeated creation adds that, and no Kafka
 * client repeats one for a topic that it can see. Thread-safe.
 */
final class FirstKeys {
    private static final Logger LOG = LoggerFactory.getLogger(FirstKeys.class);
    private static final long PATIENCE_SECONDS = 3;
    private static final long PAUSE_AFTER_A_FAILURE_SECONDS = 10;

    private final GatewayApp app;
    private final ScheduledExecutorService thread;

    /** The topics that have a key, or are being seen to. */
    private final Set<String> settled = ConcurrentHashMap.newKeySet();

    FirstKeys(GatewayApp app, ScheduledExecutorService thread) {
        this.app = app;
        this.thread = thread;
    }

    /** @param logged completes if the batch is logged, which shows that there is a key */
    void onBatchFor(Topic topic, String user, CompletableFuture<?> logged) {
        if (topic.isEncrypted()
                && !settled.contains(topic.name())
                && mayComplete(topic, user)
                && settled.add(topic.name())) {
            var _ = thread.schedule(() -> completeUnless(logged, topic), PATIENCE_SECONDS, TimeUnit.SECONDS);
        }
    }

    /** A quorum can change the readers in the log. So another member gets the key only if a topic that was created on first use would have it too. */
    private boolean mayComplete(Topic topic, String user) {
        AppSet readers = topic.access().readers();
        boolean isAsOnFirstUse = app.policy().partitionsOnFirstUse() > 0
                && !TopicPolicy.isForConnectors(topic.name())
                && readers.equals(app.policy().readersFor(user));
        return topic.owner().equals(app.member())
                && app.hasItsMembersSecret()
                && (isAsOnFirstUse || readers.isWithin(AppSet.of(app.member())));
    }

    private void completeUnless(CompletableFuture<?> logged, Topic topic) {
        if (logged.state() == Future.State.SUCCESS) {
            return;
        }
        var _ = app.client()
                .listTopics()
                .thenCompose(all -> !all.possiblyStale()
                                && all.topics().stream().anyMatch(one -> one.firstPartition() == topic.firstPartition())
                        ? createAgain(topic)
                        : CompletableFuture.failedFuture(
                                new TimeoutException("No quorum confirms that it still exists.")))
                .whenComplete((_, error) -> {
                    if (error != null) {
                        LOG.warn(
                                "A batch for {} waits, perhaps for the topic's first key. {}",
                                topic.name(),
                                KafkaErrors.causeOf(error).getMessage());
                        var _ = thread.schedule(
                                () -> settled.remove(topic.name()), PAUSE_AFTER_A_FAILURE_SECONDS, TimeUnit.SECONDS);
                    }
                });
    }

    private CompletableFuture<TopicCreation> createAgain(Topic topic) {
        return app.client()
                .createTopic(new CreateTopic(
                        topic.name(),
                        topic.partitionCount(),
                        topic.retention(),
                        topic.checksSignatures(),
                        topic.groups().size(),
                        topic.access().publishers(),
                        topic.access().readers(),
                        topic.isCompacted(),
                        true));
    }
}
