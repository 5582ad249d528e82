package org.tallystick.client;

import java.util.ArrayList;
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
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;

/**
 * Where a named reader of this app goes on, kept in the exchange. A Kafka consumer group of that name, through a gateway with
 * the same credential, has the same ones. One process at a time should save them. Thread-safe.
 *
 * <p>They are saved in a register of their own, while the gateway commits to a {@link GroupTable}. Both read both, and go on
 * from the one that was written last in each partition.
 */
public final class SavedPositions implements AutoCloseable {
    private final TallyClient client;
    private final String group;
    private final Register register;
    private final Register table;

    private final Map<TopicPartition, Bookmark> unsaved = new HashMap<>();
    /** They count only where nothing has been saved, because a handler may have saved a later position meanwhile. */
    private final Map<TopicPartition, Bookmark> unsavedStarts = new HashMap<>();

    private final List<CompletableFuture<Void>> awaitingNext = new ArrayList<>();
    /** Null before the first save, and after one that failed. The next save then takes the register over. */
    private @Nullable Held held;

    /** By topic, what the Kafka consumer group had committed when reading resumed, until the next save takes the register over. */
    private final Map<String, Bookmarks> committedAtResume = new HashMap<>();

    private boolean isSaving;

    /**
     * All partitions' bookmarks, and the publisher that wrote them. Only that one may write on from them: it is fenced if another
     * process has saved since, whereas a new publisher would take the register back and erase what the other has saved.
     */
    private record Held(Publisher publisher, Bookmarks bookmarks) {}

    SavedPositions(TallyClient client, String group) {
        this.client = client;
        this.group = group;
        this.register = client.register("group/" + group);
        this.table = client.register(GroupTable.registerName(GroupTable.indexOf(group)));
    }

    public CompletableFuture<Bookmarks> load() {
        return load(committed());
    }

    private CompletableFuture<Bookmarks> load(CompletableFuture<Bookmarks> committed) {
        return committed.thenCombine(loadOwn(), Bookmarks::unlessFollowedBy).thenApply(Bookmarks::plain);
    }

    /** Leaves out what a Kafka consumer group has committed since. It is for the gateway, which knows that. */
    public CompletableFuture<Bookmarks> loadOwn() {
        return register.read().thenApply(SavedPositions::bookmarksIn);
    }

    /** Like {@link #loadOwn}, but never stale, and the next save of the process that saved them fails. */
    public CompletableFuture<Bookmarks> takeOverOwn() {
        return register.takeOver().thenApply(SavedPositions::bookmarksIn);
    }

    private CompletableFuture<Held> takeOver() {
        Publisher publisher = register.publisher();
        return groupTable().thenCombine(register.takeOver(publisher), (commits, own) -> {
            requireNoCommitSinceResume(commits);
            return new Held(publisher, commits.get(group).unlessFollowedBy(bookmarksIn(own)));
        });
    }

    private synchronized Bookmarks noteCommitted(Topic topic, Bookmarks committed) {
        if (held == null && !isSaving) {
            committedAtResume.put(topic.name(), committed);
        }
        return committed;
    }

    /** A gateway fences only a reader that has saved. One that has merely resumed would undo the commit with its first save. */
    private synchronized void requireNoCommitSinceResume(GroupTable commits) {
        boolean isUnchanged = committedAtResume.values().stream().allMatch(commits.get(group)::equals);
        committedAtResume.clear();
        if (!isUnchanged && commits.groups().contains(group)) {
            throw new ClientException(
                    Failure.FENCED,
                    "The Kafka consumer group '" + group + "' has committed since this reader resumed, so nothing was"
                            + " saved. Resume again to go on from that commit.");
        }
    }

    private CompletableFuture<Bookmarks> committed() {
        return groupTable().thenApply(commits -> commits.get(group));
    }

    private CompletableFuture<GroupTable> groupTable() {
        return table.read().thenApply(value -> GroupTable.decode(value.orElse(null)));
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
        return load(committed().thenApply(committed -> noteCommitted(topic, committed)))
                .thenCompose(saved -> forAll(partitions, partition -> {
                            Bookmark bookmark = saved.byPartition().get(partition);
                            return subscriber.seek(
                                    partition, bookmark == null ? otherwise : bookmark.startIn(partition));
                        })
                        .thenCompose(sought -> saveStarts(
                                subscriber,
                                partitions.stream()
                                        .filter(partition ->
                                                !saved.byPartition().containsKey(partition))
                                        .collect(Collectors.toSet()),
                                otherwise)));
    }

    private CompletableFuture<Void> saveStarts(Subscriber subscriber, Set<TopicPartition> partitions, Start start) {
        if (partitions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var bookmarks = new ConcurrentHashMap<TopicPartition, Bookmark>();
        if (start instanceof Start.Offset offset) {
            partitions.forEach(partition -> bookmarks.put(partition, new Bookmark(offset.offset(), null, "")));
            return save(bookmarks, unsavedStarts);
        }
        if (start instanceof Start.Time time) {
            // A time of 0 would be saved as a bare offset, which a loss can leave behind new messages.
            long timeMillis = Math.max(1, time.timeMillis());
            return forAll(
                            partitions,
                            partition -> client.offsetAt(partition, timeMillis)
                                    .thenAccept(
                                            offset -> bookmarks.put(partition, Bookmark.atTime(timeMillis, offset))))
                    .thenCompose(found -> save(bookmarks, unsavedStarts));
        }
        return subscriber
                .starts()
                .thenCompose(starts -> save(
                        bookmarksAt(starts.stream()
                                .filter(at -> partitions.contains(at.topicPartition()))
                                .toList()),
                        unsavedStarts));
    }

    private static CompletableFuture<Void> forAll(
            Collection<TopicPartition> partitions, Function<TopicPartition, CompletableFuture<Void>> step) {
        return CompletableFuture.allOf(partitions.stream().map(step).toArray(CompletableFuture<?>[]::new));
    }

    /**
     * Completes once they, or later ones, are certified. Other partitions keep theirs. If a save fails, so do those that have piled
     * up behind it. The next one takes the register back from any other process, and keeps what that has saved.
     */
    public CompletableFuture<Void> save(Collection<Position> positions) {
        return save(bookmarksAt(positions));
    }

    private static Map<TopicPartition, Bookmark> bookmarksAt(Collection<Position> positions) {
        var bookmarks = new HashMap<TopicPartition, Bookmark>();
        positions.forEach(at -> bookmarks.put(at.topicPartition(), Bookmark.at(at, "")));
        return bookmarks;
    }

    /** @throws IllegalArgumentException if one of them could not be loaded or resumed from. Then none is saved */
    public CompletableFuture<Void> save(Map<TopicPartition, Bookmark> bookmarks) {
        return save(bookmarks, unsaved);
    }

    private CompletableFuture<Void> save(Map<TopicPartition, Bookmark> bookmarks, Map<TopicPartition, Bookmark> pile) {
        Map<TopicPartition, Bookmark> newer = Map.copyOf(bookmarks);
        requireReadable(newer);
        var saved = new CompletableFuture<Void>();
        synchronized (this) {
            pile.putAll(newer);
            awaitingNext.add(saved);
            if (isSaving) {
                return saved;
            }
            isSaving = true;
        }
        saveNext();
        return saved;
    }

    private static void requireReadable(Map<TopicPartition, Bookmark> bookmarks) {
        try {
            Bookmarks.decode(new Bookmarks(bookmarks, 0).encode())
                    .byPartition()
                    .forEach((partition, bookmark) -> bookmark.startIn(partition));
        } catch (MalformedException e) {
            throw new IllegalArgumentException("These bookmarks could not be loaded again: " + e.getMessage() + ".", e);
        }
    }

    /** One write for all the saves that have piled up, however many they are. */
    private void saveNext() {
        Map<TopicPartition, Bookmark> newer;
        Map<TopicPartition, Bookmark> starts;
        List<CompletableFuture<Void>> waiting;
        Optional<Held> before;
        synchronized (this) {
            newer = Map.copyOf(unsaved);
            starts = Map.copyOf(unsavedStarts);
            waiting = takePiledUp();
            before = Optional.ofNullable(held);
            isSaving = !waiting.isEmpty();
        }
        if (waiting.isEmpty()) {
            return;
        }
        CompletableFuture.completedFuture(before)
                .thenCompose(
                        known -> known.map(CompletableFuture::completedFuture).orElseGet(this::takeOver))
                .thenCompose(known -> write(known, starts, newer))
                .whenComplete((written, error) -> {
                    synchronized (this) {
                        held = written;
                    }
                    if (error == null) {
                        waiting.forEach(saved -> saved.complete(null));
                    } else {
                        // Saving what has piled up would take the register back before the caller has heard of the
                        // other process.
                        register.close();
                        List<CompletableFuture<Void>> piledUp = takePiledUp();
                        waiting.forEach(saved -> saved.completeExceptionally(error));
                        piledUp.forEach(saved -> saved.completeExceptionally(error));
                    }
                    saveNext();
                });
    }

    private CompletableFuture<Held> write(
            Held known, Map<TopicPartition, Bookmark> starts, Map<TopicPartition, Bookmark> newer) {
        Bookmarks all = known.bookmarks
                .with(starts)
                .with(known.bookmarks.byPartition())
                .asNextNativeSave()
                .withSaved(newer);
        return register.send(known.publisher, all.encode()).thenApply(receipt -> new Held(known.publisher, all));
    }

    private synchronized List<CompletableFuture<Void>> takePiledUp() {
        var piledUp = List.copyOf(awaitingNext);
        awaitingNext.clear();
        unsaved.clear();
        unsavedStarts.clear();
        return piledUp;
    }

    /** Does not wait for saves. */
    @Override
    public void close() {
        synchronized (this) {
            held = null;
        }
        register.close();
    }
}
