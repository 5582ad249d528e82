package org.tallystick.storage;

import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.KeepPolicy;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.journal.JournalWriter;

/**
 * A store's sizes. None is part of the format, so they may differ from one start to the next.
 *
 * @param blockBytes frames are padded to this: the most that the device may tear when one byte is written
 * @param segmentBytes a journal file is left, as soon as the next is ready, once it is this long
 * @param prewriteBytes how many zeros to write ahead of small frames, until there are old journal files to reuse
 * @param flushBytes how much journal is moved to the archive at a time
 */
public record StoreOptions(int blockBytes, int segmentBytes, int prewriteBytes, int flushBytes, KeepPolicy keepPolicy) {
    public static final StoreOptions DEFAULT =
            new StoreOptions(4 * Limits.KIB, 64 * Limits.MIB, 256 * Limits.KIB, 256 * Limits.MIB);

    /** For tests and simulations: a short run goes through many segments and flushes. */
    public static final StoreOptions TINY =
            new StoreOptions(Disk.SECTOR_BYTES, 32 * Limits.KIB, 8 * Limits.KIB, 48 * Limits.KIB);

    public StoreOptions {
        if (blockBytes <= 0
                || blockBytes % Disk.SECTOR_BYTES != 0
                || prewriteBytes < 0
                || prewriteBytes % blockBytes != 0) {
            throw new IllegalArgumentException("A block must be whole sectors, and a pre-write whole blocks");
        }
        if (Math.min(segmentBytes, flushBytes) < Limits.KIB || Math.max(segmentBytes, flushBytes) > 1 << 29) {
            throw new IllegalArgumentException("A segment and a flush must each be from 1 KiB to 512 MiB");
        }
    }

    public StoreOptions(int blockBytes, int segmentBytes, int prewriteBytes, int checkpointBytes) {
        this(blockBytes, segmentBytes, prewriteBytes, checkpointBytes, KeepPolicy.DEFAULT);
    }

    public StoreOptions with(KeepPolicy other) {
        return new StoreOptions(blockBytes, segmentBytes, prewriteBytes, flushBytes, other);
    }

    JournalWriter.Sizes journalSizes() {
        return new JournalWriter.Sizes(blockBytes, segmentBytes, prewriteBytes, usualSegments());
    }

    /** The size at which a block of history is cut. It pays for one certificate and one index entry, and is read whole. */
    int historyBlockBytes() {
        return Math.min(128 * Limits.KIB, flushBytes / 16);
    }

    /** A flush makes about four files, so that several threads can share it when one is too slow. */
    int historyFileBytes() {
        return flushBytes / 4;
    }

    /**
     * The most journal that may wait for a flush, and so that a restart replays. Archiving it may take as much room
     * again.
     */
    long maxUnsavedBytes(boolean hasRoom) {
        return (hasRoom ? 6L : 2L) * flushBytes;
    }

    /** What the journal needs while flushes keep up. */
    public int usualSegments() {
        return 2 * Math.ceilDiv(flushBytes, segmentBytes) + 2;
    }

    /** What one flush can write or keep. */
    long spareBytes() {
        return 3L * flushBytes;
    }

    /** Enough to archive a full journal, or to move the remains of a history file, after no more batches are taken. */
    public long reserveBytes() {
        return 3L * flushBytes + segmentBytes;
    }
}
