package org.tallystick.gateway.groups;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.KafkaPartitions;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/** Positions are stored under the exchange's numbers of their partitions, which native readers share. See {@link KafkaPartitions}. Thread-safe. */
final class StoredPartitions {
    private final KafkaPartitions partitions;

    StoredPartitions(KafkaPartitions partitions) {
        this.partitions = partitions;
    }

    /** Only for a partition that has been found. */
    TopicPartition of(TopicPartition kafkas) {
        return new TopicPartition(kafkas.topic(), partitions.indexOf(topicOf(kafkas), kafkas.partition()));
    }

    /** It fails for an encrypted topic that the app cannot read, since another partition's offset would make the consumer skip records. */
    CompletableFuture<List<TopicPartition>> find(List<TopicPartition> kafkas) {
        return Futures.forEach(
                kafkas,
                one -> isFound(one).thenApply(is -> {
                    if (!is) {
                        throw new TopicAuthorizationException("The app cannot read " + topicOf(one) + ".");
                    }
                    return of(one);
                }));
    }

    /** True also for a partition that does not exist, or that is unreadable and has no secret number. */
    private CompletableFuture<Boolean> isFound(TopicPartition named) {
        return partitions.find(topicOf(named), named.partition()).handle((_, error) -> {
            if (error != null && !OffsetMessages.isUnreadable(error) && !OffsetMessages.isMisnamed(error)) {
                throw KafkaErrors.asKafkas(error);
            }
            return error == null
                    || !(KafkaErrors.asKafkas(error) instanceof TopicAuthorizationException)
                    || !partitions.areSeenToDifferIn(topicOf(named));
        });
    }

    /** Without the positions in encrypted topics that the app cannot read. */
    CompletableFuture<Bookmarks> findAll(Bookmarks stored) {
        return Futures.forEach(
                        stored.byPartition().entrySet(),
                        its -> isFound(its.getKey())
                                .thenApply(is -> Optional.of(its).filter(_ -> is)))
                .thenApply(found -> new Bookmarks(
                        found.stream()
                                .flatMap(Optional::stream)
                                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                        stored.nativeSaves()));
    }

    /** Under Kafka's numbers, for these partitions of the exchange. They must have been found. */
    Resumed shown(Resumed resumed, Collection<TopicPartition> stored) {
        return new Resumed(
                new Bookmarks(
                        shown(resumed.bookmarks().byPartition(), stored),
                        resumed.bookmarks().nativeSaves()),
                shown(resumed.runStarts(), stored),
                resumed.unstored());
    }

    private <T> Map<TopicPartition, T> shown(Map<TopicPartition, T> all, Collection<TopicPartition> stored) {
        var shown = new HashMap<TopicPartition, T>();
        for (TopicPartition partition : stored) {
            T its = all.get(partition);
            if (its != null) {
                int kafkas = partitions.kafkasIndexOf(topicOf(partition), partition.partition());
                shown.put(new TopicPartition(partition.topic(), kafkas), its);
            }
        }
        return shown;
    }

    private static String topicOf(TopicPartition partition) {
        return Objects.requireNonNull(ReceiptTopics.topicBehind(partition.topic()));
    }
}
