package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallystick.client.CopyNotes;
import org.tallystick.client.TableNote;
import org.tallystick.gateway.wire.MirrorMakerIds;

/**
 * Stores which groups MirrorMaker moves. One whose client IDs {@link MirrorMakerIds} does not know shows itself by asking for its topic of
 * checkpoints, as it does at each start. Only the coordinator's thread calls it.
 *
 * <p>MirrorMaker passes over a group that has no commit. Only the operator who moves that one names it, by checking its offsets.
 */
final class MovedGroups {
    private static final TableNote ANY_MOVER = TableNote.ofMover("\0");

    private final OffsetStore store;
    private final Executor thread;

    MovedGroups(OffsetStore store, Executor thread) {
        this.store = store;
        this.thread = thread;
    }

    /** @param clusters the names that this client has for the clusters whose groups it moves */
    CompletableFuture<Void> noteMover(String clientId, List<String> clusters) {
        var notes = new HashMap<TableNote, Long>();
        notes.put(ANY_MOVER, 1L);
        if (!MirrorMakerIds.movesGroups(clientId)) {
            notes.put(moverOf(clientId), 1L);
            clusters.forEach(cluster -> notes.put(CopyNotes.ofCopiesFrom(cluster), 1L));
        }
        return store.store(notes);
    }

    /** @param isUnknown whether the group has neither members nor offsets. No list has such a one, so no monitor asks about it */
    CompletableFuture<Void> onDescribed(String group, String clientId, boolean isUnknown) {
        CompletableFuture<Boolean> isMoved = MirrorMakerIds.movesGroups(clientId)
                ? CompletableFuture.completedFuture(true)
                : store.has(isUnknown ? ANY_MOVER : moverOf(clientId));
        return isMoved.thenComposeAsync(
                is -> is
                        ? store.store(Map.of(TableNote.ofMovedGroup(group), 1L, ANY_MOVER, 1L))
                        : CompletableFuture.completedFuture(null),
                thread);
    }

    /** Kafka numbers the admin clients of a process that gives them no ID. */
    private static TableNote moverOf(String clientId) {
        return TableNote.ofMover(clientId.startsWith("adminclient-") ? "adminclient-" : clientId);
    }
}
