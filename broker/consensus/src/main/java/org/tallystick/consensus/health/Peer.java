package org.tallystick.consensus.health;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Retention;

/** What this replica knows of one other node under one key. The next key gets a new one, so keep none from one turn to the next. */
public final class Peer {
    /** The peer says that it has {@code latest}. It has said for some time that it has {@code height}. */
    public static final class Claim {
        long height;
        long since;
        long latest;
        /** How long it took this replica to reach the height before. */
        long lastLapMicros;

        public long height() {
            return height;
        }

        public long latest() {
            return latest;
        }

        public long since() {
            return since;
        }
    }

    public final int member;

    long heardAt = Clock.NEVER;

    /** When this node sent the first envelope since then, or MAX_VALUE. */
    long owesSince = Long.MAX_VALUE;

    // For how long it is silent beyond what it owes, and has lately been.
    long overdueMicros;
    final RecentPeak gaps = new RecentPeak(Timings.PERIOD_HALF_LIFE_MICROS);
    final RecentPeak shortGaps = new RecentPeak(Timings.PROBATION_MICROS);

    /** What was sent to it before then may have been lost. */
    long backInTouchAt = Clock.NEVER;

    long boot;
    long heartbeatNumber;
    boolean saysFit;
    /** Since when it has been fit and deposed nowhere. */
    long wellSince;

    // From its latest heartbeat.
    long accused;
    long missed;
    int unheard;
    boolean hasSteppedDown;
    private boolean isLeaving;
    /** From its disk, its processor and the queues on its links. */
    long strainMicros;

    /** The part of that which is from the queues. */
    long queueMicros;

    long clockOffsetMicros;
    boolean hasRoom = true;
    long wallAheadMillis;

    /** When, by its own word, it started or its wall clock last leapt. */
    long steadySince = Clock.NEVER;

    /** When it was first heard after its last start, and then when it first said that it had caught up. */
    long runningSince = Clock.NEVER;

    boolean hasBeenFit;

    private long steadinessToldAt = Clock.NEVER;

    /** Both nodes' queues are in it, so an overloaded peer counts as a distant one. */
    private long lastRoundTripMicros;

    private long heartbeatAt;

    /** It rises at once, and falls over a few heartbeats. */
    long roundTripMicros;

    /** How long it has lately taken, as a leader, to get a slice certified. */
    final RecentPeak took = new RecentPeak();

    /** True while every height that it has announced is known here. */
    boolean isSurveyed;

    boolean wantsSurvey;

    /** The heartbeat that last took a large survey to its present start, or 0. */
    long largeSurveyNumber;

    /** True while it accuses this node and asks it for a survey, as it does for as long as it does not hear this node. */
    boolean missesThisNode;

    /** How much of the governance log it says that it has. In a following group that is on its disk. */
    long governanceHeight;
    /** What it held when contact began and this replica still lacks. Null until it has said. */
    @Nullable
    List<Height> head;

    long headAt;

    /** How long it took to fetch the head before this one. */
    long lastLapMicros = Long.MAX_VALUE;

    /** By partition, where it says that it is ahead of this replica. They stand in the order in which to fetch them. */
    public final LinkedHashMap<Integer, Claim> claims = new LinkedHashMap<>();

    long claimsSortedAt = Clock.NEVER;

    public final InboxWaits waits = new InboxWaits();

    /** True while it says that it votes, and none of its votes have come for a second in which those of more than f others have. */
    boolean withholdsVotes;

    Peer(int member) {
        this.member = member;
    }

    void hear(Heartbeat.Opinion opinion, long now) {
        heartbeatAt = now;
        accused = opinion.accused();
        missed = opinion.missed();
        unheard = opinion.unheard();
        isLeaving = opinion.isStopping();
        hasSteppedDown = opinion.hasSteppedDown();
        queueMicros = Math.min(opinion.queueMicros(), Strain.MAX_MICROS);
        strainMicros = Math.min(opinion.strainMicros(), Strain.MAX_MICROS - queueMicros) + queueMicros;
        clockOffsetMicros = opinion.clockMicros() - now;
        // Before the survey, the echo may be of an earlier start's clock.
        if (isSurveyed) {
            lastRoundTripMicros = Math.clamp(now - opinion.echoMicros(), 0, Timings.LONGEST_DELAY_MICROS);
            roundTripMicros = Math.max(lastRoundTripMicros, (3 * roundTripMicros + lastRoundTripMicros) / 4);
        }
    }

    /** The round trip as far as it is known now. Behind a backlog the next heartbeat comes late, and the time until then is part of it. */
    long presentRoundTripMicros(long now, long heartbeatMicros) {
        return lastRoundTripMicros + Math.max(0, now - heartbeatAt - heartbeatMicros);
    }

    boolean isLeaving() {
        return isLeaving;
    }

    /** Whether it thinks that the member should lead nothing. Of itself, it thinks so only when it is about to stop. */
    boolean objectsTo(int leader) {
        return leader == member ? isLeaving : (accused >> leader & 1) != 0;
    }

    boolean isCaughtUpWith() {
        return head != null && head.isEmpty();
    }

    boolean isCaughtUpWithButForGovernance() {
        return head != null && head.stream().allMatch(height -> height.partition() == Catalog.GOVERNANCE_PARTITION);
    }

    /** After a silence or a restart, nothing that it said before describes it. */
    void loseTouch(long now) {
        backInTouchAt = now;
        isSurveyed = false;
        governanceHeight = 0;
        head = null;
        lastLapMicros = Long.MAX_VALUE;
        claims.clear();
    }

    /** True if it has long stated a height that nobody has supplied. It is then surveyed again, or one lie would outlast its liar (P8). */
    boolean hasStaleClaim(long now) {
        return claims.values().stream().anyMatch(claim -> now - claim.since > Timings.LONGEST_DELAY_MICROS);
    }

    void forgetClaimsBeyond(List<Height> surveyed) {
        var heights = new HashMap<Integer, Long>();
        surveyed.forEach(height -> heights.put(height.partition(), height.height()));
        claims.entrySet().removeIf(claim -> claim.getValue().height > heights.getOrDefault(claim.getKey(), 0L));
    }

    /** True if it has sent a survey since this start, and says that it may vote. */
    public boolean remembersItsVotes() {
        return isSurveyed && saysFit;
    }

    /** True if it has announced more than this height in the partition. */
    public boolean isAheadIn(int partition, long certifiedHeight) {
        Claim claim = claims.get(partition);
        return claim != null && claim.latest > certifiedHeight;
    }

    public long roundTripMicros() {
        return roundTripMicros;
    }

    public long heardAt() {
        return heardAt;
    }

    public long backInTouchAt() {
        return backInTouchAt;
    }

    public long governanceHeight() {
        return governanceHeight;
    }

    /** A heartbeat states no more than a brief retention. Such statements join up while each reaches back to the last. */
    void onSteadyFor(long steadyMillis, long now) {
        long since = now - 1000 * steadyMillis;
        if (steadyMillis < Retention.BRIEF_MILLIS || since > steadinessToldAt || since < steadySince) {
            steadySince = since;
        }
        steadinessToldAt = now;
    }
}
