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
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.tallystick.client.CommitFacts;
import org.tallystick.client.GroupPositions;
import org.tallystick.client.GroupTable;
import org.tallystick.client.LagMeter;
import org.tallystick.client.PositionStore;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.GroupLag;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;

/** Keeps what an app's groups commit in the exchange, in its {@link GroupTable}s. Only the coordinator's thread calls it. */
final class OffsetStore {
    /** Below the time for which Kafka's consumers wait. */
    private static final long TIMEOUT_SECONDS = 5;

    private final GatewayApp app;
    private final Executor thread;
    private final List<TableWriter> tables;
    private final LastRecoveries recoveries;
    private final GivenStarts given;
    private final DeletedTopics deleted;

    /** For each group that has commits under way, when all of those have ended. */
    private final Map<String, CompletableFuture<?>> committing = new HashMap<>();

    OffsetStore(GatewayApp app, ServingClaim claim, Executor thread) {
        this.app = app;
        this.thread = thread;
        this.recoveries = new LastRecoveries(app);
        this.given = new GivenStarts(claim::isFirstHolder);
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
                        PositionStore.ofReader(app.client(), group).read(),
                        (committed, saved) -> new GroupPositions(group, committed, saved.table()));
    }

    /** Like {@link #read}, for a consumer that goes on in these partitions. It is given no offset by which it could skip records unawares. */
    CompletableFuture<Bookmarks> resume(String group, List<TopicPartition> partitions) {
        return read(group)
                .thenComposeAsync(
                        positions -> {
                            noteUseOf(group);
                            return forConsumers(
                                    partitions.isEmpty()
                                            ? deleted.leaveOutOf(positions.bookmarks())
                                            : new DoubtedOffsets(app, recoveries, given, group, positions)
                                                    .resolve(partitions));
                        },
                        thread);
    }

    void noteUseOf(String group) {
        tableOf(group).noteUseOf(group);
    }

    void renewIfDue() {
        tables.forEach(TableWriter::renewIfDue);
    }

    /**
     * An empty bookmark clears its partition.
     *
     * @param isByAMember false for a reset, and for a consumer that assigns itself partitions
     */
    CompletableFuture<Void> commit(
            String group, Map<TopicPartition, Optional<Bookmark>> bookmarks, boolean isByAMember) {
        var lastRecoveries = new ConcurrentHashMap<TopicPartition, Integer>();
        CompletableFuture<GroupTable> table = tableOf(group).read();
        return change(
                group,
                Futures.forEach(
                                bookmarks.keySet(),
                                partition -> recoveries.of(partition).thenCompose(last -> {
                                    lastRecoveries.put(partition, last.number());
                                    return isByAMember
                                            ? table.thenCompose(
                                                    stored -> requireNotLost(group, partition, stored, last.number()))
                                            : CompletableFuture.<Void>completedFuture(null);
                                }))
                        .thenApply(_ -> lastRecoveries),
                before -> deleted.alsoClearing(bookmarks, before));
    }

    /** A member that has run through a loss goes on from an offset that it has in memory, past the new records below that. */
    private CompletableFuture<Void> requireNotLost(
            String group, TopicPartition partition, GroupTable table, int lastRecovery) {
        Bookmark stored = table.get(group).byPartition().get(partition);
        int recovery = table.factsOf(group, partition).recovery();
        if (stored == null || recovery >= lastRecovery || given.readsLogOf(group, partition, lastRecovery)) {
            return CompletableFuture.completedFuture(null);
        }
        return recoveries
                .keptUpTo(partition, stored.nextOffset(), recovery, lastRecovery)
                .thenAccept(kept -> {
                    if (kept < stored.nextOffset()) {
                        throw Errors.ILLEGAL_GENERATION.exception(
                                "A recovery has lost records that the group had read.");
                    }
                    given.onChecked(group, partition, lastRecovery);
                });
    }

    /** Clears all its offsets, and tells whether it had any. */
    CompletableFuture<Boolean> delete(String group) {
        var cleared = new HashMap<TopicPartition, Optional<Bookmark>>();
        given.onDeleted(group);
        return change(group, CompletableFuture.completedFuture(Map.of()), before -> {
                    before.byPartition().keySet().forEach(partition -> cleared.put(partition, Optional.empty()));
                    return cleared;
                })
                .thenApply(_ -> !cleared.isEmpty());
    }

    private CompletableFuture<Void> change(
            String group,
            CompletableFuture<Map<TopicPartition, Integer>> lastRecoveries,
            Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes) {
        var fence = new ReaderFence(app.client(), group, tableOf(group).read());
        CompletableFuture<Void> stored = tableOf(group)
                .commit(
                        group,
                        fence.before(changes).thenCombine(lastRecoveries, (saved, _) -> saved),
                        changes,
                        (partition, facts, isSameOffset) -> given.factsOf(
                                group,
                                partition,
                                facts,
                                isSameOffset,
                                lastRecoveries.resultNow().getOrDefault(partition, CommitFacts.UNKNOWN_RECOVERY)))
                .thenCompose(_ -> fence.requireNotCrossed());
        CompletableFuture<?> ended = CompletableFuture.allOf(stored, committing.getOrDefault(group, stored))
                .exceptionally(_ -> null);
        committing.put(group, ended);
        ended.thenRunAsync(() -> committing.remove(group, ended), thread);
        return forConsumers(stored);
    }

    CompletableFuture<List<String>> names() {
        return forConsumers(Futures.forEach(tables, TableWriter::groups)
                .thenApply(each -> each.stream().flatMap(Set::stream).toList()));
    }

    /** By group, how many records lie beyond its committed offsets. A group is left out if that is not known of all its partitions. */
    CompletableFuture<Map<String, Long>> lags(int mostGroups) {
        var meter = new LagMeter(app.client(), deleted::unlessDeleted);
        var lags = new ConcurrentHashMap<String, Long>();
        return names().thenComposeAsync(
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
