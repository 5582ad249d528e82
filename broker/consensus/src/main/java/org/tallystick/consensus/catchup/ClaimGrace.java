package org.tallystick.consensus.catchup;

import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.Lag;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;

/**
 * Says when a batch that a peer claims to have is no longer on its way, and so is worth fetching. To fetch one that waits in this
 * replica's own inboxes would make it pay twice when it can least afford to. See journal/a-late-member.md.
 */
final class ClaimGrace {
    static final long LEFT_TO_OTHERS_MICROS = 2 * Lag.GRACE_MICROS;

    /** If a quorum has prepared the next batch, its certificate is probably on its way too. */
    private static final long GRACE_IN_ROUND_MICROS = 4 * Timings.HEARTBEAT_MICROS;

    /** A bare quorum waits for a peer that has stepped down. So a returning node asks it only for what nobody else has supplied by then. */
    private static final long SPARED_MICROS = 5 * Timings.SILENCE_MICROS;

    private final Environment env;
    private final Peers peers;

    ClaimGrace(Environment env, Peers peers) {
        this.env = env;
        this.peers = peers;
    }

    /** What is added to the grace of each of this peer's claims. */
    long extraMicros(Peer peer) {
        // An unfit peer may be frozen, starved or lying, and would keep a partition for its whole turn. So others go
        // first.
        long yieldMicros = (peers.fitness.unfit() >> peer.member & 1) != 0 ? LEFT_TO_OTHERS_MICROS : 0;
        boolean isSpared = peers.isOnlyListening() && peers.hasSteppedDown(peer.member);
        return (isSpared ? SPARED_MICROS : 0) + yieldMicros + unreadMicros();
    }

    /** By when it will have read what came with a claim. The fullest inbox can be twice as far behind as the measure. */
    long unreadMicros() {
        return 2 * Math.max(0, peers.inboxWaitMicros() - Timings.TICK_MICROS);
    }

    boolean isOver(Partition partition, Peer.Claim claim, long extraMicros) {
        return claim.height() > partition.certifiedHeight()
                && env.since(claim.since()) >= graceMicros(partition) + extraMicros
                && !isInInbox(partition, claim);
    }

    /**
     * How long a missing certificate may still be on its way. None is expected from a leader that this node does not hear, or does not
     * trust. And a batch that no quorum has prepared may be a rival of the one that was certified.
     */
    private long graceMicros(Partition partition) {
        if ((peers.fitness.unfit() >> partition.leader() & 1) != 0) {
            return 0;
        }
        Slot next = partition.slots().isEmpty() ? null : partition.slots().getFirst();
        boolean isInRound = next != null && next.isLocked() && next.leaf.height() <= partition.certifiedHeight() + 1;
        return isInRound ? GRACE_IN_ROUND_MICROS : Lag.GRACE_MICROS;
    }

    /**
     * One leader's proposals may wait for longer than all else. A gap shows that they are not on their way, and the wait has an end because a liar can flood its own lane.
     */
    private boolean isInInbox(Partition partition, Peer.Claim claim) {
        return 2 * peers.get(partition.leader()).waits.ofProposalsMicros(env.now()) >= Lag.GRACE_MICROS
                && env.since(claim.since()) < HistorySource.REPLY_TIMEOUT_MICROS
                && (partition.slots().isEmpty()
                        || partition.slots().getFirst().leaf.height() <= partition.certifiedHeight() + 1);
    }
}
