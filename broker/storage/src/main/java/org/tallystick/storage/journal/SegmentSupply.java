package org.tallystick.storage.journal;

import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tallystick.storage.device.BadSectors;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.SpareFiles;

/**
 * Names the journal's next file, so that the appending thread need not. The last file always has no frame of its own, so
 * recovery can tell when the newest data has gone missing. The writer may therefore enter a segment only once the one after
 * it has a durable name. Thread-safe.
 */
final class SegmentSupply {
    /** A segment that may be entered, and its present size. */
    record Ready(int segment, long fileBytes) {}

    private final Disk disk;
    private final SpareFiles spareFiles;
    private final long salt;
    private final int maxSegments;

    /** All but the last two, oldest first. */
    private final ArrayDeque<Integer> older;

    private volatile Ready ready;

    /** @param maxSegments how many files are worth keeping for reuse, those in use included */
    SegmentSupply(Disk disk, SpareFiles spareFiles, long salt, int inUse, int maxSegments) throws IOException {
        this.disk = disk;
        this.spareFiles = spareFiles;
        this.salt = salt;
        this.maxSegments = maxSegments;
        older = new ArrayDeque<>(Segments.sizes(disk).headMap(inUse).keySet());
        ready = new Ready(inUse, disk.size(Segments.name(inUse)));
    }

    Ready ready() {
        return ready;
    }

    /**
     * Makes the segment after {@code inUse} ready, unless it is. The new last file is an old segment if one is free: writing
     * over blocks that exist is quicker to sync, and old frames name old positions.
     *
     * @param firstNeeded segments before this one are free
     */
    synchronized void prepareAfter(int inUse, int firstNeeded) throws IOException {
        if (ready.segment > inUse) {
            return;
        }
        String free = takeFree(firstNeeded);
        free = free != null ? free : expiredSegment(inUse);
        if (free != null) {
            disk.rename(free, Segments.name(inUse + 2));
        } else {
            disk.create(Segments.name(inUse + 2));
        }
        disk.syncFolder();
        older.add(inUse);
        ready = new Ready(inUse + 1, disk.size(Segments.name(inUse + 1)));
        // A journal that grew while archive passes were late shrinks again, a file at a time.
        String surplus = older.size() + 2 > maxSegments ? takeFree(firstNeeded) : null;
        if (surplus != null) {
            spareFiles.retire(surplus, SpareFiles.Kind.SEGMENT);
        }
    }

    private @Nullable String takeFree(int firstNeeded) throws IOException {
        while (!older.isEmpty() && older.getFirst() < firstNeeded) {
            String free = Segments.name(older.removeFirst());
            if (!disk.hasOtherName(free)) {
                return free;
            }
            // It lives on as history.
            disk.delete(free);
        }
        return null;
    }

    /** A loss can make the numbers go back, so it must show that its frames name positions that have been passed. */
    private @Nullable String expiredSegment(int inUse) throws IOException {
        String spare = spareFiles.take(SpareFiles.Kind.SEGMENT);
        if (spare == null) {
            return null;
        }
        byte[] first = BadSectors.readAround(disk, spare, 0, FrameHeader.BYTES);
        FrameHeader header = FrameHeader.decodeSalted(first, 0, salt);
        if (header != null && Segments.segmentOf(header.position()) < inUse) {
            return spare;
        }
        disk.delete(spare);
        return null;
    }
}
