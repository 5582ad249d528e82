package org.tallystick.client.positions;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.Position;
import org.tallystick.client.model.PositionWarning;
import org.tallystick.client.model.Start;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions.Starts;
import org.tallystick.client.positions.PositionStore.StoredTable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.governance.Topic;
import org.tallystick.ledger.governance.TopicLayout;

/** Does the work of {@code SavedPositions}, which says what the public methods promise, and of the saves of a shared group. Thread-safe. */
public final class PositionKeeper {
    /** Applications know it by that name. */
    static final String LOGGER = "org.tallystick.client.SavedPositions";

    /** For a reader that takes turns at the positions with the others of its group. */
    interface Sharing {
        /** Runs once the write that a save would replace is known. If it throws, nothing is written. */
        void requireLeases(Collection<TopicPartition> partitions);
    }

    private final PositionsClient client;
    private final String group;
    private final Executor afterASecond = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    private final StartFinder startFinder;
    private final @Nullable Sharing sharing;
    private final PositionStore own;
    private final PositionStore commits;

    /** Each stays until it has been given back. */
    private final List<LoneLease> leases = new CopyOnWriteArrayList<>();

    /** Only the write whose turn it is uses it. */
    private final SaveFence fence = new SaveFence();

    private final Map<TopicPartition, Bookmark> unsaved = new HashMap<>();
    private final List<CompletableFuture<Void>> awaitingNext = new ArrayList<>();
    private CompletableFuture<Void> lastTurn = CompletableFuture.completedFuture(null);

    /** Its last save, if the next may build on that without reading. */
    private @Nullable StoredTable held;

    /** The last write that it knows of. Null while the positions are not in use. */
    private @Nullable StoredTable latest;

    /** Whether a lone reader has taken the positions over, and has not been told since that another process has. */
    private volatile boolean isSoleWriter;

    private boolean hasTimer;
    private boolean isClosed;

    /** A write that was asked for before the last of these could overtake those of the reader's successor. */
    private int closings;

    /** For a lone reader. */
    public PositionKeeper(PositionsClient client, String group, @Nullable Consumer<PositionWarning> onWarning) {
        this(client, group, onWarning, null);
    }

    /** @param sharing null for a lone reader */
    PositionKeeper(
            PositionsClient client,
            String group,
            @Nullable Consumer<PositionWarning> onWarning,
            @Nullable Sharing sharing) {
        this.client = client;
        this.group = group;
        this.startFinder = new StartFinder(client, onWarning);
        this.sharing = sharing;
        this.own = PositionStore.ofReader(client, group);
        this.commits = PositionStore.ofKafkaGroups(client, GroupTable.indexOf(group));
    }

    public CompletableFuture<Bookmarks> load() {
        return read().thenApply(GroupPositions::bookmarks);
    }

    private CompletableFuture<GroupPositions> read() {
        return commits.read()
                .thenCombine(own.read(), (committed, saved) -> new GroupPositions(group, committed, saved))
                .thenCompose(found -> found.withFreshCommits(commits::readPositions));
    }

    private GroupPositions positionsIn(GroupTable committed, StoredTable saved) {
        return new GroupPositions(group, committed, saved.table(), saved.timeMillis());
    }

    public CompletableFuture<Void> resume(PositionsReader subscriber, Topic topic, Start otherwise) {
        reopen();
        Runnable requireOpen = untilClosed();
        var lease = new LoneLease(client, group, topic, subscriber);
        List<LoneLease> earlier =
                leases.stream().filter(one -> one.isFor(topic.name())).toList();
        leases.add(lease);
        return lease.take()
                .thenCompose(taken -> resume(subscriber, topic, otherwise, lease, requireOpen))
                .whenComplete((resumed, error) -> end(
                        error == null ? earlier : List.of(lease),
                        earlier.isEmpty() ? LoneLease::giveBack : LoneLease::handOn));
    }

    private CompletableFuture<Void> end(List<LoneLease> ended, Function<LoneLease, CompletableFuture<?>> how) {
        return CompletableFuture.allOf(ended.stream()
                .map(lease -> how.apply(lease).thenRun(() -> leases.remove(lease)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> resume(
            PositionsReader subscriber, Topic topic, Start otherwise, LoneLease lease, Runnable requireOpen) {
        return client.confirmLayout(topic).thenCompose(whole -> {
            List<TopicPartition> partitions = partitionsOf(whole);
            return takeUp(whole, partitions, otherwise, requireOpen)
                    .thenCompose(stored -> lease.confirm().thenApply(confirmed -> stored))
                    .thenCompose(stored -> StartFinder.forAll(
                                    partitions, partition -> subscriber.seek(partition, stored.startIn(partition)))
                            .thenCompose(sought -> subscriber.follow(whole, stored::startIn)));
        });
    }

    private synchronized void reopen() {
        isClosed = false;
    }

    /** Returns a check that throws once they have been closed after this call. A write runs it when it has read what it would replace. */
    private synchronized Runnable untilClosed() {
        int closingsThen = closings;
        return () -> {
            synchronized (this) {
                if (closings != closingsThen) {
                    throw closedFirst();
                }
            }
        };
    }

    private ClientException closedFirst() {
        return new ClientException(
                Failure.CLOSED, "The positions of '" + group + "' were closed before this was saved.");
    }

    private static List<TopicPartition> partitionsOf(TopicLayout topic) {
        return IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .toList();
    }

    /**
     * Sees to it that every partition has a position, so that one which waits for its first holder skips nothing. It also sees to it that
     * the name has a native save, without which the gateway heeds no lease.
     */
    CompletableFuture<?> begin(Topic topic, Start otherwise) {
        Runnable requireOpen = untilClosed();
        return client.confirmLayout(topic)
                .thenCompose(whole -> read().thenCompose(found -> {
                    List<TopicPartition> partitions = partitionsOf(whole);
                    return startFinder
                            .prepare(found, whole, partitions, otherwise)
                            .thenCompose(starts -> starts.located().isEmpty() && found.nativeSaves() > 0
                                    ? CompletableFuture.completedFuture(found)
                                    : inTurn(() -> writeStarts(whole, partitions, starts, requireOpen)));
                }));
    }

    /**
     * The one way to go on in partitions. The positions that it returns are those of its own write, so a former reader's save either
     * is among them or finds that it has been overtaken.
     */
    CompletableFuture<GroupPositions> takeUp(TopicLayout topic, List<TopicPartition> partitions, Start otherwise) {
        return takeUp(topic, partitions, otherwise, untilClosed());
    }

    private CompletableFuture<GroupPositions> takeUp(
            TopicLayout topic, List<TopicPartition> partitions, Start otherwise, Runnable requireOpen) {
        return read().thenCompose(found -> startFinder.prepare(found, topic, partitions, otherwise))
                .thenCompose(starts -> inTurn(() -> writeStarts(topic, partitions, starts, requireOpen)))
                .thenCompose(stored ->
                        startFinder.report(stored, partitions, otherwise).thenApply(told -> stored));
    }

    private CompletableFuture<GroupPositions> writeStarts(
            TopicLayout topic, List<TopicPartition> partitions, Starts starts, Runnable requireOpen) {
        // A commit may cross this write, so the next save reads both tables again.
        takeHeld();
        var replaced = new AtomicReference<GroupPositions>();
        return takeOver((before, saved) -> {
                    requireOpen.run();
                    replaced.set(before);
                    return before.afterResume(topic, partitions, starts).orElseThrow(PositionKeeper::tooLarge);
                })
                .thenApply(written -> {
                    GroupPositions stored =
                            Objects.requireNonNull(replaced.get()).withSaved(written);
                    fence.onResumed(partitions, stored);
                    onTakenOver(written);
                    return stored;
                });
    }

    /** Every try changes the positions as they stand with the write that it would replace. */
    private CompletableFuture<StoredTable> takeOver(BiFunction<GroupPositions, StoredTable, GroupTable> change) {
        return commits.readPositions()
                .thenCompose(committed -> own.takeOverAsync(saved -> positionsIn(committed, saved)
                        .withFreshCommits(commits::readPositions)
                        .thenApply(before -> change.apply(before, saved))));
    }

    private static ClientException tooLarge() {
        return new ClientException(
                Failure.TOO_LARGE, "A reader's positions and their notes may take 1 MiB. Nothing was saved.");
    }

    private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> write) {
        var ended = new CompletableFuture<Void>();
        CompletableFuture<Void> before;
        synchronized (this) {
            before = lastTurn;
            lastTurn = ended;
        }
        return before.thenCompose(free -> write.get()).whenComplete((result, error) -> ended.complete(null));
    }

    public CompletableFuture<Void> save(Collection<Position> positions) {
        var bookmarks = new HashMap<TopicPartition, Bookmark>();
        positions.forEach(at -> bookmarks.put(at.topicPartition(), Bookmark.at(at, "")));
        return save(bookmarks);
    }

    public CompletableFuture<Void> save(Map<TopicPartition, Bookmark> bookmarks) {
        Map<TopicPartition, Bookmark> newer = Map.copyOf(bookmarks);
        requireReadable(newer);
        var saved = new CompletableFuture<Void>();
        synchronized (this) {
            reopen();
            unsaved.putAll(newer);
            awaitingNext.add(saved);
            if (awaitingNext.size() > 1) {
                return saved;
            }
        }
        inTurn(this::savePiledUp);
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
    private CompletableFuture<Void> savePiledUp() {
        Map<TopicPartition, Bookmark> newer;
        List<CompletableFuture<Void>> waiting;
        Runnable requireOpen;
        synchronized (this) {
            requireOpen = untilClosed();
            newer = Map.copyOf(unsaved);
            waiting = takePiledUp();
        }
        if (waiting.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.completedFuture(newer)
                .thenCompose(all -> write(all, requireOpen))
                .whenComplete((written, error) -> {
                    if (error == null) {
                        waiting.forEach(saved -> saved.complete(null));
                        return;
                    }
                    if (PositionStore.isOvertaken(error)) {
                        isSoleWriter = false;
                    }
                    // Saving what has piled up would take the positions back before the caller has heard of the other
                    // process.
                    List<CompletableFuture<Void>> piledUp = takePiledUp();
                    waiting.forEach(saved -> saved.completeExceptionally(error));
                    piledUp.forEach(saved -> saved.completeExceptionally(error));
                });
    }

    private synchronized List<CompletableFuture<Void>> takePiledUp() {
        var piledUp = List.copyOf(awaitingNext);
        awaitingNext.clear();
        unsaved.clear();
        return piledUp;
    }

    private CompletableFuture<Void> write(Map<TopicPartition, Bookmark> newer, Runnable requireOpen) {
        boolean wasSoleWriter = isSoleWriter || (sharing == null && fence.hasResumed());
        BiFunction<GroupPositions, StoredTable, GroupTable> change = (before, saved) -> {
            requireOpen.run();
            return afterSave(before, saved, newer, wasSoleWriter);
        };
        return onTopOfHeld(last -> change.apply(positionsIn(GroupTable.EMPTY, last), last), () -> readAndWrite(change))
                .thenAccept(written -> {
                    fence.onSaved(newer, positionsIn(GroupTable.EMPTY, written));
                    onTakenOver(written);
                });
    }

    private CompletableFuture<StoredTable> readAndWrite(BiFunction<GroupPositions, StoredTable, GroupTable> change) {
        // The gateway fences only a reader that has saved since the last commit. Any other write may cross a commit.
        var mayCrossACommit = new AtomicBoolean();
        return takeOver((before, saved) -> {
                    mayCrossACommit.set(!before.isWithANativeReader());
                    return change.apply(before, saved);
                })
                .thenApply(written -> mayCrossACommit.get() ? written : hold(written));
    }

    /** Writes without reading, unless it holds no write of its own or another has followed that. */
    private CompletableFuture<StoredTable> onTopOfHeld(
            Function<StoredTable, GroupTable> change, Supplier<CompletableFuture<StoredTable>> otherwise) {
        StoredTable last = takeHeld();
        return last == null
                ? otherwise.get()
                : own.write(last, change.apply(last))
                        .thenApply(this::hold)
                        .exceptionallyCompose(error -> PositionStore.isOvertaken(error)
                                ? otherwise.get()
                                : CompletableFuture.failedFuture(error));
    }

    private GroupTable afterSave(
            GroupPositions before, StoredTable saved, Map<TopicPartition, Bookmark> newer, boolean wasSoleWriter) {
        if (sharing != null) {
            sharing.requireLeases(newer.keySet());
        }
        fence.movedAmong(newer.keySet(), before).ifPresent(partition -> {
            throw moved(partition);
        });
        if (wasSoleWriter && saved.process() != own.process) {
            throw own.fenced();
        }
        GroupTable after = before.afterSave(Map.of(), newer).orElseThrow(PositionKeeper::tooLarge);
        fence.onWriting(newer);
        return after;
    }

    private ClientException moved(TopicPartition partition) {
        return new ClientException(
                Failure.FENCED,
                "Another process has taken over the position of '" + group + "' in " + partition
                        + ", or the Kafka consumer group of that name has committed since this reader resumed. So nothing"
                        + " was saved. Let one kind of reader use the name, and start this one again to go on from there.");
    }

    /** Has the next save read before it writes, which is quicker if another process has probably written. */
    void expectOtherWrites() {
        takeHeld();
    }

    private synchronized @Nullable StoredTable takeHeld() {
        StoredTable last = held;
        held = null;
        return last;
    }

    private synchronized StoredTable hold(StoredTable written) {
        held = isClosed ? null : written;
        return written;
    }

    private synchronized void onTakenOver(StoredTable written) {
        isSoleWriter = sharing == null && !isClosed;
        keepFromExpiring(written);
    }

    private synchronized void keepFromExpiring(StoredTable stored) {
        latest = isClosed ? null : stored;
        if (!hasTimer) {
            hasTimer = true;
            afterASecond.execute(this::onTimer);
        }
    }

    private void onTimer() {
        synchronized (this) {
            hasTimer = latest != null && !client.isClosing();
            if (!hasTimer) {
                return;
            }
        }
        inTurn(this::renewIfDue).whenComplete((renewed, error) -> afterASecond.execute(this::onTimer));
    }

    /** Also after another process has taken the positions over, since that may have ended. */
    private CompletableFuture<Void> renewIfDue() {
        synchronized (this) {
            if (latest == null || !own.isDueForRenewal(latest)) {
                return CompletableFuture.completedFuture(null);
            }
        }
        return onTopOfHeld(StoredTable::table, own::renewForItsWriter).thenAccept(this::keepFromExpiring);
    }

    /** Completes once the name is free for other kinds of reader. */
    public CompletableFuture<Void> close() {
        List<CompletableFuture<Void>> piledUp;
        synchronized (this) {
            closings++;
            piledUp = takePiledUp();
            held = null;
            latest = null;
            isSoleWriter = false;
            isClosed = true;
        }
        own.close();
        piledUp.forEach(saved -> saved.completeExceptionally(closedFirst()));
        return end(leases, LoneLease::giveBack);
    }
}
