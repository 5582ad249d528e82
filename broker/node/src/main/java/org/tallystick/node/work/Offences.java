package org.tallystick.node.work;

import org.tallystick.ledger.rate.TokenBucket;

/**
 * Counts one peer's bad messages, and decides when to ignore it. It may waste the checks of five a second. Once it is a hundred ahead
 * of that it counts as a member that is down: its frames are dropped, until a sample of them has been free of bad ones for 20 s.
 * A short pause for each would be worse: the peer would go on leading partitions and serving clients, and stall them at every pause.
 *
 * <p>An honest peer sends none. If a bug makes it send a few, they cost it nothing. Thread-safe.
 */
public final class Offences {
    private static final long MICROS_FOR_EACH = 200_000;
    private static final int TOLERATED = 100;

    private final TokenBucket checks = new TokenBucket(() -> MICROS_FOR_EACH, TOLERATED);
    private volatile long ignoredUntilMicros = Long.MIN_VALUE;

    /** Counts a bad message. Returns true if it is the one for which the peer is ignored from now on. */
    public synchronized boolean add(long nowMicros) {
        boolean wasIgnored = isIgnored(nowMicros);
        if (wasIgnored || !checks.trySpend(nowMicros)) {
            ignoredUntilMicros = nowMicros + TOLERATED * MICROS_FOR_EACH;
        }
        return !wasIgnored && isIgnored(nowMicros);
    }

    /** Whether to decode and inspect a frame. Of an ignored peer's only a sample is, to see whether the flood goes on. */
    public boolean mayOpen(long nowMicros) {
        return !isIgnored(nowMicros) || maySample(nowMicros);
    }

    private synchronized boolean maySample(long nowMicros) {
        return checks.trySpend(nowMicros);
    }

    public boolean isIgnored(long nowMicros) {
        return nowMicros < ignoredUntilMicros;
    }
}
