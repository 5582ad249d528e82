package org.tallystick.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.device.OverlayDisk;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.FolderStamp;

/** A data folder that can be opened and changed, again and again, while the folder itself stays as it is. Only what changes takes room. */
public final class FolderCopy implements Closeable {
    private final Path scratch;
    private final OverlayDisk disk;

    /**
     * @param scratch an empty folder
     * @param keepsTheIndex otherwise it is rebuilt. That mends an index, but loses the blocks of a history file whose directory is damaged
     * @throws StorageException if it is not the data folder of a stopped node
     */
    public FolderCopy(Path folder, Path scratch, boolean keepsTheIndex) throws IOException {
        if (!Files.isRegularFile(folder.resolve(FolderStamp.FILE))) {
            throw new StorageException(
                    folder.resolve(FolderStamp.FILE) + " is missing, so this is not a node's data folder.");
        }
        this.scratch = scratch;
        Path index = folder.resolve(DataFolder.INDEX);
        if (keepsTheIndex && Files.isDirectory(index)) {
            try (Stream<Path> files = Files.walk(index)) {
                for (Path file : files.toList()) {
                    Files.copy(file, scratch.resolve(folder.relativize(file)));
                }
            }
        }
        disk = OverlayDisk.open(folder, scratch);
    }

    /** The group whose node wrote it. */
    public int group() throws IOException {
        return FolderStamp.read(disk).group();
    }

    /** Close the store before the next is opened. */
    public Store open(Seat seat, Consumer<String> notes) {
        return DataFolder.openOn(disk, scratch, seat, StoreOptions.DEFAULT, () -> {}, notes);
    }

    @Override
    public void close() throws IOException {
        disk.close();
    }
}
