package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PackedHeights;
import org.tallystick.ledger.governance.Catalog;

/** Tells each peer that this node is alive and which partitions have moved, so that any gap is soon noticed. */
public final class Heartbeats {
    /** No heartbeat is skipped for this long after one with new heights, so that a freeze under load shows soon. */
    static final long BRISK_MICROS = 1_000_000;

    private static final int QUIET_BEATS_PER_SILENCE = 5;

    private final Environment env;
    private final Core core;
    private final HeightTable certified;
    private final Peers peers;
    private final FlushTimer flushes;

    private long number;
    private long sentAt = Clock.NEVER;
    private long announcedAt = Clock.NEVER;
    private boolean saidFit;
    private long saidAccused;
    private boolean saidStopping;

    public Heartbeats(Environment env, Core core, HeightTable certified, Peers peers, FlushTimer flushes) {
        this.env = env;
        this.core = core;
        this.certified = certified;
        this.peers = peers;
        this.flushes = flushes;
    }

    public void announce(Partition partition) {
        certified.set(partition.id, partition.certifiedHeight());
    }

    public void announceGovernance(long height) {
        certified.set(Catalog.GOVERNANCE_PARTITION, height);
    }

    /** With nothing new to say, a few per silence are enough. */
    public void send() {
        if (core.recovery().isHalted()) {
            return;
        }
        boolean isFit = peers.claimsToBeFit();
        long accused = peers.accused();
        announcedAt = certified.hasUnannounced() ? env.now() : announcedAt;
        boolean hasNews = env.since(announcedAt) < BRISK_MICROS
                || isFit != saidFit
                || accused != saidAccused
                || peers.isLeaving != saidStopping
                || peers.others().stream().anyMatch(peer -> peer.wantsSurvey || !peer.isSurveyed);
        if (!hasNews && env.since(sentAt) < env.tuning().silenceMicros() / QUIET_BEATS_PER_SILENCE) {
            return;
        }
        sentAt = env.now();
        saidFit = isFit;
        saidAccused = accused;
        saidStopping = peers.isLeaving;
        number++;
        List<Height> changed = PackedHeights.of(certified.takeUnannounced());
        for (Peer peer : peers.others()) {
            var survey = peer.wantsSurvey ? core.amnesia().surveyFor(peer.member, peer.boot) : null;
            List<Height> heights = survey == null ? changed : certified.all();
            boolean wantsSurvey = !peer.isSurveyed || !peers.isAlive(peer.member);
            peer.wantsSurvey = false;
            var opinion = new Heartbeat.Opinion(
                    accused,
                    peers.isLeaving,
                    flushes.flushingForMicros(),
                    env.now(),
                    env.now() + peer.clockOffsetMicros);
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
        peers.onSaidFit(peer, heartbeat.fitToLead());
        peer.hear(heartbeat.opinion(), env.now());
        // Heights are listed by partition, so that of the governance log comes first if at all.
        List<Height> heights = heartbeat.heights();
        if (!heights.isEmpty() && heights.getFirst().partition() == Catalog.GOVERNANCE_PARTITION) {
            peer.governanceHeight =
                    Math.max(peer.governanceHeight, heights.getFirst().height());
        }
        Heartbeat.Survey survey = heartbeat.survey();
        if (survey == null && !heights.isEmpty()) {
            peer.announcedAt = env.now();
        }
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
