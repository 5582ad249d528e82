package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PackedHeights;
import org.tallystick.ledger.governance.Catalog;

/** Tells each peer that this node is alive and which partitions have moved, so that any gap is soon noticed. */
public final class Heartbeats {
    private final Environment env;
    private final Core core;
    private final HeightTable certified;
    private final Peers peers;
    private final Strain strain;
    private final LaneQueues lanes;

    private long number;
    private boolean saidFit;
    private long saidAccused;

    public Heartbeats(Environment env, Core core, HeightTable certified, Peers peers, Strain strain, LaneQueues lanes) {
        this.env = env;
        this.core = core;
        this.certified = certified;
        this.peers = peers;
        this.strain = strain;
        this.lanes = lanes;
    }

    public void announce(Partition partition) {
        certified.set(partition.id, partition.certifiedHeight());
    }

    public void announceGovernance(long height) {
        certified.set(Catalog.GOVERNANCE_PARTITION, height);
    }

    /** An accusation, or this node's stepping down, does not wait for the next heartbeat. */
    public boolean hasNews() {
        return (peers.accused() & ~saidAccused) != 0 || (saidFit && !peers.claimsToBeFit());
    }

    public void send() {
        if (core.recovery().isHalted()) {
            return;
        }
        boolean isFit = peers.claimsToBeFit();
        long accused = peers.accused();
        saidFit = isFit;
        saidAccused = accused;
        number++;
        core.onSendingHeartbeat(number);
        // A slice is queued twice, as a relay and in a proposal.
        long strainMicros = strain.micros() + 2 * lanes.sharedMicros();
        List<Height> changed = PackedHeights.of(certified.takeUnannounced());
        for (Peer peer : peers.others()) {
            var survey = peer.wantsSurvey ? core.amnesia().surveyFor(peer.member, peer.boot) : null;
            List<Height> heights = survey == null ? changed : certified.all();
            boolean wantsSurvey = !peer.isSurveyed || !peers.isAlive(peer.member);
            peer.wantsSurvey = false;
            var opinion = new Heartbeat.Opinion(
                    accused,
                    peers.isLeaving,
                    strainMicros,
                    env.now(),
                    env.now() + peer.clockOffsetMicros,
                    peer.boot + peer.heartbeatNumber);
            env.effects()
                    .send(peer.member, new Heartbeat(env.boot(), number, isFit, wantsSurvey, survey, opinion, heights));
        }
    }

    public void receive(Peer peer, Heartbeat heartbeat) {
        if (heartbeat.boot() != peer.boot) {
            peer.boot = heartbeat.boot();
            peer.loseTouch(env.now());
        } else if (heartbeat.number() != peer.heartbeatNumber + 1) {
            peer.isSurveyed = false;
        }
        peer.heartbeatNumber = heartbeat.number();
        peer.wantsSurvey |= heartbeat.wantsSurvey();
        peer.missesThisNode = heartbeat.wantsSurvey() && (heartbeat.opinion().accused() >> env.self() & 1) != 0;
        peers.onSaidFit(peer, heartbeat.fitToLead());
        peer.hear(heartbeat.opinion(), env.now());
        // Heights are listed by partition, so that of the governance log comes first if at all.
        List<Height> heights = heartbeat.heights();
        if (!heights.isEmpty() && heights.getFirst().partition() == Catalog.GOVERNANCE_PARTITION) {
            peer.governanceHeight =
                    Math.max(peer.governanceHeight, heights.getFirst().height());
        }
        Heartbeat.Survey survey = heartbeat.survey();
        if (survey == null || survey.askerBoot() != env.boot()) {
            return;
        }
        peer.isSurveyed = true;
        if (peer.head == null) {
            peer.head = new ArrayList<>(heights);
            peer.headAt = env.now();
        }
    }
}
