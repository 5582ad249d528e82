package org.tallystick.consensus.catchup;

import java.util.Arrays;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.rate.TokenBucket;

/**
 * Spreads a returning node's fetching over time while the others are serving clients, because every byte is read, sent and
 * checked at their expense. The allowance follows the live traffic, which it must outrun, and grows for as long as the node
 * is behind. There is no limit with no live traffic, nor while the others are waiting for this node's vote.
 */
final class CatchUpThrottle {
    private static final long BASE_BYTES_PER_MICRO = 8;

    /** After this long the node may fetch twice the live traffic, after twice as long three times, and so on. */
    private static final long GROWTH_MICROS = 10 * Timings.RETURN_STEP_MICROS;

    private static final long LIVE_MICROS = 3 * Timings.HEARTBEAT_MICROS;

    private static final long MAX_SAVED_BYTES = 8L * Limits.MIB;

    private final Environment env;
    private final Peers peers;
    private long behindSince = Clock.NEVER;

    /** By peer, when it last announced new certificates. */
    private final long[] progressAt;

    private long liveBytes;
    private final TokenBucket allowanceMicros = TokenBucket.ofTime(MAX_SAVED_BYTES / BASE_BYTES_PER_MICRO);

    CatchUpThrottle(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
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

    /**
     * True while a quorum goes on without this node. Liars alone cannot make it seem so. Certificates alone do not show it, because
     * peers that need this node still advance in the few partitions in which it has caught up.
     */
    boolean isLive() {
        int advancing = 0;
        int voting = 0;
        for (Peer peer : peers.others()) {
            advancing += env.since(progressAt[peer.member]) < LIVE_MICROS ? 1 : 0;
            voting += peers.isVoting(peer.member) && !peers.fitness.isQuiet(peer.member) ? 1 : 0;
        }
        return advancing > env.seat().maxFaulty() && voting >= env.seat().quorum();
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

    /** An unfit peer may be frozen, starved or lying, and would keep a partition to itself for its whole turn. So others go first. */
    long extraWaitMicros(int member) {
        return (peers.fitness.unfit() >> member & 1) != 0 ? CatchUp.LEFT_TO_OTHERS_MICROS : 0;
    }

    /** A query is charged as a full reply, and what the reply lacks is given back. */
    void charge(long bytes) {
        allowanceMicros.spendExactly(env.now(), (double) bytes / BASE_BYTES_PER_MICRO);
    }
}
