package org.tallystick.node.work;

import org.tallystick.ledger.rate.TokenBucket;

/**
 * Counts one peer's bad messages, and decides when to stop reading from it. It may waste the checks of five a second. Once it is a
 * hundred ahead of that, none of its lanes is read until it has paid for them all, so that it costs no more than a member that is down.
 * A short pause for each would be worse: the peer would go on leading partitions and serving clients, and stall them at every pause.
 *
 * <p>An honest peer sends none. If a bug makes it send a few, they cost it nothing. Thread-safe.
 */
public final class Offences {
    private static final long MICROS_FOR_EACH = 200_000;
    private static final int TOLERATED = 100;

    private final TokenBucket tolerated = new TokenBucket(() -> MICROS_FOR_EACH, TOLERATED);

    /** Counts a bad message, and returns for how long to read nothing from the peer, which is mostly 0. */
    public synchronized long penaltyMicros(long nowMicros) {
        tolerated.spendExactly(nowMicros, 1);
        return tolerated.tokens(nowMicros) < 0 ? tolerated.timeToFill(nowMicros) : 0;
    }
}
