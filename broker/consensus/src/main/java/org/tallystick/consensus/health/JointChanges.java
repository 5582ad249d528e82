package org.tallystick.consensus.health;

import java.util.Arrays;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * Changes the views of many partitions together, so that no message has to wait for its own: all those of a leader that the group has
 * given up, and all that this node must renew after its restart. Progress does not rest on it (P8). See journal/the-joint-view-change.md.
 */
public final class JointChanges {
    /** So many changes of its own, and its peers' too, get the code compiled. Fewer partitions are soon moved without that. */
    private static final int REHEARSED = 800;

    private static final int LEAST_PARTITIONS_TO_REHEARSE = 1_000;

    private final Environment env;
    private final Core core;
    private final Peers peers;
    private final Pacemaker pacemaker;

    // By member: when it was last told of the views that it may have missed, and how often it has needed that.
    private final long[] toldAt;
    private final Relapses[] returns;

    // One bit for each member. The last look found partitions that those of the second lead.
    private long givenUp;
    private long leadersLeft;

    private long nextLookAt = Clock.NEVER;
    private int rehearsalsLeft;

    public JointChanges(Environment env, Core core, Peers peers, Pacemaker pacemaker) {
        this.env = env;
        this.core = core;
        this.peers = peers;
        this.pacemaker = pacemaker;
        toldAt = new long[env.seat().size()];
        Arrays.fill(toldAt, Clock.NEVER);
        returns = new Relapses[env.seat().size()];
        Arrays.setAll(returns, _ -> new Relapses());
    }

    public void rehearse() {
        rehearsalsLeft = REHEARSED;
    }

    /** Call it after {@link Peers#update}. */
    public void tick() {
        if (!peers.isCaughtUp() || !peers.isQuorumVoting()) {
            nextLookAt = Clock.NEVER;
            return;
        }
        long newlyGivenUp = peers.givenUp() & ~givenUp;
        givenUp = peers.givenUp();
        if (newlyGivenUp != 0 || env.now() >= nextLookAt) {
            boolean isBusy = askForAll();
            note(newlyGivenUp & leadersLeft);
            nextLookAt = env.now() + (isBusy ? env.tuning().heartbeatMicros() : Timings.RETURN_STEP_MICROS);
        }
        tellThoseWhoReturn();
    }

    /** Returns false if no partition needs a change. */
    private boolean askForAll() {
        boolean isBusy = false;
        leadersLeft = 0;
        for (Partition partition : core.partitions().all()) {
            if ((givenUp >> partition.leader() & 1) != 0) {
                if (partition.maySpeak() && pacemaker.leavesAtOnce(partition)) {
                    pacemaker.leaveJointly(partition);
                    leadersLeft |= 1L << partition.leader();
                    isBusy = true;
                }
            } else if (partition.needsRenewal() && core.needsNoNewView(partition)) {
                pacemaker.planJointly(partition, partition.view() + env.seat().size());
                isBusy = true;
            } else if (rehearsalsLeft > 0 && isFitForARehearsal(partition)) {
                rehearsalsLeft--;
                pacemaker.planJointly(partition, partition.view() + env.seat().size());
            }
        }
        return isBusy;
    }

    /** Nothing has been published there, so a renewal holds nobody up. */
    private boolean isFitForARehearsal(Partition partition) {
        return core.partitions().all().size() >= LEAST_PARTITIONS_TO_REHEARSE
                && partition.mayPropose()
                && partition.askedView() == 0
                && partition.chain.tipHeight() == 0
                && partition.placedAt <= core.partitions().spreadHeight()
                && core.needsNoNewView(partition);
    }

    private void note(long members) {
        for (Peer peer : peers.others()) {
            if ((members >> peer.member & 1) != 0) {
                String reason = peers.isShunned(peer.member)
                        ? "too many members accuse it"
                        : peer.saysFit
                                ? "it has been silent for " + env.since(peer.heardAt) / 1000 + " ms"
                                : "it says that it cannot lead";
                env.effects()
                        .note("This node asks others to take over the partitions of "
                                + core.epochs().roster().memberName(peer.member) + ": " + reason + ".");
            }
        }
    }

    /** Catching up shows a member the views that have a certificate. Of the others it would learn only once work waited there. */
    private void tellThoseWhoReturn() {
        boolean isDue = false;
        for (Peer peer : peers.others()) {
            int member = peer.member;
            if (peer.isSurveyed
                    && peer.backInTouchAt > toldAt[member]
                    && env.since(toldAt[member]) >= returns[member].stretch(Timings.RETURN_STEP_MICROS)) {
                returns[member].onTrouble(env.since(toldAt[member]));
                toldAt[member] = env.now();
                isDue = true;
            }
        }
        if (isDue) {
            core.partitions().all().stream()
                    .filter(partition -> partition.view() > 0 && partition.awaitsFirstProposal())
                    .forEach(core::repeatLockHeight);
        }
    }
}
