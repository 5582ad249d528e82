package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.tallystick.consensus.core.Core;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PackedHeights;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;

/** Tells each peer that this node is alive and which partitions have moved, so that any gap is soon noticed. */
public final class Heartbeats {
    /** A survey that lists no more heights and bases than this is soon across, so it is sent as often as it is asked for. */
    private static final int SMALL_SURVEY_ENTRIES = 8192;

    /**
     * A member that has stated an unknown recovery or height is asked again so often, or one lie would outlast its liar. While a
     * partition stands still all are, since one may have kept a height to itself.
     */
    private static final int HEARTBEATS_PER_RESURVEY = 64;

    private final Environment env;
    private final Core core;
    private final HeightTable certified;
    private final Peers peers;
    private final Strain strain;
    private final DiskState disk;
    private final LaneQueues lanes;
    private final BooleanSupplier lacksDecisions;
    private final BooleanSupplier isStalled;

    private long number;
    private long sentAt = Clock.NEVER;
    private boolean saidFit;
    private long saidAccused;
    private long saidMissed;
    private long saidStrainMicros;

    public Heartbeats(
            Environment env,
            Core core,
            HeightTable certified,
            Peers peers,
            Strain strain,
            LaneQueues lanes,
            DiskState disk,
            BooleanSupplier lacksDecisions,
            BooleanSupplier isStalled) {
        this.env = env;
        this.core = core;
        this.certified = certified;
        this.peers = peers;
        this.strain = strain;
        this.disk = disk;
        this.lanes = lanes;
        this.lacksDecisions = lacksDecisions;
        this.isStalled = isStalled;
    }

    public void announce(Partition partition) {
        certified.set(partition.id, partition.certifiedHeight());
    }

    public void announceGovernance(long height) {
        certified.set(Catalog.GOVERNANCE_PARTITION, height);
    }

    /** An accusation, a missed member, a change in this node's fitness, or a beat that it owes does not wait for the next heartbeat. */
    public boolean hasNews() {
        return (peers.fitness.accused() & ~saidAccused) != 0
                || (peers.beats.missed() & ~saidMissed) != 0
                || saidFit != peers.claimsToBeFit()
                || areHeightsAwaited()
                || env.now() >= peers.beats.beatDueAt();
    }

    /** A peer that misses a leader which this node hears can get that leader's batches only by fetching them. */
    private boolean areHeightsAwaited() {
        return env.since(sentAt) >= Timings.TICK_MICROS && peers.beats.isAlerted() && certified.hasUnannounced();
    }

    /** A peer may be waiting for the signatures of a recovery, and asks for no survey while it hears this node. */
    public void surveyAllAgain() {
        peers.others().forEach(peer -> peer.wantsSurvey |= peer.heartbeatNumber > 0);
    }

    /** @param isDue false for one that only brings news */
    public void send(boolean isDue) {
        if (core.recovery().isHalted()) {
            return;
        }
        boolean isFit = peers.claimsToBeFit();
        long accused = peers.fitness.accused();
        saidFit = isFit;
        saidAccused = accused;
        saidMissed = peers.beats.missed();
        peers.beats.onHeartbeatSent();
        // A beat often follows a sync at once, when the strain is at its lowest.
        saidStrainMicros = Math.max(strain.micros(), isDue ? 0 : saidStrainMicros);
        number++;
        sentAt = env.now();
        var fitness =
                new Heartbeat.Fitness(hasRoom(), env.wallMillis(), env.clock().steadyMillis());
        core.onSendingHeartbeat(number);
        boolean mayConfirm = core.ensureHeightSigned();
        // A slice is queued twice, as a relay and in a proposal.
        long queueMicros = 2 * lanes.sharedMicros();
        int unheard = DeadLinks.unheardAmong(peers);
        List<Height> changed = PackedHeights.of(certified.takeUnannounced());
        boolean asksAll = number % HEARTBEATS_PER_RESURVEY == 0 && isStalled.getAsBoolean();
        for (Peer peer : peers.others()) {
            var survey = peer.wantsSurvey ? core.amnesia().surveyFor(peer.member, peer.boot) : null;
            List<Height> heights = survey == null ? changed : certified.all();
            boolean wantsSurvey = asksAll
                    || !peer.isSurveyed
                    || !peers.isAlive(peer.member)
                    || (number % HEARTBEATS_PER_RESURVEY == 0
                            && (core.awaitsRecoveryOf(peer.member)
                                    || statesUnknownDecisions(peer)
                                    || (peers.isCaughtUp() && peer.hasStaleClaim(env.now()))));
            peer.wantsSurvey = false;
            if (survey != null && isLarge(survey, heights)) {
                peer.largeSurveyNumber = number;
            }
            var opinion = new Heartbeat.Opinion(
                    accused,
                    saidMissed,
                    peers.isLeaving,
                    saidStrainMicros,
                    queueMicros,
                    env.now(),
                    env.now() + peer.clockOffsetMicros,
                    peer.boot + (mayConfirm ? peer.heartbeatNumber : -peer.heartbeatNumber),
                    fitness,
                    core.amnesia().storedStartOf(peer.member),
                    peers.hasSteppedDown(env.self()),
                    unheard);
            env.effects()
                    .send(peer.member, new Heartbeat(env.boot(), number, isFit, wantsSurvey, survey, opinion, heights));
        }
    }

    /** A following group keeps no claims for the governance log. */
    private boolean statesUnknownDecisions(Peer peer) {
        return !env.seat().ordersGovernance()
                && peer.governanceHeight > core.partitions().governanceHeight();
    }

    private static boolean isLarge(Heartbeat.Survey survey, List<Height> heights) {
        // A recovery's earlier ones may list more than it does.
        int bases = survey.recovery().bases().size()
                + survey.recovery().earlier().stream()
                        .mapToInt(RecoveryBases::weight)
                        .sum();
        return heights.size() + bases > SMALL_SURVEY_ENTRIES;
    }

    /**
     * A peer goes on asking while a large survey is on its way, and takes the wait for a silence. To answer each time would fill the
     * line with surveys for good (P8). So a question counts only once the peer has had that heartbeat, or a later one in its place.
     */
    private boolean isSurveyOnItsWay(Peer peer, Heartbeat question) {
        long heardNumber = Math.abs(question.opinion().heard() - env.boot());
        return peer.largeSurveyNumber > 0 && (heardNumber < peer.largeSurveyNumber || heardNumber > number);
    }

    /** A node that lacks decisions of the governance log takes no records either, so nobody must count on it. */
    public boolean hasRoom() {
        return disk.takesRecords() && !lacksDecisions.getAsBoolean();
    }

    public void receive(Peer peer, Heartbeat heartbeat) {
        if (heartbeat.boot() != peer.boot) {
            peer.boot = heartbeat.boot();
            peer.largeSurveyNumber = 0;
            peer.runningSince = env.now();
            peer.hasBeenFit = false;
            peer.loseTouch(env.now());
        } else if (heartbeat.number() != peer.heartbeatNumber + 1) {
            peer.isSurveyed = false;
        }
        peer.heartbeatNumber = heartbeat.number();
        peer.wantsSurvey |= heartbeat.wantsSurvey() && !isSurveyOnItsWay(peer, heartbeat);
        peer.missesThisNode = heartbeat.wantsSurvey() && (heartbeat.opinion().accused() >> env.self() & 1) != 0;
        peers.onSaidFit(peer, heartbeat.fitToLead());
        peer.hear(heartbeat.opinion(), env.now());
        peers.onOpinionHeard();
        Heartbeat.Fitness fitness = heartbeat.opinion().fitness();
        peer.hasRoom = fitness.hasRoom();
        peer.onSteadyFor(fitness.steadyMillis(), env.now());
        peer.wallAheadMillis =
                fitness.wallMillis() <= 0 ? 0 : Math.min(fitness.wallMillis(), 1L << 61) - env.wallMillis();
        // Heights are listed by partition, so that of the governance log comes first if at all.
        List<Height> heights = heartbeat.heights();
        boolean listsGovernance = !heights.isEmpty() && heights.getFirst().partition() == Catalog.GOVERNANCE_PARTITION;
        long governanceHeight = listsGovernance ? heights.getFirst().height() : 0;
        peer.governanceHeight = Math.max(peer.governanceHeight, governanceHeight);
        Heartbeat.Survey survey = heartbeat.survey();
        if (survey == null || survey.askerBoot() != env.boot()) {
            return;
        }
        peer.isSurveyed = true;
        // A survey lists all heights. To forget an earlier word is as safe as if the network had lost that.
        peer.governanceHeight = governanceHeight;
        if (peer.hasStaleClaim(env.now())) {
            peer.forgetClaimsBeyond(heights);
        }
        if (peer.head == null) {
            peer.head = new ArrayList<>(heights);
            peer.headAt = env.now();
        }
    }
}
