package org.tallystick.consensus.health;

import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Holds a replica's votes back while it is closing its gap and a quorum votes without it. It could vote for only some leaves of each
 * bundle, and such votes more than double what a batch costs every peer. That ends with the gap, or as soon as nothing is fetched (P8).
 * See journal/a-late-member.md.
 */
public final class HeldVotes {
    private final Environment env;
    private final Core core;
    private final Peers peers;
    private long fetchedBytes;
    private long fetchedAt = Clock.NEVER;

    /** A release goes through every proposal that is kept, and liars could bring one about at each tick (P9). */
    private long releasedAt = Clock.NEVER;

    private boolean holds;

    public HeldVotes(Environment env, Core core, Peers peers) {
        this.env = env;
        this.core = core;
        this.peers = peers;
    }

    /** Call it after {@link Peers#update}. */
    public void update(long bytesFetched) {
        fetchedAt = bytesFetched > fetchedBytes ? env.now() : fetchedAt;
        fetchedBytes = bytesFetched;
        boolean held = holds;
        holds = !peers.isCaughtUp()
                && peers.fitness.isQuorumVoting()
                && env.since(fetchedAt) < Timings.SILENCE_MICROS
                && env.since(releasedAt) >= Timings.SILENCE_MICROS;
        if (held && !holds) {
            releasedAt = env.now();
            core.retryAll();
        }
    }

    public boolean areHeld() {
        return holds;
    }
}
