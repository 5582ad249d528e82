package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.CommitFacts;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.client.positions.PositionStore.StoredTable;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.app.GatewayApp;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * Reads and writes one {@link GroupTable} for the gateway that holds the claim. Its thread does all the work.
 *
 * <p>Before it relies on the table, a gateway takes it over, and from then on keeps it in memory. One write is under way at a time, and
 * the next holds all the commits that have come meanwhile.
 */
final class TableWriter {
    private static final Logger LOG = LoggerFactory.getLogger(TableWriter.class);

    /** What to store beside one offset of a commit. */
    interface FactSource {
        CommitFacts of(TopicPartition partition, CommitFacts stored);
    }

    /** Takes the table as the changes before it have left it, and the certified time of its last write. It never fails. */
    private interface Edit {
        CompletableFuture<GroupTable> of(GroupTable table, long timeMillis);
    }

    /** @param ready the write waits for this */
    private record Change(CompletableFuture<?> ready, Edit edit, CompletableFuture<Void> done) {}

    /** @param changes by what the group has so far. An empty bookmark clears its partition */
    private record Commit(
            String group, Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes, FactSource facts) {}

    private final String app;
    private final PositionStore store;
    private final ServingClaim claim;
    private final Executor thread;
    private final List<Change> waiting = new ArrayList<>();

    /** The table's groups that have been in use since its last renewal. */
    private final Set<String> used = new HashSet<>();

    private @Nullable CompletableFuture<StoredTable> held;

    /** The table as it was last seen while this gateway did not hold it. */
    private @Nullable CompletableFuture<StoredTable> seen;

    private boolean isWriting;

    TableWriter(GatewayApp app, int index, ServingClaim claim, Executor thread) {
        this.app = app.name();
        this.store = PositionStore.ofKafkaGroups(app.forPositions(), index);
        this.claim = claim;
        this.thread = thread;
    }

    CompletableFuture<GroupTable> read() {
        return held().thenApply(StoredTable::table);
    }

    /** As a quorum can prove it, so with a write whose confirmation is still on its way. Any thread may call it. */
    CompletableFuture<GroupTable> readLogged() {
        return store.readPositions();
    }

    /**
     * Like {@link #read}, but asks a quorum whether the register still has that write. A recovery may have lost it together with the
     * messages that it had passed, and a group that resumed from it would skip those that have taken their offsets.
     */
    CompletableFuture<StoredTable> readKept() {
        StoredTable known = resultOf(held());
        if (known == null) {
            return held();
        }
        return store.countWrites()
                .thenComposeAsync(
                        writes -> {
                            if (writes < known.writes() && known.equals(resultOf(held))) {
                                held = null;
                            }
                            return held();
                        },
                        thread);
    }

    /** It takes no table over, as that would cost the app a publisher ID for each of them. */
    CompletableFuture<Set<String>> groups(Function<GroupTable, Set<String>> which) {
        return (held == null ? store.readPositions() : readKept().thenApply(StoredTable::table)).thenApply(which);
    }

    /** For notes, which only the claim's holder writes. Like {@link #groups}, it takes no table over. */
    CompletableFuture<GroupTable> peek() {
        return held == null ? seen().thenApply(StoredTable::table) : read();
    }

    private CompletableFuture<StoredTable> seen() {
        if (seen == null || seen.isCompletedExceptionally()) {
            seen = store.read();
        }
        return seen;
    }

    private static @Nullable StoredTable resultOf(@Nullable CompletableFuture<StoredTable> table) {
        return table != null && table.state() == Future.State.SUCCESS ? table.resultNow() : null;
    }

    void noteUseOf(String group) {
        StoredTable known = resultOf(held);
        if (known != null && !known.table().get(group).byPartition().isEmpty()) {
            used.add(group);
        }
    }

    /** Keeps the table from expiring, even if nobody asks for it: a consumer that assigns itself partitions may be silent for ever. */
    void renewIfDue() {
        if (held != null && !held.isCompletedExceptionally()) {
            writeWaiting();
        } else if (isDue(resultOf(seen()))) {
            var _ = held();
        }
    }

    private boolean isDue(@Nullable StoredTable known) {
        return known != null
                && store.isDueForRenewal(known)
                && (known.writes() > 0 || !known.table().groups().isEmpty());
    }

    CompletableFuture<StoredTable> held() {
        if (held == null || held.isCompletedExceptionally()) {
            seen = null;
            held = takeOver();
        }
        return held;
    }

    /** A gateway that was frozen may have been replaced just before it took the table over, so it looks again after that. */
    private CompletableFuture<StoredTable> takeOver() {
        return Futures.attempt(() -> store.takeOver(StoredTable::table))
                .thenCompose(own -> claim.confirmed().thenApply(_ -> own))
                .whenComplete((_, error) -> {
                    if (error != null
                            && KafkaErrors.causeOf(error) instanceof ClientException refusal
                            && refusal.isDueTo(Failure.OVER_QUOTA)) {
                        // An answer about a group has no room for a reason.
                        LOG.warn(
                                "Some groups of {} cannot be served. {}",
                                app,
                                KafkaErrors.causeOf(error).getMessage());
                    }
                });
    }

    /**
     * Completes once it is certified. Commits take effect in the order of the calls. The fence is written in the commit's turn, once it has
     * its place in the table, so no other change can take the room of a commit that is in force.
     */
    CompletableFuture<Void> commit(
            String group,
            CompletableFuture<?> ready,
            ReaderFence fence,
            Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes,
            FactSource facts) {
        var commit = new Commit(group, changes, facts);
        var done = new CompletableFuture<Void>();
        CompletableFuture<?> both = CompletableFuture.allOf(ready, fence.whenRead());
        Edit edit = (table, timeMillis) -> {
            noteUseOf(group);
            return both.thenCompose(_ -> fence.before(changes, saved -> after(commit, table, saved, timeMillis)))
                    .exceptionally(error -> {
                        done.completeExceptionally(error);
                        return table;
                    });
        };
        return enqueue(new Change(both, edit, done));
    }

    /**
     * Completes once they are certified. One that the table {@link GroupTable#covers covers} costs no write.
     *
     * @param replaces whether a note's number takes the place of any other
     */
    CompletableFuture<Void> store(
            Map<TableNote, ? extends Number> notes, Predicate<TableNote> replaces, boolean displaces) {
        BiFunction<GroupTable, Long, GroupTable> edit =
                (table, timeMillis) -> table.withoutNotes(notes.entrySet().stream()
                                .filter(note -> replaces.test(note.getKey())
                                        && table.numberOf(note.getKey())
                                                != note.getValue().longValue())
                                .map(Map.Entry::getKey))
                        .withNotes(notes, timeMillis, displaces);
        return read().thenComposeAsync(
                        known -> notes.entrySet().stream()
                                        .allMatch(note -> !replaces.test(note.getKey())
                                                && known.covers(
                                                        note.getKey(),
                                                        note.getValue().longValue()))
                                ? CompletableFuture.completedFuture(null)
                                : edit(edit),
                        thread);
    }

    CompletableFuture<Void> clearNotesOf(String group, TableNote.Kind... kinds) {
        return clear(table -> table.withoutNotesOf(group, kinds));
    }

    CompletableFuture<Void> clear(UnaryOperator<GroupTable> without) {
        StoredTable known = isWriting ? null : resultOf(held);
        return known != null && without.apply(known.table()).equals(known.table())
                ? CompletableFuture.completedFuture(null)
                : edit((table, _) -> without.apply(table));
    }

    CompletableFuture<Void> endRunsExceptOf(Set<String> running) {
        return peek().thenComposeAsync(
                        known -> known.withRunsOnlyOf(running).equals(known)
                                ? CompletableFuture.completedFuture(null)
                                : edit((table, _) -> table.withRunsOnlyOf(running)),
                        thread);
    }

    private CompletableFuture<Void> edit(BiFunction<GroupTable, Long, GroupTable> edit) {
        return enqueue(new Change(
                CompletableFuture.completedFuture(null),
                (table, timeMillis) -> CompletableFuture.completedFuture(edit.apply(table, timeMillis)),
                new CompletableFuture<>()));
    }

    private CompletableFuture<Void> enqueue(Change change) {
        waiting.add(change);
        writeWaiting();
        return change.done;
    }

    private void writeWaiting() {
        if (isWriting || (waiting.isEmpty() && !isDue(resultOf(held)))) {
            return;
        }
        isWriting = true;
        List<Change> changes = List.copyOf(waiting);
        waiting.clear();
        Futures.forEach(changes, change -> change.ready.handle((_, _) -> change))
                .thenCombine(held(), (_, last) -> last)
                .thenComposeAsync(last -> edited(last, changes).thenCompose(table -> write(last, table)), thread)
                .whenCompleteAsync(
                        (_, error) -> {
                            for (Change change : changes) {
                                var _ = error == null
                                        ? change.done.complete(null)
                                        : change.done.completeExceptionally(error);
                            }
                            isWriting = false;
                            writeWaiting();
                        },
                        thread);
    }

    private CompletableFuture<GroupTable> edited(StoredTable last, List<Change> changes) {
        GroupTable table = last.table();
        if (isDue(last)) {
            table = table.withUseOf(used, last.timeMillis());
            used.clear();
        }
        CompletableFuture<GroupTable> edited = CompletableFuture.completedFuture(table);
        for (Change change : changes) {
            edited = edited.thenCompose(before -> Futures.on(thread, change.edit.of(before, last.timeMillis())));
        }
        return edited;
    }

    private CompletableFuture<Void> write(StoredTable last, GroupTable table) {
        return (table.equals(last.table()) ? confirm(last) : store.write(last, table))
                .handleAsync(
                        (written, error) -> {
                            if (error != null) {
                                // It may be in the log whatever the error, so no commit in it gets a final refusal.
                                held = null;
                                throw new CoordinatorNotAvailableException(
                                        KafkaErrors.causeOf(error).getMessage());
                            }
                            held = CompletableFuture.completedFuture(written);
                            return null;
                        },
                        thread);
    }

    /** Idle consumers commit the same offsets every few seconds. That takes no write, if a quorum shows that the last one stands. */
    private CompletableFuture<StoredTable> confirm(StoredTable last) {
        return store.countWrites().thenApply(writes -> {
            if (writes != last.writes()) {
                throw new CoordinatorNotAvailableException("The offsets have changed since this gateway stored them.");
            }
            return last;
        });
    }

    /** Any thread may call it. It throws if there is no room. */
    private GroupTable after(Commit commit, GroupTable table, GroupTable savedNatively, long timeMillis) {
        var before = new GroupPositions(commit.group, table, savedNatively);
        Bookmarks stored = before.bookmarks();
        Map<TopicPartition, Optional<Bookmark>> changes = commit.changes.apply(stored);
        Optional<GroupTable> after = before.afterCommit(
                changes, partition -> commit.facts.of(partition, before.factsOf(partition)), timeMillis);
        return after.map(changed -> changed.withoutNotes(changes.keySet().stream()
                        .filter(partition -> !stored.byPartition().containsKey(partition))
                        .flatMap(partition -> TableNote.ofRunIn(commit.group, partition).stream())))
                .orElseThrow(() -> refuseForRoom(commit.group));
    }

    private InvalidCommitOffsetSizeException refuseForRoom(String group) {
        LOG.warn(
                "The group {} of {} cannot commit: its offsets do not fit in the 1 MiB that it shares with an eighth of"
                        + " the app's groups. Commit less metadata, delete unused groups, or use another app's"
                        + " credential. A group makes way by itself once it has been idle for 30 days.",
                group,
                app);
        return new InvalidCommitOffsetSizeException("The group's table is full.");
    }
}
