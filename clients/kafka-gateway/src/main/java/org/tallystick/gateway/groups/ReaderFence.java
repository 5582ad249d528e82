package org.tallystick.gateway.groups;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.tallystick.client.ClientForPositions;
import org.tallystick.client.TallyClient;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.GroupPositions;
import org.tallystick.client.positions.GroupTable;
import org.tallystick.client.positions.PositionStore;
import org.tallystick.client.positions.PositionStore.StoredTable;
import org.tallystick.gateway.wire.KafkaErrors;

/** Keeps a group's native reader, which saves in another register, from undoing one commit unawares. */
final class ReaderFence {
    private final String group;
    private final PositionStore reader;
    private final TableWriter table;
    private final CompletableFuture<StoredTable> committed;
    private final CompletableFuture<GroupTable> saved;

    ReaderFence(TallyClient client, String group, TableWriter table) {
        this.group = group;
        this.reader = PositionStore.ofReader(ClientForPositions.of(client), group);
        this.table = table;
        this.committed = table.held();
        this.saved = reader.readPositions().thenCombine(committed, (its, _) -> its);
    }

    private GroupPositions with(GroupTable readers) {
        return new GroupPositions(group, committed.resultNow().table(), readers);
    }

    CompletableFuture<?> whenRead() {
        return saved;
    }

    /**
     * Fences a reader that has saved since the last commit. Its register exists then, so this takes no further ID. The commit is in force
     * from that write on, so call it only once the commit has passed its other checks.
     *
     * @param reserve takes the reader's table, and gives the gateway's with the commit in it, which is returned. It throws if there is no room
     */
    CompletableFuture<GroupTable> before(
            Function<Bookmarks, Map<TopicPartition, Optional<Bookmark>>> changes, UnaryOperator<GroupTable> reserve) {
        if (!with(saved.resultNow()).isWithANativeReader()) {
            return saved.thenApply(reserve);
        }
        var reserved = new AtomicReference<GroupTable>();
        return reader.takeOverAsync(last -> with(last.table())
                        .withFreshCommits(table::readLogged)
                        .thenApply(positions -> {
                            reserved.set(reserve.apply(last.table()));
                            return positions.fenceFor(changes.apply(positions.bookmarks()));
                        }))
                .whenComplete((_, _) -> reader.close())
                .handle((_, error) -> {
                    if (error != null) {
                        // A write that the reader has overtaken may be logged, so a later try gives no final refusal.
                        throw reserved.get() != null
                                        && KafkaErrors.causeOf(error) instanceof InvalidCommitOffsetSizeException
                                ? new CoordinatorNotAvailableException("A native reader of that name keeps saving.")
                                : new CompletionException(KafkaErrors.causeOf(error));
                    }
                    return Objects.requireNonNull(reserved.get());
                });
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
