package org.tallystick.consensus.health;

import java.util.List;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.wire.Standing;

/**
 * Gives a stopping node's partitions to other leaders. They go by a planned view change, so nobody waits
 * for a timeout, and the node leads and votes as usual meanwhile.
 */
public final class ControlledShutdown {
    /** Time for the peers to hear of it, and to say so if they are stopping too. */
    private static final long NOTICE_MICROS = Timings.LEAST_PERIOD_MICROS / 2;

    private final Environment env;
    private final Partitions partitions;
    private final Peers peers;
    private final Pacemaker pacemaker;
    private long begunAt = Clock.NEVER;
    private boolean isDone;

    public ControlledShutdown(Environment env, Partitions partitions, Peers peers, Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.peers = peers;
        this.pacemaker = pacemaker;
    }

    /** Begins at the first call. */
    public ShutdownProgress proceed() {
        if (!peers.isLeaving) {
            peers.isLeaving = true;
            begunAt = env.now();
        }
        if (peers.standing() != Standing.CURRENT) {
            return ShutdownProgress.POINTLESS;
        }
        if (env.since(begunAt) < NOTICE_MICROS) {
            return ShutdownProgress.HANDING_OVER;
        }
        if (!mayQuorumStay()) {
            return ShutdownProgress.POINTLESS;
        }
        boolean isGivenUpByAll =
                env.since(begunAt) >= Timings.HAND_OVER_MICROS + env.tuning().silenceMicros();
        int led = led();
        if (!isDone && (led == 0 || isGivenUpByAll)) {
            isDone = true;
            env.effects()
                    .note(
                            led == 0
                                    ? "This node has handed over, and leads no partition."
                                    : "This node could not hand over " + led
                                            + " partitions. Its peers will take them.");
        }
        return isDone ? ShutdownProgress.HANDED_OVER : ShutdownProgress.HANDING_OVER;
    }

    public void step() {
        if (!peers.isLeaving || env.since(begunAt) < NOTICE_MICROS || !mayQuorumStay()) {
            return;
        }
        peers.refusesToLead = env.since(begunAt) >= Timings.HAND_OVER_MICROS;
        partitions.all().stream().filter(Partition::isLeader).forEach(this::handOver);
    }

    /** In a rolling restart the member before this one is still cold, so one that has been well for a while comes first. */
    private void handOver(Partition partition) {
        long chosen = -1;
        for (long view = partition.view() + env.seat().memberCount() - 1; view > partition.view(); view--) {
            int member = partition.leaderOf(view);
            boolean isAsGood = chosen < 0
                    || peers.verdicts.hasServedProbation(member)
                    || !peers.verdicts.hasServedProbation(partition.leaderOf(chosen));
            if (isStaying(peers.get(member)) && peers.fitness.isFit(member) && isAsGood) {
                chosen = view;
            }
        }
        if (chosen >= 0) {
            pacemaker.planJointly(partition, chosen);
        }
    }

    /** Up to f members that say that they are stopping too may be lying, so their word does not cut the hand-over short. */
    private boolean mayQuorumStay() {
        List<Peer> alive = peers.others().stream()
                .filter(peer -> peers.isAlive(peer.member))
                .toList();
        return alive.size() >= env.seat().quorum()
                && alive.stream().filter(Peer::isLeaving).count() <= env.seat().maxFaulty();
    }

    private boolean isStaying(Peer peer) {
        return peers.isAlive(peer.member) && !peer.isLeaving();
    }

    private int led() {
        return (int) partitions.all().stream()
                .filter(partition -> partition.isLeader())
                .count();
    }
}
