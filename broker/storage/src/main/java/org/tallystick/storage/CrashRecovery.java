package org.tallystick.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.archive.Archive;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;
import org.tallystick.storage.journal.FrameHeader;
import org.tallystick.storage.journal.JournalRepair;
import org.tallystick.storage.journal.JournalReplay;
import org.tallystick.storage.journal.JournalScanner;
import org.tallystick.storage.journal.JournalWriter;
import org.tallystick.storage.state.StateFiles;
import org.tallystick.storage.state.StateImage;
import org.tallystick.storage.state.StoreState;

/** Brings a data folder, as any crash or damage left it, to the state after some whole append. */
final class CrashRecovery {
    private final Disk disk;
    private final FolderStamp stamp;
    private final StoreOptions options;
    private final Consumer<String> notes;
    private final JournalRepair repair;

    /** @param unsavedBytes how much journal there is since the last state file */
    record Outcome(
            FolderStamp stamp,
            JournalWriter writer,
            StoreState memory,
            Archive archive,
            StateFiles stateFiles,
            SpareFiles spares,
            long unsavedBytes) {}

    CrashRecovery(Disk disk, FolderStamp stamp, StoreOptions options, Consumer<String> notes) {
        this.disk = disk;
        this.stamp = stamp;
        this.options = options;
        this.notes = notes;
        this.repair = new JournalRepair(disk);
    }

    Outcome run(Roster roster, KeyValueStore index, Executor helpers) throws IOException {
        ImmutableFile.deleteDrafts(disk);
        repair.syncWhatIsThere();
        var spareFiles = new SpareFiles(disk, options.spareBytes());
        var stateFiles = new StateFiles(disk, spareFiles);
        StateImage saved = stateFiles.loadNewest(notes);
        var storeState = new StoreState(disk, roster, options.historyBlockBytes(), saved);
        var journal = new JournalScanner(disk, stamp);
        long unsavedBytes = storeState.replay(
                new JournalReplay(disk, journal, storeState.appNumbers(), saved.lastFrame(), helpers));
        FrameHeader last = storeState.lastFrame();
        Optional<String> loss = lossAfter(last, journal, stateFiles);
        boolean wasLossMarked = repair.isLossMarked();
        if (loss.isPresent()) {
            repair.markLoss();
        }
        // A device that fails every read for a moment has lost nothing, and the steps below would destroy what it has.
        // So damage counts only if it is still there once the marker has been written.
        var again = new JournalScanner(disk, stamp);
        if (stateFiles.isAnyDamageGone()
                || (loss.isPresent()
                        && (again.goesOnAfter(last)
                                || lossAfter(last, again, stateFiles).isEmpty()))) {
            if (loss.isPresent() && !wasLossMarked) {
                repair.unmarkLoss();
            }
            throw new StorageException("""
                    The disk failed to read a part of %s, and read it a moment later. Nothing is lost.
                    Check the disk and its connection, and start the node again.\
                    """.formatted(disk.describe("")));
        }
        if (loss.isPresent()) {
            reportLoss(loss.get());
            repair.copyDamagedSegment(last);
            stateFiles.setDamagedAside(JournalRepair.prefixAfter(last));
        }
        stateFiles.deleteDamaged();
        repair.cutAfter(last);
        var writer = new JournalWriter(disk, spareFiles, stamp, options.journalSizes(), storeState.appNumbers(), last);
        storeState.goOnWith(writer);
        Archive archive = Archive.open(
                disk,
                storeState.appNumbers(),
                spareFiles,
                index,
                options.historyFileBytes(),
                options.keepPolicy(),
                notes);
        if (repair.isLossMarked()) {
            archive.setAsideBeyond(
                    partition -> storeState.bounds(partition).head().height());
            // P7: a node that may have lost votes starts with amnesia, and casts none until the others let it rejoin.
            var _ = storeState.append(List.of(new JournalRecord.Amnesia(true)));
            // So that no later start has to cross the damage. A crash before the marker is gone only repeats all this.
            storeState.archivePass(archive, stateFiles);
            repair.unmarkLoss();
            unsavedBytes = 0;
        }
        return new Outcome(stamp, writer, storeState, archive, stateFiles, spareFiles, unsavedBytes);
    }

    private static Optional<String> lossAfter(FrameHeader last, JournalScanner journal, StateFiles stateFiles)
            throws IOException {
        return stateFiles.knowOfFramesAfter(last)
                ? Optional.of("a state file is damaged, and the journal no longer has all that it covered")
                : journal.lossAfter(last);
    }

    private void reportLoss(String evidence) {
        notes.accept("""
                This node's journal has lost data that was on the disk: %s.
                The node keeps what came before the damage, and sets the rest aside. It may have forgotten votes, so it casts none until the other
                members have let it rejoin. Check the disk. A recovery reads the files named %s*, so delete them only once it votes again.\
                """.formatted(evidence, JournalRepair.SET_ASIDE_PREFIX));
    }
}
