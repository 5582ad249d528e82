package org.tallystick.storage.index;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.tallystick.storage.device.KeyValueStore;

/** The changes between two frames, on their way to the key-value store. */
final class Checkpoint {
    private final List<KeyValueStore.Entry> entries;
    private final List<PartitionState.Change> changes;

    Checkpoint(List<KeyValueStore.Entry> entries, List<PartitionState.Change> changes) {
        this.entries = entries;
        this.changes = changes;
    }

    /** It is one atomic write, so a crash leaves this checkpoint or the one before, and the journal has the rest. */
    void save(Tables tables) throws IOException {
        changes.sort(Comparator.comparingInt(change -> change.owner().id));
        for (PartitionState.Change change : changes) {
            PartitionState partition = change.owner();
            entries.add(Tables.entry(Table.PARTITIONS.key(partition.id), change.image()));
            PartitionState.Recent certified = change.certified();
            if (certified != null) {
                certified.batches().save(partition.id, entries);
                certified.slices().save(partition.id, partition.sequences, entries);
                partition.sequences.saveChanges(partition.id, entries);
            }
        }
        // Grouped by table, the keys are in order, which a skip list takes much faster.
        entries.sort(Comparator.comparingInt(entry -> entry.key()[0]));
        tables.writeAndFlush(entries);
    }

    /** Drops from memory what is now saved. The caller holds the state's monitor. */
    void release() {
        changes.forEach(change -> change.owner().recent.remove(change.certified()));
    }
}
