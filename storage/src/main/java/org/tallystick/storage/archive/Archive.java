package org.tallystick.storage.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.journal.JournalRepair;

/** The history files and their index. Any thread may read; those that change it take turns. */
public final class Archive {
    private final Disk disk;
    private final KeyValueStore store;
    private final ArchiveIndex index;
    private final Reclaimer reclaimer;
    private long nextFile;

    private Archive(Disk disk, KeyValueStore store) {
        this.disk = disk;
        this.store = store;
        this.index = new ArchiveIndex(store);
        this.reclaimer = new Reclaimer(disk, index, this);
    }

    /** Indexes the files that the index does not know: the last few after a crash, or all if it was lost. */
    public static Archive open(Disk disk, KeyValueStore store, Consumer<String> notes) throws IOException {
        var archive = new Archive(disk, store);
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
                    archive.index.add(HistoryFile.read(disk, number), archive.nextFile);
                } catch (MalformedException e) {
                    archive.giveUpOn(number, e, notes);
                }
            }
        }
        return archive;
    }

    private void giveUpOn(long number, MalformedException damage, Consumer<String> notes) throws IOException {
        String file = HistoryFile.NAMES.name(number);
        disk.rename(file, JournalRepair.SET_ASIDE_PREFIX + file);
        notes.accept("""
                The directory of %s is damaged (%s), so the file was set aside, and may be deleted.
                No vote is affected. The scrub will find which batches it held, and they will be fetched from other members.\
                """.formatted(disk.describe(file), damage.getMessage()));
    }

    /** Returns once the blocks are durable and can be read. Each partition's should be in order, to lie side by side. */
    public synchronized void add(List<Arrival> arrivals) throws IOException {
        var byClass = new TreeMap<Integer, List<Arrival>>();
        arrivals.forEach(arrival -> byClass.computeIfAbsent(arrival.retentionClass(), _ -> new ArrayList<>())
                .add(arrival));
        var bytes = new ByteWriter();
        for (List<Arrival> together : byClass.values()) {
            HistoryFile.Writer file = newFile();
            var lifetime = new Lifetime(0, 0);
            for (Arrival arrival : together) {
                int batchBytes = encode(arrival, bytes.clear());
                file.add(arrival.start(), arrival.batchCount(), batchBytes, bytes);
                lifetime = lifetime.orLater(Lifetime.of(arrival.lastTimeMillis(), arrival.retention()));
            }
            adopt(file.seal(lifetime));
        }
        // Not needed for safety. It bounds the directories that a restart has to read.
        store.flush();
    }

    private static int encode(Arrival arrival, ByteWriter out) throws IOException {
        try {
            Piece piece = arrival.source().read();
            ArchivedBlock.encode(piece, out);
            return piece.batchBytes();
        } catch (MalformedException damaged) {
            // An empty block reads as damaged, so readers and the scrub report it until it is repaired.
            return 0;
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
                .<Block>map(entry -> new ArchivedBlock(disk, entry))
                .toList();
    }

    /** Frees what the trim points allow. They must be durable already. */
    public synchronized void reclaim(TrimPoints trimmed) throws IOException {
        reclaimer.run(trimmed, nextFile);
    }

    /** Checks, and if need be mends, one file's directory. Returns false once it has been round all files. */
    public synchronized boolean checkNextDirectory(Consumer<String> notes) throws IOException {
        return reclaimer.checkNextDirectory(notes);
    }

    public <T> Optional<T> scrubPosition(Function<ByteReader, T> read) throws IOException {
        return index.scrubPosition(read);
    }

    /** It may be lost, which only makes the scrub repeat itself. */
    public void saveScrubPosition(Encodable position) throws IOException {
        index.saveScrubPosition(position);
    }

    HistoryFile.Writer newFile() throws IOException {
        return new HistoryFile.Writer(disk, nextFile++);
    }

    void adopt(HistoryFile file) throws IOException {
        index.add(file, nextFile);
    }
}
