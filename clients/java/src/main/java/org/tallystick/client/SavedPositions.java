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
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.PositionStore.StoredTable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;
import org.tallystick.ledger.log.Retention;

/**
 * Where a named reader of this app goes on, kept in the exchange. The positions belong to the member's and the app's names, and the
 * app's Kafka consumer group of that name has the same ones. One process at a time should save them. Thread-safe.
 *
 * <p>From {@link #resume} or a save until it is closed, it keeps them from expiring.
 */
public final class SavedPositions implements AutoCloseable {
    private static final Executor AFTER_A_SECOND = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private final TallyClient client;
    private final String group;
    private final Consumer<PositionWarning> onWarning;
    private final Runnable beforeWriting;
    private final PositionStore own;
    private final PositionStore commits;

    private final Map<TopicPartition, Bookmark> unsaved = new HashMap<>();
    /** They count only where nothing has been saved, because a handler may have saved a later position meanwhile. */
    private final Map<TopicPartition, Bookmark> unsavedStarts = new HashMap<>();

    private final List<CompletableFuture<Void>> awaitingNext = new ArrayList<>();
    /** Null before the first save, and after one that failed. The next save then takes the positions over. */
    private @Nullable StoredTable held;

    /** The write that expires first, of those that hold the positions. Null while they are not in use. */
    private @Nullable StoredTable oldest;

    /** Who had saved last when reading resumed. A renewal takes the positions over from nobody else. */
    private long processAtResume;

    /** What a renewal has met with. The next save fails with it, as it would have without the renewal. */
    private @Nullable Throwable unreportedFence;

    /** By topic, what the Kafka consumer group had committed when reading resumed, until the next save takes the positions over. */
    private final Map<String, Bookmarks> committedAtResume = new HashMap<>();

    private boolean isSaving;
    private boolean hasTimer;
    private boolean isClosed;

    /** What the gateway and the reader have stored. */
    private record BothTables(StoredTable committed, StoredTable saved) {
        GroupPositions of(String group) {
            return new GroupPositions(group, committed.table(), saved.table());
        }
    }

    /** @param beforeWriting runs once the write to be replaced is known. If it throws, nothing is written */
    SavedPositions(TallyClient client, String group, Consumer<PositionWarning> onWarning, Runnable beforeWriting) {
        this.beforeWriting = beforeWriting;
        this.client = client;
        this.group = group;
        this.onWarning = onWarning;
        this.own = PositionStore.ofReader(client, group);
        this.commits = PositionStore.ofKafkaGroups(client, GroupTable.indexOf(group));
    }

    public CompletableFuture<Bookmarks> load() {
        return readBoth().thenApply(tables -> tables.of(group).bookmarks());
    }

    private CompletableFuture<BothTables> readBoth() {
        return commits.read().thenCombine(own.read(), BothTables::new);
    }

    private synchronized void noteResumed(TopicLayout topic, BothTables tables) {
        isClosed = false;
        unreportedFence = null;
        if (held == null && !isSaving) {
            committedAtResume.put(topic.name(), tables.committed.table().get(group));
            processAtResume = tables.saved.process();
            keepFromExpiring(tables.of(group).isWithANativeReader() ? tables.saved : tables.committed);
        }
    }

    /** A gateway fences only a reader that has saved. One that has merely resumed would undo the commit with its first save. */
    private synchronized void requireNoCommitSinceResume(GroupTable committed) {
        boolean isUnchanged = committedAtResume.values().stream().allMatch(committed.get(group)::equals);
        committedAtResume.clear();
        if (!isUnchanged && committed.hasRowOf(group)) {
            throw new ClientException(
                    Failure.FENCED,
                    "The Kafka consumer group '" + group + "' has committed since this reader resumed, so nothing was"
                            + " saved. Resume again to go on from that commit.");
        }
    }

    /**
     * Reads every partition of a topic from where it was saved, or else from {@code otherwise}, and saves that start. If it did not,
     * a partition that stays quiet would start at a later end next time, and skip what came between. For that reason too, a partition that
     * is added after the reader's first start is read from its beginning.
     *
     * <p>It fails with {@link Failure#POSITION_EXPIRED} if this reader's positions have expired, and {@code otherwise} is the end or the
     * latest checkpoint. Any other start is then taken, with a {@link PositionWarning}.
     */
    public CompletableFuture<Void> resume(Subscriber subscriber, Topic topic, Start otherwise) {
        return readBoth()
                .thenCompose(tables ->
                        client.confirmLayout(topic).thenCompose(whole -> resume(subscriber, whole, otherwise, tables)));
    }

    private CompletableFuture<Void> resume(
            Subscriber subscriber, TopicLayout topic, Start otherwise, BothTables tables) {
        List<TopicPartition> partitions = IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .toList();
        GroupPositions positions = tables.of(group);
        Map<TopicPartition, Bookmark> saved = positions.bookmarks().byPartition();
        List<TopicPartition> fresh = positions.withoutPosition(partitions).stream()
                .filter(partition -> !positions.isAddedSince(topic, partition.partition()))
                .toList();
        requireNoSkip(tables.saved.table(), fresh, otherwise);
        Set<TopicPartition> unbegun = Set.copyOf(fresh);
        Function<TopicPartition, Start> startOf = partition -> {
            Bookmark bookmark = saved.get(partition);
            return bookmark != null
                    ? bookmark.startIn(partition)
                    : unbegun.contains(partition) ? otherwise : Start.beginning();
        };
        return positions
                .warningsAbout(partitions, client)
                .thenCompose(warnings -> {
                    warnings.forEach(onWarning);
                    noteResumed(topic, tables);
                    return forAll(partitions, partition -> subscriber.seek(partition, startOf.apply(partition)));
                })
                .thenCompose(sought -> subscriber.follow(topic, startOf))
                .thenCompose(following -> saveStarts(subscriber, unbegun, otherwise))
                // A short job may end before the timer first runs.
                .thenCompose(started -> renewIfDue());
    }

    /** The loss counts for as long as positions last, so that it is also met with in the reader's other topics. */
    private static void requireNoSkip(GroupTable saved, List<TopicPartition> fresh, Start otherwise) {
        boolean isLost = saved.lostAtMillis() > System.currentTimeMillis() - Retention.DEFAULT.millis();
        if (isLost
                && !fresh.isEmpty()
                && (otherwise == Start.Landmark.END || otherwise == Start.Landmark.LATEST_CHECKPOINT)) {
            throw new ClientException(
                    Failure.POSITION_EXPIRED,
                    new PositionWarning(PositionWarning.Reason.EXPIRED, fresh)
                            + " So nothing was read. Start at the earliest"
                            + " message or at a time: for `tally subscribe`, with --from-beginning or --since.");
        }
    }

    private synchronized void keepFromExpiring(StoredTable stored) {
        oldest = isClosed ? null : stored;
        if (!hasTimer) {
            hasTimer = true;
            AFTER_A_SECOND.execute(this::onTimer);
        }
    }

    private void onTimer() {
        synchronized (this) {
            hasTimer = oldest != null && !client.isClosing();
            if (!hasTimer) {
                return;
            }
        }
        renewIfDue().thenRun(() -> AFTER_A_SECOND.execute(this::onTimer));
    }

    /** Never fails. Unless it is fenced, the timer tries again. */
    private CompletableFuture<Void> renewIfDue() {
        synchronized (this) {
            if (isSaving || oldest == null || !(own.isDueForRenewal(oldest) || commits.isDueForRenewal(oldest))) {
                return CompletableFuture.completedFuture(null);
            }
            isSaving = true;
        }
        return write(Map.of(), Map.of(), true).handle((written, error) -> {
            if (error != null && PositionStore.isOvertaken(error)) {
                synchronized (this) {
                    unreportedFence = error;
                }
            }
            saveNext();
            return null;
        });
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
     * up behind it. The next one takes the positions back from any other process, and keeps what that has saved.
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
            isClosed = false;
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
        Throwable fence;
        synchronized (this) {
            newer = Map.copyOf(unsaved);
            starts = Map.copyOf(unsavedStarts);
            waiting = takePiledUp();
            isSaving = !waiting.isEmpty();
            if (waiting.isEmpty()) {
                return;
            }
            fence = unreportedFence;
            unreportedFence = null;
        }
        (fence == null ? write(starts, newer, false) : CompletableFuture.failedFuture(fence))
                .whenComplete((written, error) -> {
                    if (error == null) {
                        waiting.forEach(saved -> saved.complete(null));
                    } else {
                        // Saving what has piled up would take the positions back before the caller has heard of the
                        // other process.
                        List<CompletableFuture<Void>> piledUp = takePiledUp();
                        waiting.forEach(saved -> saved.completeExceptionally(error));
                        piledUp.forEach(saved -> saved.completeExceptionally(error));
                    }
                    saveNext();
                });
    }

    private CompletableFuture<StoredTable> write(
            Map<TopicPartition, Bookmark> starts, Map<TopicPartition, Bookmark> newer, boolean isRenewal) {
        BiFunction<GroupTable, StoredTable, GroupTable> change = (committed, saved) -> {
            beforeWriting.run();
            return new GroupPositions(group, committed, saved.table())
                    .afterSave(starts, newer)
                    .orElseThrow(() -> new ClientException(
                            Failure.TOO_LARGE,
                            "A reader's positions and their notes may take 1 MiB. Nothing was saved."));
        };

        Optional<StoredTable> before;
        synchronized (this) {
            before = Optional.ofNullable(held);
        }
        return CompletableFuture.completedFuture(before)
                .thenCompose(known -> known.map(last -> own.write(last, change.apply(GroupTable.EMPTY, last)))
                        .orElseGet(() -> takeOver(change, isRenewal)))
                .whenComplete(this::onWritten);
    }

    private CompletableFuture<StoredTable> takeOver(
            BiFunction<GroupTable, StoredTable, GroupTable> change, boolean isRenewal) {
        return commits.readPositions().thenCompose(committed -> {
            requireNoCommitSinceResume(committed);
            return own.takeOver(saved -> {
                if (isRenewal && !isKnown(saved.process())) {
                    throw own.fenced();
                }
                return change.apply(committed, saved);
            });
        });
    }

    private synchronized boolean isKnown(long process) {
        return process == own.process || process == processAtResume;
    }

    private synchronized void onWritten(@Nullable StoredTable written, @Nullable Throwable error) {
        held = isClosed ? null : written;
        if (written != null) {
            keepFromExpiring(written);
        } else if (error != null && PositionStore.isOvertaken(error)) {
            oldest = null;
        }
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
            oldest = null;
            isClosed = true;
        }
        own.close();
    }
}
