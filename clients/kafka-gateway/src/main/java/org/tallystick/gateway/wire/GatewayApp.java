package org.tallystick.gateway.wire;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.roster.AppId;
import org.tallystick.ledger.roster.Names;

/** One credential's access to the exchange, shared by all connections that log in as it. Thread-safe. */
public final class GatewayApp {
    private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final TallyClient client;
    private final String member;
    private final AppId id;

    /** The client keeps a topic as it first found it, while members may change its access or delete it. */
    private final Map<String, Topic> latest = new ConcurrentHashMap<>();

    private final Map<Integer, QuorumContact> contactsByGroup = new ConcurrentHashMap<>();

    private volatile long refreshedAtNanos = System.nanoTime();
    private CompletableFuture<?> refreshing = CompletableFuture.completedFuture(null);

    private CompletableFuture<?> askingIfRevoked = CompletableFuture.completedFuture(null);
    private final CompletableFuture<ClientException> revoked = new CompletableFuture<>();

    public GatewayApp(TallyClient client, String member, AppId id) {
        this.client = client;
        this.member = member;
        this.id = id;
    }

    public TallyClient client() {
        return client;
    }

    public String name() {
        return member + "/" + id.name();
    }

    public AppId id() {
        return id;
    }

    public QuorumContact contactWith(int group) {
        return contactsByGroup.computeIfAbsent(group, _ -> new QuorumContact(System::nanoTime));
    }

    /** Completes if the governance log shows that the credential is revoked, which is for good. */
    public CompletableFuture<ClientException> revoked() {
        return revoked;
    }

    /** Call it with the library's errors. */
    public void onError(Throwable error) {
        noteIfRevoked(error);
        if (KafkaErrors.is(Failure.UNAVAILABLE, error)) {
            askIfRevoked();
        }
    }

    /** Members answer no question of a revoked app, which looks like an outage. Only the governance log tells the two apart. */
    public synchronized void askIfRevoked() {
        if (!revoked.isDone() && askingIfRevoked.isDone()) {
            askingIfRevoked = client.governance().read(_ -> true).whenComplete((_, error) -> noteIfRevoked(error));
        }
    }

    private void noteIfRevoked(@Nullable Throwable error) {
        if (error != null
                && KafkaErrors.causeOf(error) instanceof ClientException known
                && known.failure() == Failure.REVOKED) {
            revoked.complete(known);
        }
    }

    /** As it was a few seconds ago. Fails with Kafka's error if there is no such topic. */
    public CompletableFuture<Topic> topic(@Nullable String topic) {
        if (topic == null || !Names.isValid(topic)) {
            return CompletableFuture.failedFuture(new InvalidTopicException(
                    "A topic's name is 1 to 249 letters, digits, dots, dashes and underscores."));
        }
        if (System.nanoTime() - refreshedAtNanos > REFRESH_NANOS) {
            refresh();
        }
        Topic known = latest.get(topic);
        return (known != null
                        ? CompletableFuture.completedFuture(known)
                        : client.topic(topic).thenApply(found -> latest.computeIfAbsent(topic, _ -> found)))
                .thenApply(found -> {
                    if (found.isDeleted()) {
                        throw new UnknownTopicOrPartitionException("The members have deleted " + topic + ".");
                    }
                    return found;
                });
    }

    /** Never fails: without a quorum, what is known stands. */
    private synchronized CompletableFuture<?> refresh() {
        if (refreshing.isDone()) {
            refreshedAtNanos = System.nanoTime();
            refreshing = client.governance()
                    .read(catalog -> {
                        latest.replaceAll(
                                (topic, known) -> catalog.everCreated(topic).orElse(known));
                        return latest.size();
                    })
                    .exceptionally(_ -> null);
        }
        return refreshing;
    }

    /**
     * Fails with Kafka's error unless the partition exists and the governance log lets this app use it so. The members enforce
     * that in any case: this only finds the right error for the client.
     */
    public CompletableFuture<TopicPartition> partition(@Nullable String topic, int index, Right right) {
        if (revoked.isDone()) {
            return CompletableFuture.failedFuture(KafkaErrors.asKafkas(revoked.resultNow()));
        }
        return topic(topic)
                .thenCompose(found -> allows(found, right)
                        ? CompletableFuture.completedFuture(found)
                        : refresh().thenCompose(_ -> topic(topic)))
                .thenApply(found -> {
                    if (index < 0 || index >= found.partitionCount()) {
                        throw new UnknownTopicOrPartitionException(topic + " has no partition " + index + ".");
                    }
                    if (!allows(found, right)) {
                        throw new TopicAuthorizationException(
                                name() + " may not " + right.verb() + " the topic '" + topic
                                        + "'. A quorum of members can grant that. Any member can propose it with `tally propose access`.");
                    }
                    return new TopicPartition(found.name(), index);
                });
    }

    public boolean allows(Topic topic, Right right) {
        return topic.access().of(right).includes(member, id.name());
    }
}
