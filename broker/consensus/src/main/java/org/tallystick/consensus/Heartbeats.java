package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.PackedHeights;
import org.tallystick.ledger.governance.Catalog;

/** Tells each peer that this node is alive and which partitions have moved, so that any gap is soon noticed. */
final class Heartbeats {
    /** No heartbeat is skipped for this long after one with new heights, so that a freeze under load shows soon. */
    static final long BRISK_MICROS = 1_000_000;

    private static final int QUIET_BEATS_PER_SILENCE = 5;

    private final Context context;
    private final HeightTable certified;
    private final Peers peers;

    private long number;
    private long sentAt = Context.NEVER;
    private long announcedAt = Context.NEVER;
    private boolean saidFit;
    private long saidAccused;

    Heartbeats(Context context, HeightTable certified, Peers peers) {
        this.context = context;
        this.certified = certified;
        this.peers = peers;
    }

    void announce(Partition partition) {
        certified.set(partition.id, partition.certifiedHeight());
    }

    void announceGovernance(long height) {
        certified.set(Catalog.GOVERNANCE_PARTITION, height);
    }

    /** With nothing new to say, a few per silence are enough. */
    void send() {
        if (context.recovery.isHalted()) {
            return;
        }
        boolean isFit = peers.claimsToBeFit();
        long accused = peers.accused();
        announcedAt = certified.hasUnannounced() ? context.now : announcedAt;
        boolean hasNews = context.since(announcedAt) < BRISK_MICROS
                || isFit != saidFit
                || accused != saidAccused
                || peers.others().stream().anyMatch(peer -> peer.wantsSurvey || !peer.isSurveyed);
        if (!hasNews && context.since(sentAt) < context.tuning.silenceMicros() / QUIET_BEATS_PER_SILENCE) {
            return;
        }
        sentAt = context.now;
        saidFit = isFit;
        saidAccused = accused;
        number++;
        List<Height> changed = PackedHeights.of(certified.takeUnannounced());
        for (Peer peer : peers.others()) {
            var survey = peer.wantsSurvey
                    ? new Heartbeat.Survey(peer.boot, peer.lastSeenBeforeThisBoot(), context.recovery.enacted())
                    : null;
            List<Height> heights = survey == null ? changed : certified.all();
            boolean wantsSurvey = !peer.isSurveyed || !peers.isAlive(peer.member);
            peer.wantsSurvey = false;
            var opinion = new Heartbeat.Opinion(
                    accused,
                    context.groupCommit.flushingForMicros(context.now),
                    context.now,
                    context.now + peer.clockOffsetMicros);
            context.effects.send(
                    peer.member, new Heartbeat(context.boot, number, isFit, wantsSurvey, survey, opinion, heights));
        }
    }

    /** Returns the heartbeat's survey if it was made for this start of this node. */
    Heartbeat.@Nullable Survey receive(Peer peer, Heartbeat heartbeat) {
        if (heartbeat.boot() != peer.boot) {
            peer.boot = heartbeat.boot();
            peer.loseTouch(context.now);
        } else if (heartbeat.number() != peer.heartbeatNumber + 1) {
            peer.isSurveyed = false;
        }
        peer.heartbeatNumber = heartbeat.number();
        peer.wantsSurvey |= heartbeat.wantsSurvey();
        peers.onSaidFit(peer, heartbeat.fitToLead());
        peer.hear(heartbeat.opinion(), context.now);
        Heartbeat.Survey survey = heartbeat.survey();
        if (survey == null && !heartbeat.heights().isEmpty()) {
            peer.announcedAt = context.now;
        }
        if (survey == null || survey.askerBoot() != context.boot) {
            return null;
        }
        peer.isSurveyed = true;
        if (peer.head == null) {
            peer.head = new ArrayList<>(heartbeat.heights());
            peer.headAt = context.now;
        }
        return survey;
    }
}
