package org.tallystick.consensus.catchup;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Spreads a returning node's fetching over time while the others are serving clients, because every byte is read, sent and
 * checked at their expense. The allowance follows the live traffic, which it must outrun, and grows for as long as the node
 * is behind. With no live traffic there is no limit: the others may be waiting for this node's vote.
 */
final class CatchUpThrottle {
    private static final long BASE_BYTES_PER_MICRO = 8;

    /** After this long the node may fetch twice the live traffic, after twice as long three times, and so on. */
    private static final long GROWTH_MICROS = 10_000_000;

    private static final long LIVE_MICROS = 300_000;

    private static final long MAX_SAVED_BYTES = 8L * Limits.MIB;

    private final Environment env;
    private long behindSince = Clock.NEVER;

    /** By peer, when it last announced new certificates. */
    private final long[] progressAt;

    private long liveBytes;
    private final TokenBucket allowanceMicros = TokenBucket.ofTime(MAX_SAVED_BYTES / BASE_BYTES_PER_MICRO);

    CatchUpThrottle(Environment env) {
        this.env = env;
        progressAt = new long[env.seat().size()];
        Arrays.fill(progressAt, Clock.NEVER);
    }

    void setBehind(boolean isBehind) {
        if (!isBehind) {
            behindSince = Clock.NEVER;
        } else if (behindSince == Clock.NEVER) {
            behindSince = env.now();
            allowanceMicros.fill();
            liveBytes = 0;
        }
    }

    boolean isBehind() {
        return behindSince != Clock.NEVER;
    }

    void onProposal(long bytes) {
        liveBytes += bytes;
    }

    void onProgress(int member) {
        progressAt[member] = env.now();
    }

    /** Liars alone cannot make it seem so. */
    boolean isLive() {
        int advancing = 0;
        for (long at : progressAt) {
            advancing += env.since(at) < LIVE_MICROS ? 1 : 0;
        }
        return advancing > env.seat().maxFaulty();
    }

    boolean allowsQuery() {
        if (!isBehind()) {
            return true;
        }
        double growth = 1 + (double) env.since(behindSince) / GROWTH_MICROS;
        allowanceMicros.add(liveBytes * growth / BASE_BYTES_PER_MICRO);
        liveBytes = 0;
        if (!isLive()) {
            allowanceMicros.fill();
        }
        return allowanceMicros.tokens(env.now()) > 0;
    }

    /** A query is charged as a full reply, and what the reply lacks is given back. */
    void charge(long bytes) {
        allowanceMicros.spendExactly(env.now(), (double) bytes / BASE_BYTES_PER_MICRO);
    }
}
