package org.tallystick.node.work;

import org.tallystick.ledger.rate.TokenBucket;

/**
 * Counts one peer's bad messages, and decides when to ignore it. It may waste the checks of five a second. Once it is a
 * hundred ahead of that, all that it sends is dropped unopened until it has paid for them, so that it counts as a member that is down.
 * A short pause for each would be worse: the peer would go on leading partitions and serving clients, and stall them at every pause.
 *
 * <p>An honest peer sends none. If a bug makes it send a few, they cost it nothing. Thread-safe.
 */
public final class Offences {
    private static final long MICROS_FOR_EACH = 200_000;
    private static final int TOLERATED = 100;

    private final TokenBucket tolerated = new TokenBucket(() -> MICROS_FOR_EACH, TOLERATED);
    private volatile long ignoredUntilMicros = Long.MIN_VALUE;

    /** Counts a bad message. Returns true if it is the one for which the peer is ignored from now on. */
    public synchronized boolean add(long nowMicros) {
        if (isIgnored(nowMicros) || tolerated.trySpend(nowMicros)) {
            return false;
        }
        ignoredUntilMicros = nowMicros + TOLERATED * MICROS_FOR_EACH;
        return true;
    }

    public boolean isIgnored(long nowMicros) {
        return nowMicros < ignoredUntilMicros;
    }
}
