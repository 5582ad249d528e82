package org.tallystick.storage;

import org.tallystick.ledger.log.Limits;

/**
 * A store's sizes. None is part of the format, so they may differ from one start to the next.
 *
 * @param segmentBytes a journal file takes no new frame once it is this long
 * @param prewriteBytes how many zeros to write ahead of small frames, so that their syncs need not grow the file
 * @param checkpointBytes how much journal is written between checkpoints; a restart replays about twice this at most
 */
public record StoreOptions(int segmentBytes, int prewriteBytes, int checkpointBytes) {
    public static final StoreOptions DEFAULT = new StoreOptions(256 * Limits.MIB, Limits.MIB, 192 * Limits.MIB);

    /** For tests and simulations: a short run goes through many segments and checkpoints. */
    public static final StoreOptions TINY = new StoreOptions(64 * Limits.KIB, 4 * Limits.KIB, 48 * Limits.KIB);

    public StoreOptions {
        if (segmentBytes <= 0 || segmentBytes > 1 << 30 || prewriteBytes < 0 || checkpointBytes <= 0) {
            throw new IllegalArgumentException("A store's sizes must be positive, and a segment at most 1 GiB");
        }
    }
}
