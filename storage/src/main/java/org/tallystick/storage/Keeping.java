package org.tallystick.storage;

import org.tallystick.ledger.log.Limits;

/**
 * When batches are written only once: their journal segments are then kept as history. That halves the disk's load, but a
 * partition is read back one batch at a time, and whatever else is in the segments stays too.
 *
 * @param batchBytes the least mean size of a block's batches
 * @param busyBatchBytes the same while the journal grows faster than {@link #BUSY_BYTES_PER_MILLI}, or faster than
 *     checkpoints can empty it
 * @param percent how much of a checkpoint's journal such blocks, all of one retention, must make up
 */
public record Keeping(int batchBytes, int busyBatchBytes, int percent) {
    public static final int BUSY_BYTES_PER_MILLI = 32 * Limits.KIB;
    public static final Keeping DEFAULT = new Keeping(64 * Limits.KIB, 3 * Limits.KIB, 80);

    /** For tests and simulations: some checkpoints keep their segments, and some do not. */
    public static final Keeping OFTEN = new Keeping(0, 0, 15);
}
