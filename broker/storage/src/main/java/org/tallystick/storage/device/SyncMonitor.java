package org.tallystick.storage.device;

import java.util.concurrent.TimeUnit;

/**
 * Tells from the time that syncs take whether a disk has more to do than it can. It compares them with the disk's own best, so
 * one that is merely slow does not count, and it goes by their number, so a pause of the process does not either. Thread-safe.
 */
final class SyncMonitor {
    private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int SLOW_FACTOR = 3;

    /** Of the last 32. */
    private static final int SLOW_SYNCS = 16;

    /** A disk that has just recovered would only be pushed over again by the work that was put off. */
    static final long STRAIN_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** The best time is that of the last one or two such periods, so a disk that has changed for good is forgiven. */
    static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Without syncs, nobody is waiting. */
    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long periodStartNanos;
    private long bestNanos = Integer.MAX_VALUE;
    private long formerBestNanos = Integer.MAX_VALUE;

    /** A bit for each of the last syncs. */
    private int slowOnes;

    private volatile long slowAtNanos;

    SyncMonitor(long nowNanos) {
        periodStartNanos = nowNanos;
        slowAtNanos = nowNanos - STRAIN_NANOS;
    }

    synchronized void onSynced(long startNanos, long nowNanos) {
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            formerBestNanos = bestNanos;
            bestNanos = Integer.MAX_VALUE;
        }
        long tookNanos = nowNanos - startNanos;
        bestNanos = Math.min(bestNanos, tookNanos);
        boolean isSlow = tookNanos > SLOW_MARGIN_NANOS + SLOW_FACTOR * Math.min(bestNanos, formerBestNanos);
        slowOnes = slowOnes << 1 | (isSlow ? 1 : 0);
        if (Integer.bitCount(slowOnes) >= SLOW_SYNCS) {
            slowAtNanos = nowNanos;
        }
    }

    boolean areSyncsSlow(long nowNanos) {
        return nowNanos - slowAtNanos < SLOW_NANOS;
    }

    boolean isStrained(long nowNanos) {
        return nowNanos - slowAtNanos < STRAIN_NANOS;
    }
}
