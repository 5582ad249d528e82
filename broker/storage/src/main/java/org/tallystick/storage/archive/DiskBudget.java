package org.tallystick.storage.archive;

import org.tallystick.ledger.rate.TokenBucket;

/** How much of the disk's time is left for sorting. The journal comes first, because votes wait for it. Thread-safe. */
final class DiskBudget {
    private final long bytesPerSecond;
    private final long maxSavedBytes;
    private volatile long journalBytesPerSecond;
    /** Its clock is {@link #spareBytes}, because how much a second brings depends on the journal. */
    private final TokenBucket saved;

    /** What the disk could have written besides the journal and its sorted copy, since the start. */
    private long spareBytes;

    private volatile boolean isTight;

    /** It plans with four fifths of the disk's speed, because on a saturated disk the journal's syncs would queue. */
    DiskBudget(long diskBytesPerSecond, long maxSavedBytes) {
        this.bytesPerSecond = diskBytesPerSecond * 4 / 5;
        this.maxSavedBytes = maxSavedBytes;
        saved = TokenBucket.ofTime(maxSavedBytes);
        saved.empty(spareBytes);
    }

    /** @param isStrained the disk has shown that it cannot keep up, whatever it was said to take */
    synchronized void onTime(long millis, long latestBytesPerSecond, boolean hasRoom, boolean isStrained) {
        // The estimate rises quickly and falls slowly, so that a stall of the disk is not taken for a drop in load.
        journalBytesPerSecond += (latestBytesPerSecond - journalBytesPerSecond)
                / (latestBytesPerSecond > journalBytesPerSecond ? 2 : 32);
        isTight = isStrained || 2 * journalBytesPerSecond > bytesPerSecond;
        if (isTight || !hasRoom) {
            saved.empty(spareBytes);
        } else {
            spareBytes += Math.min(maxSavedBytes, bytesPerSecond - 2 * journalBytesPerSecond) * millis / 1000;
        }
    }

    long journalBytesPerSecond() {
        return journalBytesPerSecond;
    }

    /** True if what comes in cannot be written twice. */
    boolean isTight() {
        return isTight;
    }

    /** True if writing twice would take over a quarter of the disk's time, so that syncs would often wait behind it. */
    boolean isBusy() {
        return 2 * journalBytesPerSecond > bytesPerSecond / 4;
    }

    /** Whether there is time for this much extra work. If so, it is counted. */
    synchronized boolean spend(long bytes) {
        boolean isEnough = saved.tokens(spareBytes) >= Math.min(bytes, maxSavedBytes);
        saved.spend(spareBytes, isEnough ? bytes : 0);
        return isEnough;
    }
}
