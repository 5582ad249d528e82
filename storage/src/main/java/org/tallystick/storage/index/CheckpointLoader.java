package org.tallystick.storage.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.journal.Extent;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalScanner;
import org.tallystick.storage.journal.RecordCodec;
import org.tallystick.storage.journal.Segments;

/** Reads the last checkpoint back. */
public final class CheckpointLoader {
    private final Disk disk;
    private final KeyValueStore store;
    private final Tables tables;

    /** The checkpoint is sound, and the journal no longer holds what it names. */
    public static final class JournalMismatchException extends Exception {
        private static final long serialVersionUID = 1;

        JournalMismatchException(String problem) {
            super(problem);
        }
    }

    public CheckpointLoader(Disk disk, KeyValueStore store) {
        this.disk = disk;
        this.store = store;
        this.tables = new Tables(store);
    }

    /** Empties the key-value store, for a replay from the journal's start. */
    public Index startOver() throws IOException {
        store.clear();
        return new Index(tables, new JournalState(Manifest.EMPTY));
    }

    /** Returns null if there is no checkpoint. A damaged one throws {@link MalformedException} or {@link IOException}. */
    public @Nullable Index load(JournalScanner journal) throws IOException, JournalMismatchException {
        List<Manifest> manifests = tables.readAll(Table.MANIFEST, Manifest::read);
        if (manifests.isEmpty()) {
            return null;
        }
        FrameHeader last = manifests.getFirst().lastFrame();
        if (!journal.reaches(last)) {
            throw new JournalMismatchException("the journal once reached " + Segments.describe(disk, last.end())
                    + ", and is no longer whole up to there");
        }
        var state = new JournalState(manifests.getFirst());
        state.publishers.load(tables.readAll(Table.PUBLISHERS, PublisherId::read));
        for (PartitionImage image : tables.readAll(Table.PARTITIONS, PartitionImage::read)) {
            var partition = new PartitionState(image);
            for (Extent extent : image.held()) {
                partition.hold(readHeld(extent), extent);
            }
            state.partitions.put(partition.id, partition);
        }
        for (SequenceTable.Page page : tables.readAll(Table.SEQUENCE_TABLES, SequenceTable.Page::read)) {
            PartitionState partition = state.partitions.get(page.partition());
            if (partition == null
                    || page.rows().stream().anyMatch(row -> row.publisher() >= state.publishers.count())) {
                throw new MalformedException("a sequence table names an unknown partition or publisher");
            }
            partition.sequences.load(page);
        }
        // Read now only to find damage while a rebuild can still cure it.
        tables.readAll(Table.GOVERNANCE, Batch::read);
        return new Index(tables, state);
    }

    private Batch readHeld(Extent extent) throws JournalMismatchException {
        String problem = "it is not a batch";
        try {
            if (RecordCodec.readAt(disk, extent) instanceof JournalRecord.Held(Batch batch)) {
                return batch;
            }
        } catch (IOException | MalformedException e) {
            problem = e.getMessage();
        }
        throw new JournalMismatchException(
                "the record at " + Segments.describe(disk, extent.position()) + " is damaged (" + problem + ")");
    }
}
