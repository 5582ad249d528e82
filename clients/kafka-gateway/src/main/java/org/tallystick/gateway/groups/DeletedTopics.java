package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.fetch.ReceiptTopics;
import org.tallystick.ledger.governance.Topic;

/** Ends groups' offsets with their topics. Only the governance log's proof of a deletion counts, and no name is used again. Thread-safe. */
final class DeletedTopics {
    /** The offsets are listed as they are if group 0 does not answer by then. */
    private static final long PATIENCE_MILLIS = 2000;

    private final GatewayApp app;
    private final Set<String> names = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> lookingInPassing = CompletableFuture.completedFuture(null);

    DeletedTopics(GatewayApp app) {
        this.app = app;
    }

    CompletableFuture<Bookmarks> leaveOutOf(Bookmarks stored) {
        return lookFor(topicsOf(stored.byPartition().keySet())).thenApply(_ -> {
            var left = new HashMap<>(stored.byPartition());
            left.keySet().removeIf(partition -> names.contains(topicOf(partition)));
            return new Bookmarks(left, stored.nativeSaves());
        });
    }

    /** A commit that also frees their room. It does not wait, so a deletion that it finds counts from the next commit on. */
    synchronized Map<TopicPartition, Optional<Bookmark>> alsoClearing(
            Map<TopicPartition, Optional<Bookmark>> commit, Bookmarks stored) {
        Set<String> unused = topicsOf(stored.byPartition().keySet());
        unused.removeIf(topic -> app.topics().isKnownToExist(topic));
        if (lookingInPassing.isDone()) {
            lookingInPassing = lookFor(unused);
        }
        var changes = new HashMap<>(commit);
        stored.byPartition().keySet().stream()
                .filter(this::isStillDeleted)
                .forEach(partition -> changes.putIfAbsent(partition, Optional.empty()));
        return changes;
    }

    CompletableFuture<Optional<Topic>> unlessDeleted(String topic) {
        return app.topic(topic)
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> lookFor(Set.of(topic))
                        .thenCompose(_ -> names.contains(topic)
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(error)));
    }

    private boolean isStillDeleted(TopicPartition partition) {
        String topic = topicOf(partition);
        // A recovery can lose a deletion.
        return names.contains(topic) && !app.topics().isKnownToExist(topic);
    }

    private static String topicOf(TopicPartition partition) {
        return Objects.requireNonNull(ReceiptTopics.topicBehind(partition.topic()));
    }

    private static Set<String> topicsOf(Set<TopicPartition> partitions) {
        return partitions.stream().map(DeletedTopics::topicOf).collect(Collectors.toCollection(HashSet::new));
    }

    private CompletableFuture<?> lookFor(Set<String> topics) {
        if (topics.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return app.client()
                .governance()
                .readProven(catalog -> topics.stream()
                        .flatMap(name -> catalog.everCreated(name).stream())
                        .toList())
                .thenAccept(found -> found.forEach(this::learn))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void learn(Topic topic) {
        if (topic.isDeleted()) {
            names.add(topic.name());
        } else {
            names.remove(topic.name());
            app.topics().learn(topic);
        }
    }
}
