package org.tallystick.gateway.groups;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.tallystick.client.GroupPositions;
import org.tallystick.client.GroupTable;
import org.tallystick.client.PositionStore;
import org.tallystick.client.PositionStore.StoredTable;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.wire.KafkaErrors;

/** Keeps a group's native reader, which saves in another register, from undoing one commit unawares. */
final class ReaderFence {
    private final String group;
    private final PositionStore reader;
    private final TableWriter table;
    private final CompletableFuture<StoredTable> committed;
    private final CompletableFuture<GroupTable> saved;
    private volatile boolean mayShowTheCommit;

    ReaderFence(TallyClient client, String group, TableWriter table) {
        this.group = group;
        this.reader = PositionStore.ofReader(client, group);
        this.table = table;
        this.committed = table.held();
        this.saved = reader.readPositions().thenCombine(committed, (its, _) -> its);
    }

    private GroupPositions with(GroupTable readers) {
        return new GroupPositions(group, committed.resultNow().table(), readers);
    }

    /**
     * Fences a reader that has saved since the last commit, and returns its table. Its register exists then, so this takes no further ID.
     * The commit is in force from that write on, so call it only once the commit has passed its other checks.
     */
    CompletableFuture<GroupTable> before(Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes) {
        return saved.thenCompose(found -> !with(found).isWithANativeReader()
                ? saved
                : reader.takeOverAsync(last -> with(last.table())
                                .withFreshCommits(table::readLogged)
                                .thenApply(positions -> fenceFor(changes.apply(positions.bookmarks()), positions)))
                        .thenApply(StoredTable::table)
                        .whenComplete((_, _) -> reader.close()));
    }

    private GroupTable fenceFor(Map<TopicPartition, Optional<Bookmark>> changes, GroupPositions positions) {
        if (!mayShowTheCommit
                && positions
                        .afterCommit(changes, committed.resultNow().timeMillis())
                        .isEmpty()) {
            throw table.refuseForRoom(group);
        }
        mayShowTheCommit = true;
        return positions.fenceFor(changes);
    }

    /** Another group may have taken the last room since the fence was written. The commit then gets no final refusal. */
    CompletableFuture<Void> onFailed(Throwable error) {
        return CompletableFuture.failedFuture(
                mayShowTheCommit && KafkaErrors.causeOf(error) instanceof InvalidCommitOffsetSizeException
                        ? new CoordinatorNotAvailableException("The group's table has filled up during the commit.")
                        : error);
    }

    /**
     * Call it once the commit is stored. A reader that saves after a commit reads the commits again before its next save. So either it
     * sees this one, or this sees its save, and then the consumer's next try fences it.
     */
    CompletableFuture<Void> requireNotCrossed() {
        GroupPositions found = with(saved.resultNow());
        if (found.nativeSaves() == 0 || found.isWithANativeReader()) {
            return CompletableFuture.completedFuture(null);
        }
        return reader.readPositions().thenAccept(now -> {
            if (with(now).nativeSaves() > found.nativeSaves()) {
                throw new CoordinatorNotAvailableException("A native reader of that name has saved meanwhile.");
            }
        });
    }
}
