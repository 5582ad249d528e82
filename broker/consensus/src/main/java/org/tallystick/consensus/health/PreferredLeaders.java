package org.tallystick.consensus.health;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Returns the partitions that this node leads for another member, once that has been well for a while. Trust returns in steps: first
 * the quietest partition, then twice as many at each step. So a member that fails again has had little traffic to delay.
 */
public final class PreferredLeaders {
    /** Steps stop doubling at this share of all partitions, so that a liar is caught before it has most of its traffic back. */
    private static final int PARTITIONS_PER_STEP = 300;

    private static final int LEAST_LARGEST_STEP = 16;

    /** One that is out for longer may be out for days, and the others must not lead its share and each other's meanwhile. */
    private static final long LONGEST_HOLD_MICROS = 4 * Timings.PROBATION_MICROS;

    private static final class Return {
        /** When it last had served its probation, or else when this node began to look. */
        long trustedAt = Clock.NEVER;

        /** The size of the last step, or 0 before the first. */
        int size;

        long handedAt = Clock.NEVER;
        final Relapses relapses = new Relapses();
    }

    private final Environment env;
    private final Partitions partitions;
    private final Peers peers;
    private final LeaderTimeout timeout;
    private final Pacemaker pacemaker;
    private final Return[] returns;
    private long lookedAt = Clock.NEVER;
    private List<Partition> borrowed = List.of();

    public PreferredLeaders(
            Environment env, Partitions partitions, Peers peers, LeaderTimeout timeout, Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.peers = peers;
        this.timeout = timeout;
        this.pacemaker = pacemaker;
        returns = new Return[env.seat().size()];
        Arrays.setAll(returns, _ -> new Return());
    }

    /** Call it at each heartbeat. */
    public void step() {
        if (env.since(lookedAt) >= Timings.RETURN_STEP_MICROS) {
            lookedAt = env.now();
            borrowed = partitions.all().stream().filter(this::mayHandBack).toList();
        }
        boolean isAnyOut = isAnyMemberOut();
        for (Peer peer : peers.others()) {
            Return back = returns[peer.member];
            if (back.size > 0 && peer.wellSince > back.handedAt) {
                back.relapses.onTrouble(env.since(back.handedAt));
                back.size = 0;
            }
            if (!isAnyOut && peers.verdicts.hasServedProbation(peer.member)) {
                takeStepIfDue(peer.member, back);
            }
        }
    }

    /** The group is then busy with that member's partitions or its catching up, and has less to spare. A liar's turn at this ends too. */
    private boolean isAnyMemberOut() {
        boolean isAnyOut = false;
        for (Peer peer : peers.others()) {
            Return back = returns[peer.member];
            if (back.trustedAt == Clock.NEVER || peers.verdicts.hasServedProbation(peer.member)) {
                back.trustedAt = env.now();
            }
            boolean isOut = !peers.isVoting(peer.member) || peers.fitness.isQuiet(peer.member);
            isAnyOut |= isOut && env.since(back.trustedAt) < LONGEST_HOLD_MICROS;
        }
        return isAnyOut;
    }

    private void takeStepIfDue(int member, Return back) {
        if (back.size > 0 && env.since(back.handedAt) < back.relapses.stretch(Timings.RETURN_STEP_MICROS)) {
            return;
        }
        List<Partition> due = borrowed.stream()
                .filter(partition -> partition.leaderOf(0) == member && mayHandBack(partition))
                .sorted(Comparator.comparingLong(partition -> timeout.timesOf(partition).certifiedAt))
                .limit(Math.clamp(2L * back.size, 1, largestStep()))
                .toList();
        int members = env.seat().memberCount();
        due.forEach(partition -> pacemaker.planJointly(partition, (partition.view() / members + 1) * members));
        if (!due.isEmpty()) {
            back.handedAt = env.now();
            back.size = due.size();
        }
    }

    private int largestStep() {
        return Math.max(LEAST_LARGEST_STEP, partitions.all().size() / PARTITIONS_PER_STEP);
    }

    /** The first choice may have lost it for making no checkpoints, so it does not go back while one is due. */
    private boolean mayHandBack(Partition partition) {
        return partition.isLeader()
                && partition.view() % env.seat().memberCount() != 0
                && partition.isStarted()
                && env.wallMillis() < partition.chain.checkpointDueAtMillis()
                && pacemaker.mayPlan(partition);
    }

    /** How many partitions this node led for other members when it last looked. */
    public int borrowed() {
        return borrowed.size();
    }
}
