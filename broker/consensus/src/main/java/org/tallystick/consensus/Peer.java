package org.tallystick.consensus;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;

/** What this replica knows of one other node. */
final class Peer {
    /** The peer says that it has {@code latest}. It has said for some time that it has {@code height}. */
    static final class Claim {
        long height;
        long since;
        long latest;
    }

    private static final long MAX_ROUND_TRIP_MICROS = 60_000_000;

    final int member;

    long heardAt = Context.NEVER;
    /** When it last announced new certificates. It skips no heartbeat for a while after that. */
    long announcedAt = Context.NEVER;

    /** What was sent to it before then may have been lost. */
    long backInTouchAt = Context.NEVER;

    long boot;
    long heartbeatNumber;
    boolean saysFit;
    long saidFitAt = Context.NEVER;
    /** Since when it has been fit and deposed nowhere. */
    long wellSince;

    /** How long it last said that its clients wait, and when. */
    long waitMicros;

    long waitReportedAt = Context.NEVER;

    // From its latest heartbeat.
    long accused;
    long syncingMicros;
    long clockOffsetMicros;

    /** Smoothed. It includes both nodes' queues, so an overloaded peer counts as a distant one. */
    long roundTripMicros;

    /** True while every height that it has announced is known here. */
    boolean isSurveyed;

    boolean wantsSurvey;
    /** In a following group: how much of the governance log it says that it has on its disk. */
    long governanceHeight;
    /** What it held when contact began and this replica still lacks. Null until it has said. */
    @Nullable
    List<Height> head;

    long headAt;

    /** By partition, where it says that it is ahead of this replica. */
    final LinkedHashMap<Integer, Claim> claims = new LinkedHashMap<>();

    private @Nullable Signed<Statement.Progress> latest;
    private @Nullable Signed<Statement.Progress> latestOfEarlierBoot;

    Peer(int member) {
        this.member = member;
    }

    void hear(Heartbeat.Opinion opinion, long now) {
        accused = opinion.accused();
        syncingMicros = opinion.syncingMicros();
        clockOffsetMicros = opinion.clockMicros() - now;
        // Before the survey, the echo may be of an earlier start's clock.
        if (isSurveyed) {
            roundTripMicros += (Math.clamp(now - opinion.echoMicros(), 0, MAX_ROUND_TRIP_MICROS) - roundTripMicros) / 4;
        }
    }

    /** True if its next heartbeat was due without delay when it was last heard. */
    boolean wasBusy() {
        return heardAt - announcedAt < Heartbeats.BRISK_MICROS / 2 && announcedAt != Context.NEVER;
    }

    /** A member that is about to stop accuses itself. */
    boolean isLeaving() {
        return (accused >> member & 1) != 0;
    }

    boolean isCaughtUpWith() {
        return head != null && head.isEmpty();
    }

    /** After a silence or a restart, nothing that it said before describes it. */
    void loseTouch(long now) {
        backInTouchAt = now;
        isSurveyed = false;
        governanceHeight = 0;
        head = null;
        claims.clear();
    }

    /** Returns true if it is the highest counter yet. */
    boolean witness(Signed<Statement.Progress> progress) {
        if (latest != null
                && progress.statement().counter() <= latest.statement().counter()) {
            return false;
        }
        if (latest != null && latest.statement().boot() != progress.statement().boot()) {
            latestOfEarlierBoot = latest;
        }
        latest = progress;
        return true;
    }

    @Nullable
    Signed<Statement.Progress> lastSeenBeforeThisBoot() {
        return latest != null && latest.statement().boot() != boot ? latest : latestOfEarlierBoot;
    }
}
