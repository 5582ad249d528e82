package org.tallystick.storage.device;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Files that are no longer needed, kept for a moment to be written over. A disk that discards freed blocks serves nobody
 * else meanwhile, and takes twice as long to fill fresh ones. Spares are named as drafts, so a start deletes them. Thread-safe.
 */
public final class SpareFiles {
    /** Files of one kind are of about one size. */
    public enum Kind {
        SEGMENT,
        HISTORY,
        STATE
    }

    private record Spare(Kind kind, String name, long bytes) {}

    private final Disk disk;
    private final long maxBytes;
    private final List<Spare> spares = new ArrayList<>();
    private final AtomicLong nextNumber = new AtomicLong();
    private volatile boolean areWanted;

    public SpareFiles(Disk disk, long maxBytes) {
        this.disk = disk;
        this.maxBytes = maxBytes;
    }

    /** Whether files will be written soon enough to keep any. At first they will not. */
    public void want(boolean wanted) {
        areWanted = wanted;
    }

    /** Takes a file's name away for good. */
    public void retire(String file, Kind kind) throws IOException {
        long bytes = disk.size(file);
        if (!areWanted || !hasRoomFor(bytes) || disk.hasOtherName(file)) {
            disk.delete(file);
            disk.syncFolder();
            return;
        }
        var spare = new Spare(kind, ImmutableFile.DRAFT_PREFIX + "spare-" + nextNumber.getAndIncrement(), bytes);
        disk.rename(file, spare.name);
        // Or a crash could leave new contents under the old name.
        disk.syncFolder();
        synchronized (spares) {
            spares.add(spare);
        }
    }

    /** The name of a file that is now the caller's, if there is one. */
    public @Nullable String take(Kind kind) {
        synchronized (spares) {
            for (int i = 0; i < spares.size(); i++) {
                if (spares.get(i).kind == kind) {
                    return spares.remove(i).name;
                }
            }
            return null;
        }
    }

    public void deleteUnwanted() throws IOException {
        for (Kind kind : Kind.values()) {
            for (String spare; !areWanted && (spare = take(kind)) != null; ) {
                disk.delete(spare);
            }
        }
    }

    private boolean hasRoomFor(long bytes) {
        synchronized (spares) {
            return spares.stream().mapToLong(Spare::bytes).sum() + bytes <= maxBytes;
        }
    }
}
