package org.tallystick.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.OverlayDisk;
import org.tallystick.storage.device.RocksStore;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;

/** What a stopped node would find in its data folder at its next start. Nothing in the folder is changed. */
public final class ReadOnlyStore implements AutoCloseable {
    private final ArrayDeque<Closeable> opened = new ArrayDeque<>();
    private final Seat seat;
    private final Store store;

    /**
     * @param scratch an empty folder, for the index and for what recovery would write
     * @param notes hears of the damage that recovery finds
     * @throws StorageException if it is not the folder of a stopped node of this exchange, or is beyond reading
     */
    public ReadOnlyStore(Path folder, Roster roster, Path scratch, Consumer<String> notes) throws IOException {
        try {
            Disk disk = OverlayDisk.open(folder, scratch);
            opened.push(disk);
            seat = seatOf(disk, roster);
            // The folder's own index is only derived, and RocksDB would write to it.
            KeyValueStore index = RocksStore.open(scratch.resolve(DataFolder.INDEX), notes);
            opened.push(index);
            store = Store.open(disk, index, seat, StoreOptions.DEFAULT, _ -> {}, new SecureRandom(), notes);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    private static Seat seatOf(Disk disk, Roster roster) throws IOException {
        if (!disk.list().contains(FolderStamp.FILE)) {
            throw new StorageException(
                    disk.describe(FolderStamp.FILE) + " is missing, so this is not a node's data folder.");
        }
        FolderStamp stamp = FolderStamp.read(disk);
        if (!stamp.exchange().equals(roster.exchange())) {
            throw new StorageException("The data folder is of the exchange with fingerprint " + stamp.exchange()
                    + ", and the roster is of " + roster.exchange() + ".");
        }
        return new Seat(roster, stamp.group(), stamp.member());
    }

    /** Its roster may lack its group, and the seat itself. */
    public Seat seat() {
        return seat;
    }

    public Store history() {
        return store;
    }

    /** Those that the journal mentions. Call it once. */
    public List<Integer> partitions() {
        return store.recovered().partitions().stream()
                .map(RecoveredPartition::partition)
                .sorted()
                .toList();
    }

    /** The store itself is dropped as in a crash, which spares it a last archive pass. */
    @Override
    public void close() throws IOException {
        while (!opened.isEmpty()) {
            opened.pop().close();
        }
    }
}
