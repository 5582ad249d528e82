package org.tallystick.gateway.produce;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicCreation;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.app.TopicPolicy;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.log.Slice;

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

    /** By topic. Each completes with whether it has handed out a key, and fails if that is to be tried again. */
    private final Map<String, CompletableFuture<Boolean>> attempts = new ConcurrentHashMap<>();

    FirstKeys(GatewayApp app, ScheduledExecutorService thread) {
        this.app = app;
        this.thread = thread;
    }

    /**
     * Completes with whether the topic may get its first key after this batch has come. If so, a lack of it is no reason to give the batch up.
     *
     * @param logged completes if the batch is logged, which shows that there is a key
     */
    CompletableFuture<Boolean> onBatchFor(Topic topic, String user, CompletableFuture<?> logged) {
        if (!topic.isEncrypted() || !topic.creator().equals(app.member()) || !app.hasItsMembersSecret()) {
            return CompletableFuture.completedFuture(false);
        }
        var next = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlier = attempts.putIfAbsent(topic.name(), next);
        if (earlier == null) {
            begin(next, topic, user, logged);
        } else if (earlier.state() == Future.State.SUCCESS) {
            return CompletableFuture.completedFuture(false);
        }
        return Objects.requireNonNullElse(earlier, next).exceptionally(_ -> true);
    }

    private void begin(CompletableFuture<Boolean> attempt, Topic topic, String user, CompletableFuture<?> logged) {
        var isLogged = new CompletableFuture<Boolean>();
        var _ = logged.whenComplete((_, error) -> {
            if (error == null || KafkaErrors.is(Failure.NO_KEY, error)) {
                isLogged.complete(error == null);
            }
        });
        var _ = isLogged.completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS)
                .thenComposeAsync(
                        isSo -> isSo ? CompletableFuture.completedFuture(false) : completeIfKeyless(topic, user),
                        thread)
                .whenComplete((hasHandedOut, error) -> {
                    if (error == null) {
                        attempt.complete(hasHandedOut);
                    } else {
                        onFailed(attempt, topic, error);
                    }
                });
    }

    private void onFailed(CompletableFuture<Boolean> attempt, Topic topic, Throwable error) {
        LOG.warn(
                "No first key could be handed out for {}. {}",
                topic.name(),
                KafkaErrors.causeOf(error).getMessage());
        if (KafkaErrors.is(Failure.NO_KEY, error)) {
            attempt.complete(false);
        } else {
            attempt.completeExceptionally(error);
        }
        var _ = thread.schedule(() -> attempts.remove(topic.name()), PAUSE_AFTER_A_FAILURE_SECONDS, TimeUnit.SECONDS);
    }

    /** A quorum can change the readers in the log. So another member gets the key only by the operator's word, or by this app's signature. */
    private CompletableFuture<Boolean> mayComplete(Topic topic, String user) {
        AppSet readers = topic.access().readers();
        boolean isAsOnFirstUse = app.policy().partitionsOnFirstUse() > 0
                && !TopicPolicy.isForConnectors(topic.name())
                && readers.equals(app.policy().readersFor(user));
        if (isAsOnFirstUse || readers.isWithin(AppSet.of(app.member()))) {
            return CompletableFuture.completedFuture(true);
        }
        // The client keeps the whole log from then on, so that is read only if the key is missing.
        return app.client()
                .governance()
                .history()
                .thenApply(log -> log.value().stream()
                        .flatMap(range -> range.batches().stream())
                        .filter(batch -> batch.height() == topic.createdAtHeight())
                        .flatMap(batch -> batch.slices().stream())
                        .filter(this::isSignedByThisApp)
                        .flatMap(slice -> slice.records().toList().stream())
                        .anyMatch(record -> creates(record, topic)));
    }

    private boolean isSignedByThisApp(Slice slice) {
        return slice.publisher().app().equals(app.id())
                && slice.authorship().isSignedByPublisher(app.client().roster().exchange(), slice.header());
    }

    private static boolean creates(byte[] record, Topic topic) {
        try {
            CreateTopic command = ByteReader.decode(record, CreateTopic::read);
            return command.name().equals(topic.name())
                    && command.isEncrypted()
                    && topic.access().readers().equals(command.readers());
        } catch (MalformedException anotherCommand) {
            return false;
        }
    }

    private CompletableFuture<Boolean> completeIfKeyless(Topic topic, String user) {
        return app.client()
                .governance()
                .read(catalog -> catalog.topic(topic.name())
                        .filter(found -> found.firstPartition() == topic.firstPartition())
                        .map(found -> catalog.keys().grantsOf(found).isEmpty()))
                .thenCompose(lacksAKey -> {
                    if (lacksAKey.possiblyStale() || lacksAKey.value().isEmpty()) {
                        throw new TimeoutException("No quorum confirms that it still exists.");
                    }
                    return lacksAKey.value().get()
                            ? complete(topic, user).thenApply(_ -> true)
                            : CompletableFuture.completedFuture(false);
                });
    }

    private CompletableFuture<TopicCreation> complete(Topic topic, String user) {
        return mayComplete(topic, user)
                .thenCompose(
                        may -> may
                                ? createAgain(topic)
                                : CompletableFuture.failedFuture(
                                        new ClientException(
                                                Failure.NO_KEY,
                                                "It has none, and this app has not named its readers. Whoever created it must do so again.")));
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
