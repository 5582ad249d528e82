package org.tallystick.gateway.app;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.PartitionOrder;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.KafkaErrors;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.Topic;

/**
 * Finds the partition that holds the one which a Kafka client names. They differ in an encrypted topic, whose {@link PartitionOrder} is secret.
 * Requests, answers and assignments have Kafka's numbers. All that is stored, or asked of the library, has the exchange's. Thread-safe.
 */
public final class KafkaPartitions {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaPartitions.class);

    private record Known(List<Placement> placements, PartitionOrder order) {
        /** A growth moves no partition. */
        boolean covers(Topic topic) {
            int count = topic.placements().size();
            return count <= placements.size() && placements.subList(0, count).equals(topic.placements());
        }
    }

    private final GatewayApp app;
    private final Map<String, Known> byTopic = new ConcurrentHashMap<>();

    /** The topics whose refusal is in the gateway's log. */
    private final Set<String> reported = ConcurrentHashMap.newKeySet();

    /** By the ID that a partition of Kafka's would have without an order. */
    private final Map<Integer, Integer> shownGroups = new ConcurrentHashMap<>();

    KafkaPartitions(GatewayApp app) {
        this.app = app;
    }

    /** Whether Kafka's numbers are the exchange's, as far as is known without asking. */
    public boolean areSeenToBeTheSameIn(String topic) {
        Topic seen = app.topics().lastSeen(topic);
        return seen != null && !seen.isEncrypted();
    }

    /** Whether they may differ, as far as is known without asking. */
    public boolean areSeenToDifferIn(String topic) {
        Topic seen = app.topics().lastSeen(topic);
        return seen != null && !seen.isDeleted() && needsAnOrder(seen);
    }

    private static boolean needsAnOrder(Topic topic) {
        return topic.isEncrypted() && topic.partitionCount() > 1;
    }

    /** For reading. It fails as {@link GatewayApp#partition} does, and if the app cannot have the topic's key. */
    public CompletableFuture<TopicPartition> find(String topic, int kafkas) {
        return app.partition(topic, kafkas, Right.READ)
                .thenCompose(_ -> app.topic(topic))
                .thenCompose(its -> place(its, kafkas).exceptionallyCompose(error -> unlessItHasNoKeyYet(its, error)));
    }

    /** Like {@link #find}, for a consumer that is to get the records. */
    public CompletableFuture<TopicPartition> findToFetch(String topic, int kafkas) {
        return find(topic, kafkas).thenApply(this::requireKeysAsKafkaPlacesThem);
    }

    public CompletableFuture<TopicPartition> findToPublish(String topic, int kafkas) {
        return app.partition(topic, kafkas, Right.PUBLISH)
                .thenCompose(_ -> app.topic(topic))
                .thenCompose(its -> place(its, kafkas))
                .thenApply(this::requireKeysAsKafkaPlacesThem);
    }

    private CompletableFuture<TopicPartition> place(Topic topic, int kafkas) {
        return learnOrderOf(topic).thenApply(_ -> new TopicPartition(topic.name(), indexOf(topic.name(), kafkas)));
    }

    /** Once it has completed, {@link #indexOf} and {@link #kafkasIndexOf} are right for that topic. */
    public CompletableFuture<?> learnOrderOf(Topic topic) {
        Known known = byTopic.get(topic.name());
        if (known != null && known.covers(topic)) {
            return CompletableFuture.completedFuture(null);
        }
        if (known != null
                && !known.placements.getFirst().equals(topic.placements().getFirst())) {
            // A recovery has lost that topic.
            byTopic.remove(topic.name(), known);
        }
        return !needsAnOrder(topic)
                ? CompletableFuture.completedFuture(null)
                : app.client()
                        .partitionOrderOf(topic)
                        .thenAccept(order -> byTopic.merge(
                                topic.name(),
                                new Known(topic.placements(), order),
                                (other, its) -> other.covers(topic) ? other : its));
    }

    /** Only for a partition that has been found. */
    public int indexOf(String topic, int kafkas) {
        Known known = byTopic.get(topic);
        return known == null ? kafkas : known.order.partitionOf(kafkas);
    }

    /**
     * The group whose broker leads that partition of Kafka's. P2: it stays as it was first shown, also if the order was unknown then,
     * since batches that went to two brokers could pass each other. Any broker serves any partition.
     */
    public int groupShownFor(Topic topic, int kafkas) {
        return needsAnOrder(topic)
                ? shownGroups.computeIfAbsent(
                        topic.partitionId(kafkas), _ -> topic.groupOf(indexOf(topic.name(), kafkas)))
                : topic.groupOf(kafkas);
    }

    /** Only once a partition with that number has been found. */
    public int kafkasIndexOf(String topic, int index) {
        Known known = byTopic.get(topic);
        return known == null ? index : known.order.kafkasNumberOf(index);
    }

    /** Its creator hands the first key out in a second step, for which a consumer must wait. */
    private <T> CompletableFuture<T> unlessItHasNoKeyYet(Topic topic, Throwable error) {
        if (!KafkaErrors.is(Failure.NO_KEY, error)) {
            return CompletableFuture.failedFuture(error);
        }
        String reason = String.valueOf(KafkaErrors.causeOf(error).getMessage());
        return app.client()
                .governance()
                .read(catalog -> catalog.keys().grantsOf(topic).isEmpty())
                .thenCompose(hasNone -> CompletableFuture.failedFuture(
                        hasNone.value() ? new NotLeaderOrFollowerException(reason) : refusal(topic.name(), reason)));
    }

    /** Where the library has placed keys by another hash, a join would miss its matches, and one key could lie in two partitions. */
    private TopicPartition requireKeysAsKafkaPlacesThem(TopicPartition found) {
        String topic = found.topic();
        Known known = byTopic.get(topic);
        if (known != null
                && !known.order.placesKeysAsKafkaDoes()
                && !app.policy().servesOldEncrypted(topic)) {
            throw refusal(
                    topic,
                    "The encrypted topic '" + topic
                            + "' was created before format level 4, so the library places its keys"
                            + " otherwise than Kafka's clients do, and a join would miss its matches. Copy it to a new topic."
                            + " If only Kafka's clients publish to it, or no app counts on a key's partition, start the"
                            + " gateway with --old-encrypted-topics " + topic + ".");
        }
        return found;
    }

    /** Most of Kafka's answers have no room for a reason, so the operator is told too. */
    private TopicAuthorizationException refusal(String topic, String reason) {
        if (reported.add(topic)) {
            LOG.warn("{} is refused {}. {}", app.name(), topic, reason);
        }
        return new TopicAuthorizationException(reason);
    }
}
