package org.tallystick.gateway.groups;

import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.tallystick.client.positions.CopyNotes;
import org.tallystick.client.positions.TableNote;
import org.tallystick.gateway.habits.MirrorMakerIds;

/**
 * Stores which groups MirrorMaker moves. One whose client IDs {@link MirrorMakerIds} does not know shows itself by asking for its topic of
 * checkpoints, as it does at each start. Only the coordinator's thread calls it.
 */
final class MovedGroups {
    private final OffsetStore store;
    private final Executor thread;

    MovedGroups(OffsetStore store, Executor thread) {
        this.store = store;
        this.thread = thread;
    }

    /** @param clusters the names that this client has for the clusters whose groups it moves */
    CompletableFuture<Void> noteMover(String clientId, List<String> clusters) {
        var notes = new HashMap<TableNote, Long>();
        if (!MirrorMakerIds.movesGroups(clientId)) {
            notes.put(moverOf(clientId), 1L);
            clusters.forEach(cluster -> notes.put(CopyNotes.ofCopiesFrom(cluster), 1L));
        }
        return store.store(notes);
    }

    CompletableFuture<Void> onDescribed(String group, String clientId) {
        CompletableFuture<Boolean> isMoved = MirrorMakerIds.movesGroups(clientId)
                ? CompletableFuture.completedFuture(true)
                : store.has(moverOf(clientId));
        return isMoved.thenComposeAsync(
                is -> is ? store.store(TableNote.ofMovedGroup(group)) : CompletableFuture.completedFuture(null),
                thread);
    }

    /** Kafka numbers the admin clients of a process that gives them no ID. */
    private static TableNote moverOf(String clientId) {
        return TableNote.ofMover(clientId.startsWith("adminclient-") ? "adminclient-" : clientId);
    }
}
