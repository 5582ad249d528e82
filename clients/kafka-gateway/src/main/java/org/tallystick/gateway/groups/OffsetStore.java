package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.CopyNotes;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.LagMeter;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Resumed;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/** Keeps what an app's groups commit in the exchange, in its {@link GroupTable}s. Only the coordinator's thread calls it. */
final class OffsetStore {
    /** Below the time for which Kafka's consumers wait. */
    private static final long TIMEOUT_SECONDS = 5;

    private final GatewayApp app;
    private final Executor thread;
    private final List<TableWriter> tables;
    private final CommittedOffsets offsets;
    private final StoredPartitions places;
    private final DeletedTopics deleted;

    /** For each group that has commits under way, when all of those have ended. */
    private final Map<String, CompletableFuture<?>> committing = new HashMap<>();

    OffsetStore(GatewayApp app, ServingClaim claim, Executor thread) {
        this.app = app;
        this.thread = thread;
        this.offsets = new CommittedOffsets(app);
        this.places = new StoredPartitions(app.partitions());
        this.deleted = new DeletedTopics(app);
        this.tables = IntStream.range(0, GroupTable.COUNT)
                .mapToObj(index -> new TableWriter(app, index, claim, thread))
                .toList();
    }

    /**
     * It waits for the commits that came before it. A partition's last owner may commit and join again without waiting for the
     * answer, and the next owner must not resume before a commit that is then confirmed.
     */
    CompletableFuture<GroupPositions> read(String group) {
        CompletableFuture<?> underWay = committing.get(group);
        return forConsumers(
                underWay == null ? readStored(group) : underWay.thenComposeAsync(_ -> readStored(group), thread));
    }

    /** A native reader of the same name may have saved at any time, since it needs no claim for that. */
    private CompletableFuture<GroupPositions> readStored(String group) {
        return tableOf(group)
                .readKept()
                .thenCombine(
                        PositionStore.ofReader(app.forPositions(), group).read(),
                        (committed, saved) -> new GroupPositions(group, committed, saved))
                .thenCompose(found -> found.withFreshCommits(tableOf(group)::readLogged));
    }

    /**
     * Like {@link #read}, for a consumer that goes on in these partitions. It is given no offset by which it could skip records unawares.
     *
     * @param origin of its run, as {@link RunOrigins} has it
     */
    CompletableFuture<Resumed> resume(String group, List<TopicPartition> partitions, Caller caller, long origin) {
        return read(group)
                .thenComposeAsync(
                        positions -> {
                            noteUseOf(group);
                            return forConsumers(Futures.on(thread, places.find(partitions))
                                    .thenCompose(stored -> resolve(group, positions, stored, caller, origin)
                                            .thenApply(resumed -> places.shown(
                                                    resumed, stored.isEmpty() ? resumed.partitions() : stored))));
                        },
                        thread);
    }

    private CompletableFuture<Resumed> resolve(
            String group, GroupPositions positions, List<TopicPartition> partitions, Caller caller, long origin) {
        var doubted =
                new DoubtedOffsets(app, topic -> CopyNotes.mayBeACopy(topic, this::has), group, positions, caller);
        if (partitions.isEmpty()) {
            return deleted.leaveOutOf(positions.bookmarks())
                    .thenCompose(places::findAll)
                    .thenCompose(all -> doubted.resolveAll(all, origin));
        }
        return doubted.resolve(partitions, origin)
                .thenComposeAsync(
                        resumed -> tableOf(group)
                                .store(doubted.firstStarts(), doubted::isOutdated, caller.hasJoined())
                                .thenComposeAsync(_ -> tableOf(group).read(), thread)
                                .thenApply(table -> {
                                    var unstored = new HashMap<>(doubted.firstStarts());
                                    unstored.keySet().removeIf(note -> table.numberOf(note) > 0);
                                    return new Resumed(resumed.bookmarks(), resumed.runStarts(), unstored);
                                }),
                        thread);
    }

    /** Any thread may call it. */
    CompletableFuture<Boolean> has(TableNote note) {
        return CompletableFuture.completedFuture(tables.get(note.tableIndex()))
                .thenComposeAsync(TableWriter::peek, thread)
                .thenApply(table -> table.numberOf(note) > 0);
    }

    /** The partition under which notes are stored, for one that has been found. */
    TopicPartition stored(TopicPartition named) {
        return places.of(named);
    }

    CompletableFuture<Void> store(TableNote note) {
        return store(Map.of(note, 1L));
    }

    /** Older notes make way for them. */
    CompletableFuture<Void> store(Map<TableNote, Long> notes) {
        Map<Integer, Map<TableNote, Long>> byTable = notes.entrySet().stream()
                .collect(Collectors.groupingBy(
                        note -> note.getKey().tableIndex(), Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        return forConsumers(Futures.forEach(
                        byTable.entrySet(),
                        its -> tables.get(its.getKey()).store(its.getValue(), TableNote::isOfAFetcher, true))
                .thenApply(_ -> null));
    }

    void clear(String group, List<TableNote> notes) {
        holdReadsUntil(tableOf(group).clear(table -> table.withoutNotes(notes.stream())), group);
    }

    /** Its next consumers begin where their own settings say. */
    void endRunOf(String group) {
        holdReadsUntil(tableOf(group).clearNotesOf(group, TableNote.Kind.RUN), group);
    }

    /** @param running a view that follows the groups */
    CompletableFuture<?> endRunsExceptOf(Set<String> running) {
        return Futures.forEach(tables, table -> table.endRunsExceptOf(running));
    }

    /** Completes once all that has been asked for of this group so far is stored, or has failed. */
    CompletableFuture<?> whenWritten(String group) {
        return committing.getOrDefault(group, CompletableFuture.completedFuture(null));
    }

    void noteUseOf(String group) {
        tableOf(group).noteUseOf(group);
    }

    void renewIfDue() {
        tables.forEach(TableWriter::renewIfDue);
    }

    /** @param bookmarks with Kafka's offsets, in partitions that have been found. An empty one clears its partition */
    CompletableFuture<Void> commit(String group, Map<TopicPartition, Optional<Bookmark>> bookmarks) {
        var kafkas = new HashMap<TopicPartition, Long>();
        var stored = new HashMap<TopicPartition, Optional<Bookmark>>();
        bookmarks.forEach((named, bookmark) -> {
            TopicPartition partition = places.of(named);
            bookmark.ifPresent(its -> kafkas.put(partition, its.nextOffset()));
            stored.put(partition, bookmark.map(CommittedOffsets::inTheLog));
        });
        CompletableFuture<TableWriter.FactSource> facts = tableOf(group)
                .read()
                .thenCompose(table -> offsets.factsOf(kafkas, new GroupPositions(group, table, GroupTable.EMPTY)));
        return change(
                group,
                facts,
                before -> deleted.alsoClearing(stored, before),
                (partition, before) -> facts.resultNow().of(partition, before));
    }

    /** Clears all its offsets, and tells whether it had any. */
    CompletableFuture<Boolean> delete(String group) {
        var cleared = new HashMap<TopicPartition, Optional<Bookmark>>();
        return change(
                        group,
                        CompletableFuture.completedFuture(null),
                        before -> {
                            before.byPartition()
                                    .keySet()
                                    .forEach(partition -> cleared.put(partition, Optional.empty()));
                            return cleared;
                        },
                        (_, _) -> CommitFacts.NONE)
                .thenCombine(
                        forConsumers(tableOf(group).clearNotesOf(group, TableNote.Kind.values())),
                        (_, _) -> !cleared.isEmpty());
    }

    private CompletableFuture<Void> change(
            String group,
            CompletableFuture<?> ready,
            Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes,
            TableWriter.FactSource facts) {
        var fence = new ReaderFence(app.client(), group, tableOf(group));
        CompletableFuture<Void> stored =
                tableOf(group).commit(group, ready, fence, changes, facts).thenCompose(_ -> fence.requireNotCrossed());
        holdReadsUntil(stored, group);
        return forConsumers(stored);
    }

    private void holdReadsUntil(CompletableFuture<Void> stored, String group) {
        CompletableFuture<?> ended = CompletableFuture.allOf(stored, committing.getOrDefault(group, stored))
                .exceptionally(_ -> null);
        committing.put(group, ended);
        ended.thenRunAsync(() -> committing.remove(group, ended), thread);
    }

    CompletableFuture<List<String>> names() {
        return names(GroupTable::groups);
    }

    private CompletableFuture<List<String>> names(Function<GroupTable, Set<String>> which) {
        return forConsumers(Futures.forEach(tables, table -> table.groups(which))
                .thenApply(each -> each.stream().flatMap(Set::stream).toList()));
    }

    /** By group, how many records lie beyond its committed offsets. A group is left out if that is not known of all its partitions. */
    CompletableFuture<Map<String, Long>> lags(int mostGroups) {
        var meter = new LagMeter(app.forPositions(), deleted::unlessDeleted);
        var lags = new ConcurrentHashMap<String, Long>();
        return names(GroupTable::groupsWithALag)
                .thenComposeAsync(
                        names -> Futures.forEach(
                                names.stream().sorted().limit(mostGroups).toList(),
                                name -> tableOf(name)
                                        .read()
                                        .thenCompose(table ->
                                                meter.ofCommits(app.id().name(), name, table))
                                        .thenAccept(
                                                each -> GroupLag.total(each).ifPresent(lag -> lags.put(name, lag)))),
                        thread)
                .thenApply(_ -> lags);
    }

    private TableWriter tableOf(String group) {
        return tables.get(GroupTable.indexOf(group));
    }

    /** Bounds the wait, and turns a failure into one that consumers know in answer to any request about groups. */
    static <T> CompletableFuture<T> forConsumers(CompletableFuture<T> result) {
        return result.copy().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).exceptionally(error -> {
            ApiException cause = KafkaErrors.asKafkas(error);
            throw switch (cause) {
                // Here the second means that an earlier gateway's last write has come in between.
                case RetriableException _, OutOfOrderSequenceException _ ->
                    new CoordinatorNotAvailableException(cause.getMessage());
                case PolicyViolationException _, AuthorizationException _ ->
                    new GroupAuthorizationException(cause.getMessage());
                default -> cause;
            };
        });
    }
}
