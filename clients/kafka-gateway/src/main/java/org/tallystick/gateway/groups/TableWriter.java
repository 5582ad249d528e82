package org.tallystick.gateway.groups;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tallystick.client.GroupTable;
import org.tallystick.client.Register;
import org.tallystick.client.Register.Version;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.ClientException;
import org.tallystick.client.model.Failure;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.claim.ServingClaim;
import org.tallystick.gateway.wire.Futures;
import org.tallystick.gateway.wire.GatewayApp;
import org.tallystick.gateway.wire.KafkaErrors;

/**
 * Reads and writes one {@link GroupTable} for the gateway that holds the claim. Its thread does all the work.
 *
 * <p>Every write is a compare-and-set. Before it relies on the table, a gateway writes it back as it is. That proves that it has
 * read the latest one, and makes any write fail that an earlier gateway still has under way. From then on it keeps the table in memory.
 * One write is under way at a time, and the next holds all the commits that have come meanwhile.
 */
final class TableWriter {
    private static final Logger LOG = LoggerFactory.getLogger(TableWriter.class);

    /** The last write, which is certified. Nothing changes its table. */
    private record Held(Version version, GroupTable table) {
        Held(Version version) {
            this(version, GroupTable.decode(version.value()));
        }
    }

    private record Commit(
            String group,
            CompletableFuture<Bookmarks> savedNatively,
            Map<TopicPartition, Optional<Bookmark>> bookmarks,
            CompletableFuture<Void> done) {}

    private final String app;
    private final Register register;
    private final ServingClaim claim;
    private final Executor thread;
    private final List<Commit> waiting = new ArrayList<>();
    private @Nullable CompletableFuture<Held> held;
    private boolean isWriting;

    TableWriter(GatewayApp app, int index, ServingClaim claim, Executor thread) {
        this.app = app.name();
        this.register = app.client().register(GroupTable.registerName(index));
        this.claim = claim;
        this.thread = thread;
    }

    CompletableFuture<GroupTable> read() {
        return held().thenApply(Held::table);
    }

    /**
     * Like {@link #read}, but asks a quorum whether the register still has that write. A recovery may have lost it together with the
     * messages that it had passed, and a group that resumed from it would skip those that have taken their offsets.
     */
    CompletableFuture<GroupTable> readKept() {
        CompletableFuture<Held> known = held();
        if (!known.isDone() || known.isCompletedExceptionally()) {
            return known.thenApply(Held::table);
        }
        long certified = known.resultNow().version.writes();
        return register.countWrites()
                .thenComposeAsync(
                        writes -> {
                            if (writes < certified && isAt(certified)) {
                                held = null;
                            }
                            return read();
                        },
                        thread);
    }

    private boolean isAt(long writes) {
        return held != null
                && held.state() == Future.State.SUCCESS
                && held.resultNow().version.writes() == writes;
    }

    private CompletableFuture<Held> held() {
        if (held == null || held.isCompletedExceptionally()) {
            held = takeOver();
        }
        return held;
    }

    /** A gateway that was frozen may have been replaced just before it took the table over, so it looks again after that. */
    private CompletableFuture<Held> takeOver() {
        register.close();
        return Futures.attempt(register::latest)
                .thenCompose(found ->
                        register.replace(found, GroupTable.following(found).encode()))
                .thenCompose(own -> claim.confirmed().thenApply(_ -> new Held(own)))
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

    /** Completes once it is certified. Commits take effect in the order of the calls. An empty bookmark clears its partition. */
    CompletableFuture<Void> commit(
            String group,
            CompletableFuture<Bookmarks> savedNatively,
            Map<TopicPartition, Optional<Bookmark>> bookmarks) {
        var commit = new Commit(group, savedNatively, bookmarks, new CompletableFuture<>());
        waiting.add(commit);
        writeWaiting();
        return commit.done;
    }

    private void writeWaiting() {
        if (isWriting || waiting.isEmpty()) {
            return;
        }
        isWriting = true;
        List<Commit> commits = List.copyOf(waiting);
        waiting.clear();
        Futures.forEach(commits, commit -> commit.savedNatively.exceptionally(_ -> Bookmarks.NONE))
                .thenCombine(held(), (_, last) -> last.version)
                .thenComposeAsync(last -> write(last, commits), thread)
                .whenCompleteAsync(
                        (_, error) -> {
                            for (Commit commit : commits) {
                                var _ = error == null
                                        ? commit.done.complete(null)
                                        : commit.done.completeExceptionally(error);
                            }
                            isWriting = false;
                            writeWaiting();
                        },
                        thread);
    }

    /** It writes even if no commit fits, since only a write moves on the time by which rows expire. */
    private CompletableFuture<Void> write(Version last, List<Commit> commits) {
        GroupTable table = GroupTable.following(last);
        commits.forEach(commit -> putOrFail(commit, table));
        return register.replace(last, table.encode())
                .handleAsync(
                        (written, error) -> {
                            if (error != null) {
                                // It may be in the log whatever the error, so no commit in it gets a final refusal.
                                held = null;
                                throw new CoordinatorNotAvailableException(
                                        KafkaErrors.causeOf(error).getMessage());
                            }
                            held = CompletableFuture.completedFuture(new Held(written));
                            return null;
                        },
                        thread);
    }

    private void putOrFail(Commit commit, GroupTable table) {
        if (commit.savedNatively.isCompletedExceptionally()) {
            commit.done.completeExceptionally(commit.savedNatively.exceptionNow());
            return;
        }
        Bookmarks before = table.get(commit.group).unlessFollowedBy(commit.savedNatively.resultNow());
        var after = new HashMap<>(before.byPartition());
        commit.bookmarks.forEach((partition, bookmark) -> after.compute(partition, (_, _) -> bookmark.orElse(null)));
        if (!table.put(commit.group, new Bookmarks(after, before.nativeSaves()))) {
            LOG.warn(
                    "The group {} of {} cannot commit: its offsets do not fit in the 1 MiB that it shares with an eighth of"
                            + " the app's groups. Commit less metadata, or use another app's credential. A group's"
                            + " room comes back 30 days after its last commit.",
                    commit.group,
                    app);
            commit.done.completeExceptionally(new InvalidCommitOffsetSizeException("The group's table is full."));
        }
    }
}
