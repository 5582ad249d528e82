package org.tallystick.ledger.rate;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * A token bucket, which bounds how often something costly is done. A short burst goes at once, so a lone message never
 * waits. Times are in microseconds.
 */
public final class TokenBucket {
    private final LongSupplier intervalMicros;
    private final int burst;
    private long paidUntil = Long.MIN_VALUE / 4;

    public TokenBucket(LongSupplier intervalMicros, int burst) {
        this.intervalMicros = intervalMicros;
        this.burst = burst;
    }

    public static TokenBucket[] several(int count, long intervalMicros, int burst) {
        var pacers = new TokenBucket[count];
        Arrays.setAll(pacers, index -> new TokenBucket(() -> intervalMicros, burst));
        return pacers;
    }

    /** The earliest time for the next. */
    public long nextAt() {
        return paidUntil - (burst - 1) * intervalMicros.getAsLong();
    }

    /** Spends one, if one is due. */
    public boolean trySpend(long now) {
        boolean isDue = now >= nextAt();
        if (isDue) {
            spend(now);
        }
        return isDue;
    }

    public void spend(long now) {
        spend(now, 1);
    }

    /** It may run into debt. */
    public void spend(long now, long count) {
        long interval = intervalMicros.getAsLong();
        // Pacers of one interval keep one beat. So a proposal and a relay leave together, and wake each peer only once.
        long next = Math.max(paidUntil, now) + count * interval;
        paidUntil = next - Math.floorMod(next, interval);
    }
}
