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
 * @param archivePassBytes how much journal is moved to the archive at a time
 * @param storesOnDisk how many stores draw on the same free space, all of which may need their reserves at once
 */
public record StoreOptions(
        int blockBytes,
        int segmentBytes,
        int prewriteBytes,
        int archivePassBytes,
        KeepPolicy keepPolicy,
        int storesOnDisk) {
    public static final StoreOptions DEFAULT =
            new StoreOptions(4 * Limits.KIB, 64 * Limits.MIB, 256 * Limits.KIB, 256 * Limits.MIB);

    /** For tests and simulations: a short run goes through many segments and archive passes. */
    public static final StoreOptions TINY =
            new StoreOptions(Disk.SECTOR_BYTES, 32 * Limits.KIB, 8 * Limits.KIB, 48 * Limits.KIB);

    public StoreOptions {
        if (blockBytes <= 0
                || blockBytes % Disk.SECTOR_BYTES != 0
                || prewriteBytes < 0
                || prewriteBytes % blockBytes != 0) {
            throw new IllegalArgumentException("A block must be whole sectors, and a pre-write whole blocks");
        }
        if (Math.min(segmentBytes, archivePassBytes) < Limits.KIB
                || Math.max(segmentBytes, archivePassBytes) > 1 << 29) {
            throw new IllegalArgumentException("A segment and an archive pass must each be from 1 KiB to 512 MiB");
        }
    }

    public StoreOptions(int blockBytes, int segmentBytes, int prewriteBytes, int checkpointBytes) {
        this(blockBytes, segmentBytes, prewriteBytes, checkpointBytes, KeepPolicy.DEFAULT);
    }

    public StoreOptions(
            int blockBytes, int segmentBytes, int prewriteBytes, int checkpointBytes, KeepPolicy keepPolicy) {
        this(blockBytes, segmentBytes, prewriteBytes, checkpointBytes, keepPolicy, 1);
    }

    public StoreOptions with(KeepPolicy other) {
        return new StoreOptions(blockBytes, segmentBytes, prewriteBytes, archivePassBytes, other, storesOnDisk);
    }

    public StoreOptions asOneOf(int stores) {
        return new StoreOptions(blockBytes, segmentBytes, prewriteBytes, archivePassBytes, keepPolicy, stores);
    }

    JournalWriter.Sizes journalSizes() {
        return new JournalWriter.Sizes(blockBytes, segmentBytes, prewriteBytes, usualSegments());
    }

    /** The size at which a block of history is cut. It pays for one certificate and one index entry, and is read whole. */
    int historyBlockBytes() {
        return Math.min(128 * Limits.KIB, archivePassBytes / 16);
    }

    /** An archive pass makes about four files, so that several threads can share it when one is too slow. */
    int historyFileBytes() {
        return archivePassBytes / 4;
    }

    /**
     * The most journal that may wait for an archive pass, and so that a restart replays. Archiving it may take as much room
     * again.
     */
    long maxUnsavedBytes(boolean hasRoom) {
        return (hasRoom ? 6L : 2L) * archivePassBytes;
    }

    /** What the journal needs while archive passes keep up. */
    public int usualSegments() {
        return 2 * Math.ceilDiv(archivePassBytes, segmentBytes) + 2;
    }

    /** What one archive pass can write or keep. */
    long spareBytes() {
        return 3L * archivePassBytes;
    }

    /** Enough to archive a full journal, or to move the remains of a history file, after no more batches are taken. */
    public long reserveBytes() {
        return storesOnDisk * (3L * archivePassBytes + segmentBytes);
    }
}
