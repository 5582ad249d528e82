package org.tallystick.storage.device;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a second node out of a folder. The operating system lets go of it when the process ends, however it ends. */
public final class FolderLock implements Closeable {
    static final String FILE = "lock";

    /** Closing any descriptor of a file drops the process's lock on it, so a second attempt must not even open it. */
    private static final Set<Path> HELD_BY_THIS_PROCESS = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final NamedChannel file;

    private FolderLock(Path folder, NamedChannel file) {
        this.folder = folder;
        this.file = file;
    }

    static FolderLock acquire(Path folder) throws IOException {
        Path real = folder.toRealPath();
        if (!HELD_BY_THIS_PROCESS.add(real)) {
            throw inUse(folder);
        }
        NamedChannel file = null;
        try {
            FileChannel.open(real.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
                    .close();
            file = NamedChannel.open(real.resolve(FILE), StandardOpenOption.WRITE);
            if (file.channel().tryLock() == null) {
                throw inUse(folder);
            }
            return new FolderLock(real, file);
        } catch (IOException | RuntimeException e) {
            if (file != null) {
                file.channel().close();
            }
            HELD_BY_THIS_PROCESS.remove(real);
            throw e;
        }
    }

    /** A copy in its place bears no lock, and would let a second node in. */
    void requireItsName() throws LostNameException {
        file.requireItsName();
    }

    /** Keeps nodes out until the channel is closed, and writes nothing. Null if no node has ever run in the folder. */
    static @Nullable FileChannel share(Path folder) throws IOException {
        if (!Files.exists(folder.resolve(FILE))) {
            return null;
        }
        if (!HELD_BY_THIS_PROCESS.contains(folder.toRealPath())) {
            var channel = FileChannel.open(folder.resolve(FILE), StandardOpenOption.READ);
            if (channel.tryLock(0, Long.MAX_VALUE, true) != null) {
                return channel;
            }
            channel.close();
        }
        throw new StorageException("The data folder " + folder + " is in use by a running node. Stop the node first.");
    }

    public static boolean isHeld(Path folder) throws IOException {
        try (FileChannel _ = share(folder)) {
            return false;
        } catch (StorageException inUse) {
            return true;
        }
    }

    private static StorageException inUse(Path folder) {
        return new StorageException("""
                The data folder %s is in use by a running node. Nothing was changed.
                Stop that node, or give this one its own folder. Do not delete the lock file: two nodes would destroy the journal.\
                """.formatted(folder));
    }

    @Override
    public void close() throws IOException {
        if (file.channel().isOpen()) {
            file.channel().close();
            HELD_BY_THIS_PROCESS.remove(folder);
        }
    }
}
