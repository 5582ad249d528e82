package org.tallystick.ledger.rate;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The one rate limiter. It holds up to {@code burst} tokens and gains one in each interval, so a short burst goes at
 * once and a lasting flow is held to the rate. Spending never fails: the bucket runs into debt, and the caller decides
 * how much debt to allow.
 *
 * <p>It has no clock, so the simulator can replay it. Each call takes the time, in the same unit as the interval. Not
 * thread-safe.
 */
public final class TokenBucket {
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final LongSupplier interval;
    private final long burst;

    /**
     * When it will be full again. It has a fraction, because a few bytes at a high rate cost less than one tick of the
     * clock.
     */
    private double fullAt = LONG_AGO;

    /** @param interval asked at every call, so that it can follow the load */
    public TokenBucket(LongSupplier interval, long burst) {
        this.interval = interval;
        this.burst = burst;
    }

    /** A bucket whose tokens are ticks of its clock. To limit bytes, spend the time that they take at the allowed rate. */
    public static TokenBucket ofTime(long burst) {
        return new TokenBucket(() -> 1, burst);
    }

    public static TokenBucket[] several(int count, long interval, long burst) {
        var buckets = new TokenBucket[count];
        Arrays.setAll(buckets, index -> new TokenBucket(() -> interval, burst));
        return buckets;
    }

    /** The earliest time at which it has a whole token. */
    public long nextAt() {
        return (long) Math.ceil(fullAt) - (burst - 1) * interval.getAsLong();
    }

    /** How many tokens it has, which is negative while it is in debt. */
    public double tokens(long now) {
        return burst - Math.max(0, fullAt - now) / interval.getAsLong();
    }

    /** How long it will take to be full again. */
    public long timeToFill(long now) {
        return (long) Math.max(0, fullAt - now);
    }

    /** Spends one token if it has one. */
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

    /**
     * Spends whole tokens, which come back at multiples of the interval. So buckets of one interval keep one beat: a
     * proposal and a relay leave together, and wake each peer only once.
     */
    public void spend(long now, long tokens) {
        long step = interval.getAsLong();
        long next = Math.max((long) fullAt, now) + tokens * step;
        fullAt = (double) (next - Math.floorMod(next, step));
    }

    /** Spends any amount, and keeps no beat. */
    public void spendExactly(long now, double tokens) {
        fullAt = Math.max(fullAt, (double) now) + tokens * interval.getAsLong();
    }

    /** Adds tokens besides those that time brings. What does not fit is lost. */
    public void add(double tokens) {
        fullAt -= tokens * interval.getAsLong();
    }

    public void fill() {
        fullAt = LONG_AGO;
    }

    /** Takes away its tokens, and forgives any debt. */
    public void empty(long now) {
        fullAt = (double) (now + burst * interval.getAsLong());
    }

    /** Multiplies what the bucket lacks. Call it when the rate changes at which bytes are turned into time. */
    public void scaleSpent(long now, double factor) {
        fullAt = now + Math.max(0, fullAt - now) * factor;
    }
}
