package org.tallystick.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.governance.Topic;

/**
 * Where a named reader of this app goes on, kept in the exchange. A Kafka consumer group of that name, through a gateway with
 * the same credential, has the same ones. One process at a time should save them. Thread-safe.
 *
 * <p>They are saved in a register of their own, while the gateway commits to a {@link GroupTable}. Both read both, and go on
 * from the one that was written last.
 */
public final class SavedPositions implements AutoCloseable {
    private final TallyClient client;
    private final String group;
    private final Register register;
    private final Register table;

    /** What has been saved, or is about to be. Null until the first save, which must not lose the other partitions. */
    private @Nullable CompletableFuture<Bookmarks> latest;

    SavedPositions(TallyClient client, String group) {
        this.client = client;
        this.group = group;
        this.register = client.register("group/" + group);
        this.table = client.register(GroupTable.registerName(GroupTable.indexOf(group)));
    }

    public CompletableFuture<Bookmarks> load() {
        return committed().thenCombine(loadOwn(), Bookmarks::unlessFollowedBy);
    }

    /** Leaves out what a Kafka consumer group has committed since. It is for the gateway, which knows that. */
    public CompletableFuture<Bookmarks> loadOwn() {
        return register.read().thenApply(SavedPositions::bookmarksIn);
    }

    /** Like {@link #loadOwn}, but never stale, and the next save of the process that saved them fails. */
    public CompletableFuture<Bookmarks> takeOverOwn() {
        return register.takeOver().thenApply(SavedPositions::bookmarksIn);
    }

    private CompletableFuture<Bookmarks> takeOver() {
        return committed().thenCombine(takeOverOwn(), Bookmarks::unlessFollowedBy);
    }

    private CompletableFuture<Bookmarks> committed() {
        return table.read()
                .thenApply(value -> GroupTable.decode(value.orElse(null)).get(group));
    }

    private static Bookmarks bookmarksIn(Optional<byte[]> saved) {
        return saved.map(Bookmarks::decode).orElse(Bookmarks.NONE);
    }

    /**
     * Reads every partition of a topic from where it was saved, or else from {@code otherwise}, and saves that start. If it did not,
     * a partition that stays quiet would start at a later end next time, and skip what came between.
     */
    public CompletableFuture<Void> resume(Subscriber subscriber, Topic topic, Start otherwise) {
        List<TopicPartition> partitions = IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .toList();
        return load().thenCompose(saved -> forAll(partitions, partition -> {
                    Bookmark bookmark = saved.byPartition().get(partition);
                    return subscriber.seek(partition, bookmark == null ? otherwise : bookmark.startIn(partition));
                })
                .thenCompose(sought -> saveStarts(
                        subscriber,
                        partitions.stream()
                                .filter(partition -> !saved.byPartition().containsKey(partition))
                                .collect(Collectors.toSet()),
                        otherwise)));
    }

    private CompletableFuture<Void> saveStarts(Subscriber subscriber, Set<TopicPartition> partitions, Start start) {
        // The oldest message moves only past what has expired, so that start skips nothing.
        if (partitions.isEmpty() || start == Start.Landmark.EARLIEST) {
            return CompletableFuture.completedFuture(null);
        }
        var bookmarks = new ConcurrentHashMap<TopicPartition, Bookmark>();
        if (start instanceof Start.Offset offset) {
            partitions.forEach(partition -> bookmarks.put(partition, new Bookmark(offset.offset(), null, "")));
            return save(bookmarks);
        }
        if (start instanceof Start.Time time) {
            return forAll(
                            partitions,
                            partition -> client.offsetAt(partition, time.timeMillis())
                                    .thenAccept(offset -> bookmarks.put(partition, new Bookmark(offset, null, ""))))
                    .thenCompose(found -> save(bookmarks));
        }
        return subscriber
                .starts()
                .thenCompose(starts -> save(starts.stream()
                        .filter(at -> partitions.contains(at.topicPartition()))
                        .toList()));
    }

    private static CompletableFuture<Void> forAll(
            Collection<TopicPartition> partitions, Function<TopicPartition, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(partitions.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }

    /** Completes once they are certified. Other partitions keep theirs. */
    public CompletableFuture<Void> save(Collection<Position> positions) {
        var bookmarks = new HashMap<TopicPartition, Bookmark>();
        positions.forEach(at -> bookmarks.put(at.topicPartition(), new Bookmark(at.nextOffset(), at.batch(), "")));
        return save(bookmarks);
    }

    public CompletableFuture<Void> save(Map<TopicPartition, Bookmark> bookmarks) {
        Map<TopicPartition, Bookmark> newer = Map.copyOf(bookmarks);
        var next = new CompletableFuture<Bookmarks>();
        CompletableFuture<Bookmarks> before;
        synchronized (this) {
            before = latest;
            latest = next;
        }
        return (before == null ? takeOver() : before.exceptionallyCompose(error -> takeOver()))
                .thenCompose(known -> {
                    Bookmarks all = known.with(newer).asNextNativeSave();
                    CompletableFuture<Void> written = register.write(all.encode());
                    next.complete(all);
                    return written;
                })
                .whenComplete((done, error) -> {
                    if (error != null) {
                        next.completeExceptionally(error);
                    }
                });
    }

    @Override
    public void close() {
        register.close();
    }
}
