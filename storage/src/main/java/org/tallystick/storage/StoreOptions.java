package org.tallystick.storage;

import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.Disk;

/**
 * A store's sizes. None is part of the format, so they may differ from one start to the next.
 *
 * @param blockBytes frames are padded to this: the most that the device may tear when one byte is written
 * @param segmentBytes a journal file takes no new frame once it is this long
 * @param prewriteBytes how many zeros to write ahead of small frames, so that their syncs need not grow the file
 * @param checkpointBytes how much journal is written between checkpoints; a restart replays about twice this at most
 */
public record StoreOptions(int blockBytes, int segmentBytes, int prewriteBytes, int checkpointBytes) {
    public static final StoreOptions DEFAULT =
            new StoreOptions(4 * Limits.KIB, 256 * Limits.MIB, 256 * Limits.KIB, 192 * Limits.MIB);

    /** For tests and simulations: a short run goes through many segments and checkpoints. */
    public static final StoreOptions TINY =
            new StoreOptions(Disk.SECTOR_BYTES, 64 * Limits.KIB, 8 * Limits.KIB, 48 * Limits.KIB);

    public StoreOptions {
        if (blockBytes <= 0
                || blockBytes % Disk.SECTOR_BYTES != 0
                || prewriteBytes < 0
                || prewriteBytes % blockBytes != 0) {
            throw new IllegalArgumentException("A block must be whole sectors, and a pre-write whole blocks");
        }
        if (segmentBytes <= 0 || segmentBytes > 1 << 30 || checkpointBytes <= 0) {
            throw new IllegalArgumentException("A store's sizes must be positive, and a segment at most 1 GiB");
        }
    }
}
