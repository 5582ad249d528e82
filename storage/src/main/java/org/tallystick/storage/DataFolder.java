package org.tallystick.storage;

import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.tallystick.consensus.Seat;
import org.tallystick.storage.device.Disk;

/** Opens a {@link Store} on real files. */
public final class DataFolder {
    private DataFolder() {}

    /** Creates the folder if need be, and locks it until the store is closed. */
    public static Store open(Path folder, Seat seat, Consumer<String> notes) {
        return open(folder, seat, StoreOptions.DEFAULT, UnaryOperator.identity(), notes);
    }

    /** @param wrapDisk lets a test come between the store and its journal files */
    public static Store open(Path folder, Seat seat, StoreOptions options, UnaryOperator<Disk> wrapDisk, Consumer<String> notes) {
        throw new UnsupportedOperationException();
    }
}
