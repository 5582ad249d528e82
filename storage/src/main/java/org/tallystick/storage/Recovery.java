package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.index.CheckpointLoader;
import org.tallystick.storage.index.Index;
import org.tallystick.storage.journal.Frame;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalRepair;
import org.tallystick.storage.journal.JournalScanner;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.journal.Segments;
import org.tallystick.storage.journal.Stamp;

/** Brings a data folder, as any crash or damage left it, to the state after some whole append. */
final class Recovery {
    private final Disk disk;
    private final Stamp stamp;
    private final StoreOptions options;
    private final Consumer<String> notes;
    private final JournalRepair repair;
    private final CheckpointLoader loader;

    record Outcome(JournalWriter writer, Index index, RecoveredState state) {}

    Recovery(Disk disk, KeyValueStore keyValues, Stamp stamp, StoreOptions options, Consumer<String> notes) {
        this.disk = disk;
        this.stamp = stamp;
        this.options = options;
        this.notes = notes;
        this.repair = new JournalRepair(disk);
        this.loader = new CheckpointLoader(disk, keyValues);
    }

    Outcome run() throws IOException {
        repair.syncWhatIsThere();
        var journal = new JournalScanner(disk, stamp);
        Index index = loadCheckpoint(journal);
        FrameHeader last = replay(journal, index);
        Optional<String> loss = journal.lossAfter(last);
        if (loss.isPresent()) {
            admitLoss(loss.get());
        }
        repair.cutAfter(last);
        var writer = new JournalWriter(disk, stamp, options, last);
        if (repair.isLossMarked()) {
            index.add(writer.append(List.of(new JournalRecord.Amnesia(true))));
            // A crash before the marker is gone only repeats the record.
            repair.unmarkLoss();
        }
        return new Outcome(writer, index, index.recover());
    }

    private Index loadCheckpoint(JournalScanner journal) throws IOException {
        try {
            Index index = loader.load(journal);
            if (index != null) {
                return index;
            }
        } catch (CheckpointLoader.JournalMismatchException e) {
            admitLoss(String.valueOf(e.getMessage()));
        } catch (IOException | MalformedException e) {
            notes.accept("The index is damaged (" + e.getMessage()
                    + "). It is being rebuilt from the journal, which loses nothing.");
        }
        return loader.startOver();
    }

    private FrameHeader replay(JournalScanner journal, Index index) throws IOException {
        FrameHeader last = index.lastFrame();
        long unsavedBytes = 0;
        for (Frame frame = journal.next(last); frame != null; frame = journal.next(last)) {
            last = frame.header();
            index.add(frame);
            index.catchUp();
            unsavedBytes += last.frameBytes();
            // Only a rebuild gets this far. Checkpoints bound its memory, and let it resume if it is interrupted.
            if (unsavedBytes > 3L * options.checkpointBytes()) {
                index.checkpoint();
                unsavedBytes = 0;
                notes.accept("Rebuilding the index: now at " + Segments.describe(disk, last.end()));
            }
        }
        return last;
    }

    private void admitLoss(String evidence) throws IOException {
        repair.markLoss();
        notes.accept("""
                This node's journal has lost data that was on the disk: %s.
                The node keeps what came before the damage and fetches the rest from the other members. It may have forgotten votes,
                so it casts none until they have let it rejoin. Check the disk. Files named %s* may be deleted once it has caught up.\
                """.formatted(evidence, JournalRepair.SET_ASIDE_PREFIX));
    }
}
