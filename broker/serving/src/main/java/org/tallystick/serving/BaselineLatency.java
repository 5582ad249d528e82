package org.tallystick.serving;

import org.jspecify.annotations.Nullable;

/**
 * How long a slice takes from its admission to its certificate when nothing queues: the lowest mean of any short
 * interval in the last minute or two. It is a few milliseconds in one building and over a hundred across a continent.
 */
final class BaselineLatency {
    private static final long INTERVAL_MICROS = 250_000;
    private static final long MEMORY_MICROS = 60_000_000;
    /**
     * While slices wait for admission, the baseline rises to at most this fraction of the delay seen. The windows keep
     * their own queue well below that multiple, so only a delay with another cause can raise it.
     */
    private static final int BEYOND_DOUBT = 4;

    private final @Nullable BaselineLatency ceiling;
    private final ServingCounters servingCounters;
    private long intervalStartMicros;
    private long totalMicros;
    private int samples;
    private boolean wasCrowded;
    private long endedAtMicros;
    private long latestMicros;
    private long periodStartMicros;
    private long lowestMicros = Long.MAX_VALUE;
    private long lowestBeforeMicros = Long.MAX_VALUE;

    /** @param ceiling an estimate that this one may fall below but not exceed, because it rests on more */
    BaselineLatency(@Nullable BaselineLatency ceiling, ServingCounters servingCounters) {
        this.ceiling = ceiling;
        this.servingCounters = servingCounters;
    }

    /** 0 until it is known. */
    long micros() {
        long lowest = ceiling == null ? lowest() : Math.min(lowest(), ceiling.lowest());
        return lowest == Long.MAX_VALUE ? 0 : lowest;
    }

    /** How much longer than usual slices have just taken. 0 if there were none. */
    long excessMicros(long nowMicros) {
        return nowMicros - endedAtMicros > 4 * INTERVAL_MICROS ? 0 : Math.max(0, latestMicros - micros());
    }

    private long lowest() {
        return Math.min(lowestMicros, lowestBeforeMicros);
    }

    /** @param isCrowded whether slices wait for admission */
    void add(long tookMicros, boolean isCrowded, long nowMicros) {
        if (samples == 0) {
            intervalStartMicros = nowMicros;
        }
        samples++;
        totalMicros += tookMicros;
        wasCrowded |= isCrowded;
        if (nowMicros - intervalStartMicros >= INTERVAL_MICROS) {
            endInterval(nowMicros);
        }
    }

    private void endInterval(long nowMicros) {
        servingCounters.slicesTimed.add(samples);
        servingCounters.waitMicros.add(totalMicros);
        long meanMicros = totalMicros / samples;
        endedAtMicros = nowMicros;
        latestMicros = meanMicros;
        if (wasCrowded && micros() > 0) {
            // Otherwise a long flood's queue would become the usual delay, and be allowed a further queue on top.
            meanMicros = Math.min(meanMicros, Math.max(micros(), meanMicros / BEYOND_DOUBT));
        }
        if (nowMicros - periodStartMicros >= MEMORY_MICROS) {
            periodStartMicros = nowMicros;
            lowestBeforeMicros = lowestMicros;
            lowestMicros = Long.MAX_VALUE;
        }
        lowestMicros = Math.min(lowestMicros, meanMicros);
        samples = 0;
        totalMicros = 0;
        wasCrowded = false;
    }
}
