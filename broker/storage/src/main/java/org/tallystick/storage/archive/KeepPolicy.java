package org.tallystick.storage.archive;

import org.tallystick.ledger.log.Limits;

/**
 * When batches are written only once: their journal segments are then kept as history. That halves the disk's load, but a
 * partition is read back one batch at a time, and whatever else is in the segments stays too.
 *
 * @param batchBytes blocks whose batches are this large on average gain nothing from being sorted
 * @param diskBytesPerSecond what the disk can keep up for this node. Smaller batches are sorted only within that
 * @param percent how much of an archive pass's journal the blocks that stay, all of one retention, must make up
 * @param tightPercent the same while the disk has no time to sort
 */
public record KeepPolicy(int batchBytes, long diskBytesPerSecond, int percent, int tightPercent) {
    public static final int DEFAULT_DISK_MIB_PER_SECOND = 600;
    /** A busy disk does not sort batches with a retention up to this. Sorting speeds up reads from a cold disk, and they will be gone by then. */
    public static final int BRIEF_RETENTION_SECONDS = 300;

    public static final KeepPolicy DEFAULT = onDisk(DEFAULT_DISK_MIB_PER_SECOND);
    public static final KeepPolicy NEVER =
            new KeepPolicy(Integer.MAX_VALUE, Long.MAX_VALUE / 8, Integer.MAX_VALUE, Integer.MAX_VALUE);

    /** For tests and simulations: some archive passes keep their segments, and some of those are sorted later. */
    public static final KeepPolicy OFTEN = new KeepPolicy(2 * Limits.KIB, 8 * Limits.KIB, 15, 15);

    public static KeepPolicy onDisk(int mibPerSecond) {
        return new KeepPolicy(64 * Limits.KIB, (long) mibPerSecond * Limits.MIB, 70, 50);
    }
}
