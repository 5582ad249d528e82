package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.ImmutableFile;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.SpareFiles;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.JournalRepair;

/** The history files and their index. Any thread may read; those that change it take turns. */
public final class Archive {
    private final Disk disk;
    private final AppNumbers apps;
    private final SpareFiles spareFiles;
    private final KeyValueStore store;
    private final ArchiveIndex index;
    private final SpaceReclaimer spaceReclaimer;
    private final int fileBytes;
    private final KeepPolicy keepPolicy;
    private final DiskBudget budget;
    private volatile @Nullable ArchiveWrite archiveWrite;

    /** Held to change the archive. It is fair, so that whoever waits comes in when the freeing of space gives way. */
    private final ReentrantLock turn = new ReentrantLock(true);

    private volatile boolean hasRoom = true;

    private long nextFile;

    private Archive(
            Disk disk,
            AppNumbers apps,
            SpareFiles spareFiles,
            KeyValueStore store,
            int fileBytes,
            KeepPolicy keepPolicy) {
        this.keepPolicy = keepPolicy;
        this.budget = new DiskBudget(keepPolicy.diskBytesPerSecond(), 16L * fileBytes);
        this.fileBytes = fileBytes;
        this.disk = disk;
        this.apps = apps;
        this.spareFiles = spareFiles;
        this.store = store;
        this.index = new ArchiveIndex(store);
        this.spaceReclaimer = new SpaceReclaimer(disk, index, this, fileBytes);
    }

    /** Indexes the files that the index does not know: the last few after a crash, or all if it was lost. */
    public static Archive open(
            Disk disk,
            AppNumbers apps,
            SpareFiles spareFiles,
            KeyValueStore store,
            int fileBytes,
            KeepPolicy keepPolicy,
            Consumer<String> notes)
            throws IOException {
        var archive = new Archive(disk, apps, spareFiles, store, fileBytes, keepPolicy);
        try {
            archive.nextFile = archive.index.nextFile();
        } catch (IOException e) {
            notes.accept("The index is damaged (" + e.getMessage() + "). It is being rebuilt, which loses nothing.");
            store.clear();
        }
        long indexedUpTo = archive.nextFile;
        for (long number : HistoryFile.NAMES.list(disk)) {
            if (number >= indexedUpTo) {
                archive.nextFile = number + 1;
                try {
                    archive.adopt(directoryOf(disk, number));
                } catch (MalformedException e) {
                    archive.giveUpOn(number, e, notes);
                }
            }
        }
        KeptSegments.deleteOrphans(disk);
        return archive;
    }

    /** A device that fails every read for a moment has lost nothing, so damage counts only once it has taken a write. */
    private static HistoryFile directoryOf(Disk disk, long number) throws IOException {
        try {
            return HistoryFile.read(disk, number);
        } catch (MalformedException perhapsPassing) {
            ImmutableFile.tryAWrite(disk);
            return HistoryFile.read(disk, number);
        }
    }

    private void giveUpOn(long number, MalformedException damage, Consumer<String> notes) throws IOException {
        String file = HistoryFile.NAMES.name(number);
        setAside(number);
        notes.accept("""
                The directory of %s is damaged (%s), so the file was set aside, and may be deleted.
                No vote is affected. The scrub will find which batches it held, and they will be fetched from other members.\
                """.formatted(disk.describe(file), damage.getMessage()));
    }

    /**
     * For a start that has lost part of the journal. A recovery may give up the batches that the node has forgotten, and their
     * blocks must not be served once the log has grown to their heights again. It is durable after the next {@link #add}.
     */
    public void setAsideBeyond(IntToLongFunction headHeights) throws IOException {
        turn.lock();
        try {
            spaceReclaimer.setAsideBeyond(headHeights);
        } finally {
            turn.unlock();
        }
    }

    /** Takes a file, which may be gone already, and its kept segments out of use. Nothing is deleted, as it may be the last copy. */
    void setAside(long number) throws IOException {
        var files = new ArrayList<>(List.of(HistoryFile.NAMES.name(number)));
        files.addAll(KeptSegments.allOf(disk, number));
        // The file goes last, since a start after a power cut would delete the segments that it had left behind.
        for (String file : files.reversed()) {
            if (disk.exists(file)) {
                disk.rename(file, JournalRepair.SET_ASIDE_PREFIX + file);
                disk.syncFolder();
            }
        }
    }

    /** Returns once the blocks are durable and can be read. Each partition's should be in order, to lie side by side. */
    public void add(List<IncomingBlock> incoming, JournalSpan span) throws IOException {
        turn.lock();
        try {
            write(incoming, span);
        } finally {
            turn.unlock();
        }
    }

    private void write(List<IncomingBlock> incoming, JournalSpan span) throws IOException {
        // A span of six files or more counts as a tight disk: four are usual, so archive passes are not keeping up.
        boolean isTight = budget.isTight() || span.bytes() >= 6L * fileBytes;
        // A span of under two files is always copied, because keeping it would pin whole segments for little data.
        List<IncomingBlock> staying = span.bytes() < 2L * fileBytes
                ? List.of()
                : KeptSegments.choose(incoming, span, keepPolicy, isTight, budget.isBusy());
        var toCopy = new ArrayList<>(incoming);
        if (!staying.isEmpty() && KeptSegments.keep(disk, spareFiles, nextFile, span)) {
            adopt(ArchiveWrite.writePlaces(newFile(), staying, span, KeptSegments.bytesIn(disk, span)));
            Set<IncomingBlock> done = Collections.newSetFromMap(new IdentityHashMap<>());
            done.addAll(staying);
            toCopy.removeIf(done::contains);
        }
        // The journal goes after this, so what the device failed to read only for a moment is copied again.
        List<IncomingBlock> again = copy(toCopy);
        if (!again.isEmpty() && !copy(again).isEmpty()) {
            throw new IOException("reads of the journal fail and succeed by turns");
        }
        // Not needed for safety. It bounds the directories that a restart has to read.
        store.flush();
    }

    /** Returns those that it could not read, and now can. */
    private List<IncomingBlock> copy(List<IncomingBlock> blocks) throws IOException {
        try (Disk.Reader journal = disk.openBulkReader()) {
            var files = new ArchiveWrite(disk, spareFiles, journal, apps, nextFile, blocks, fileBytes);
            nextFile += files.fileCount();
            archiveWrite = files;
            for (HistoryFile file : files.finish()) {
                adopt(file);
            }
            return files.readableAfterAll(new JournalCopier(journal, apps));
        } finally {
            archiveWrite = null;
        }
    }

    /** Takes a share of the {@link #add} that is under way, if any. */
    public void help() throws IOException {
        ArchiveWrite files = archiveWrite;
        if (files != null) {
            files.work();
        }
    }

    /** Up to {@code limit} blocks that hold a height, belong to the log as it stands, and end no later than its head. */
    public List<Block> holding(int partition, long height, long skippedTo, long head, int limit) throws IOException {
        return index
                .holding(
                        partition,
                        height,
                        entry -> entry.start().skippedTo() == skippedTo && entry.lastHeight() <= head,
                        limit)
                .stream()
                .<Block>map(entry -> blockAt(entry))
                .toList();
    }

    /** The lowest height from this one on that some block of the log as it stands holds, or {@link Long#MAX_VALUE}. */
    public long firstHeightFrom(int partition, long height, long skippedTo) throws IOException {
        return index.firstHeightFrom(partition, height, entry -> entry.start().skippedTo() == skippedTo);
    }

    /** The greatest height between these two at which a block ends, or else {@code above}. */
    public long lastEndBetween(int partition, long above, long below) throws IOException {
        return index.lastEndBetween(partition, above, below);
    }

    /**
     * The blocks that a reader is about to want, as far as the index has them without a gap, from one look at it. Each lies
     * in another file, so the disk is asked for them all at once.
     */
    public List<Block> fetch(int partition, long fromHeight, long toHeight, long bytes, long skippedTo, long head)
            throws IOException {
        var blocks = new ArrayList<Block>();
        var parts = new ArrayList<Disk.Part>();
        for (BlockEntry entry : index.run(
                partition,
                fromHeight,
                toHeight,
                bytes,
                found -> found.start().skippedTo() == skippedTo && found.lastHeight() <= head)) {
            blocks.add(blockAt(entry));
            parts.add(new Disk.Part(HistoryFile.NAMES.name(entry.file()), entry.position(), entry.length()));
        }
        if (parts.size() > 1) {
            disk.willRead(parts);
        }
        return blocks;
    }

    /** Frees what the trim points allow. They must be durable already. It also sorts a file, if one waits and there is time. */
    public void reclaim(TrimState trimmed) throws IOException {
        turn.lock();
        try {
            spareFiles.deleteUnwanted();
            spaceReclaimer.run(trimmed, nextFile);
            spaceReclaimer.sortNext(trimmed, budget);
        } finally {
            turn.unlock();
        }
    }

    /** Once this returns, {@link #reclaim} frees and moves no more files. What is left waits for the next start. */
    public void stopReclaiming() {
        turn.lock();
        try {
            spaceReclaimer.stop();
        } finally {
            turn.unlock();
        }
    }

    /** Lets in all who wait to change the archive. The caller must have no file half written. */
    void giveWay() {
        turn.unlock();
        turn.lock();
    }

    /** It rises quickly and falls slowly. */
    public long journalBytesPerSecond() {
        return budget.journalBytesPerSecond();
    }

    public boolean isDiskBusy() {
        return budget.isBusy();
    }

    public boolean isDiskTight() {
        return budget.isTight();
    }

    /** Tells it how fast the journal has grown for a while, and whether there is room for a sorted copy. */
    public void onTime(long millis, long journalBytesPerSecond, boolean hasRoom) {
        this.hasRoom = hasRoom;
        budget.onTime(millis, journalBytesPerSecond, hasRoom, disk.isStrained());
    }

    /** Checks, and if need be mends, one file's directory. Returns false once it has been round all files. */
    public boolean checkNextDirectory(Consumer<String> notes) throws IOException {
        turn.lock();
        try {
            return spaceReclaimer.checkNextDirectory(notes);
        } finally {
            turn.unlock();
        }
    }

    public <T> Optional<T> scrubPosition(Function<ByteReader, T> read) throws IOException {
        return index.scrubPosition(read);
    }

    /** It may be lost, which only makes the scrub repeat itself. */
    public void saveScrubPosition(Encodable position) throws IOException {
        index.saveScrubPosition(position);
    }

    boolean hasRoom() {
        return hasRoom;
    }

    ArchivedBlock blockAt(BlockEntry entry) {
        return new ArchivedBlock(disk, apps, entry);
    }

    HistoryFile.Writer newFile() throws IOException {
        return new HistoryFile.Writer(disk, null, nextFile++);
    }

    /** Removes a file, which may be gone already, and the segments that were kept for it. */
    void retire(long number) throws IOException {
        String file = HistoryFile.NAMES.name(number);
        if (disk.exists(file) && disk.size(file) >= fileBytes / 2) {
            spareFiles.retire(file, SpareFiles.Kind.HISTORY);
        } else if (disk.exists(file)) {
            disk.delete(file);
            disk.syncFolder();
        }
        KeptSegments.retire(disk, spareFiles, number);
    }

    void adopt(HistoryFile file) throws IOException {
        long bytes = file.blocks().stream().mapToLong(BlockEntry::batchBytes).sum();
        long batches = file.blocks().stream().mapToLong(BlockEntry::batchCount).sum();
        index.add(file, file.keptBytes() > 0 && bytes < batches * keepPolicy.batchBytes());
    }
}
