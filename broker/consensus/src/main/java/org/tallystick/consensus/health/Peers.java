package org.tallystick.consensus.health;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.wire.Standing;

/** Watches the other nodes, not their partitions, and works out from them where this node stands. */
public final class Peers {
    /** How many silences a starting node waits for its peers before it serves what it has as possibly stale. */
    private static final int STARTUP_SILENCES = 5;

    /** A node whose clients wait says so twice a second. */
    private static final long WAIT_REPORT_MICROS = 3_000_000;

    private final Environment env;
    private final LeaderTimeout timeout;
    private final Accusations accusations;
    private final HeartbeatGaps gaps;
    private final List<Peer> byMember;
    private final List<Peer> others;
    private Standing standing = Standing.CATCHING_UP;
    private long startedAt = Clock.NEVER;

    private boolean isSelfFit;

    private long updatedAt = Clock.NEVER;

    /** When this node's own last stall ended. What it has not read by then is not its peers' fault. */
    private long awakeSince = Clock.NEVER;

    /** A quorum has been heard from since then. */
    private long quorumHeardAt = Clock.NEVER;
    /** Since then this node has run, and heard a quorum, without missing a heartbeat. */
    private long steadySince = Clock.NEVER;

    /** Bit m is set if more than f members accuse member m. */
    private long widelyAccused;

    /** Bit m is set if member m was unfit at the last update, and this node was in a position to tell. */
    private long unfit;

    private long absent;

    /** True once the node is about to stop. See {@link ControlledShutdown}. */
    boolean isLeaving;

    boolean refusesToLead;

    public Peers(Environment env, LeaderTimeout timeout, Accusations accusations) {
        this.accusations = accusations;
        this.timeout = timeout;
        this.env = env;
        gaps = new HeartbeatGaps(env, timeout);
        byMember = IntStream.range(0, env.seat().size()).mapToObj(Peer::new).toList();
        others = byMember.stream().filter(peer -> peer.member != env.self()).toList();
    }

    public Peer get(int member) {
        return byMember.get(member);
    }

    public List<Peer> others() {
        return others;
    }

    public Standing standing() {
        return standing;
    }

    public void onHeard(Peer peer) {
        if (!isAlive(peer.member)) {
            peer.loseTouch(env.now());
        } else if (peer.saysFit && peer.wasBusy()) {
            gaps.onGap(env.since(peer.heardAt));
        }
        peer.heardAt = env.now();
    }

    void onSaidFit(Peer peer, boolean saysFit) {
        if (!saysFit || env.since(peer.saidFitAt) > timeout.silenceMicros()) {
            peer.wellSince = env.now();
        }
        peer.saysFit = saysFit;
        if (saysFit) {
            peer.saidFitAt = env.now();
        }
    }

    /** @param wasTimedOut true if this replica asked for it too, though the member seemed well */
    void onDeposed(int member, boolean wasTimedOut) {
        if (wasTimedOut) {
            accusations.onTimedOut(member);
        }
        get(member).wellSince = env.now();
    }

    /** When any peer was last heard after a silence or a restart. */
    long lastBackInTouchAt() {
        long latest = Clock.NEVER;
        for (int i = 0; i < others.size(); i++) {
            latest = Math.max(latest, others.get(i).backInTouchAt);
        }
        return latest;
    }

    public boolean isAlive(int member) {
        return member == env.self() || env.since(get(member).heardAt) <= timeout.silenceMicros();
    }

    /** It is the member's own word. A member that is shunned still votes. */
    public boolean isVoting(int member) {
        return member == env.self() ? isSelfFit : isAlive(member) && get(member).saysFit;
    }

    /** Whether the member should lead, as far as this replica can tell. */
    public boolean isFit(int member) {
        return !isShunned(member) && (member == env.self() ? isSelfFit : keepsInTouch(get(member)));
    }

    boolean claimsToBeFit() {
        return isSelfFit;
    }

    /**
     * A silence is judged sooner while a quorum is being heard, because it is then the peer's own. When this node has only
     * just got back in touch, the others get the benefit of the doubt.
     */
    private boolean keepsInTouch(Peer peer) {
        if (peer.saysFit && timeout.excusesSilence(env.since(peer.saidFitAt))) {
            return true;
        }
        long fitAt = Math.max(peer.saidFitAt, timeout.currentSince());
        long silence = timeout.silenceMicros();
        boolean isQuorumHeard = env.since(quorumHeardAt) <= silence / 2;
        return env.since(fitAt) <= silence
                && (!isQuorumHeard || env.since(Math.max(fitAt, awakeSince)) <= silence * 3 / 5)
                && !hasStoppedDead(peer);
    }

    /** Goes by the last update, not by the clock: this node may have stalled since, with the peer's messages unread. */
    private boolean hasStoppedDead(Peer peer) {
        long since = Math.max(peer.heardAt, Math.max(steadySince, timeout.currentSince()));
        return updatedAt - since > gaps.allowedMicros() && peer.wasBusy();
    }

    /** True if more than f members accuse it, so an honest one does. If more than f are accused, that says nothing. */
    boolean isShunned(int member) {
        return (widelyAccused >> member & 1) != 0
                && Long.bitCount(widelyAccused) <= env.seat().maxFaulty();
    }

    public MemberConduct conduct(int member) {
        return new MemberConduct(isShunned(member), accusations.equivocations(member));
    }

    /** True if it has missed a heartbeat, so that it will soon be either heard again or given up by all. */
    public boolean isQuiet(int member) {
        return member != env.self() && env.since(get(member).heardAt) > timeout.silenceMicros() / 3;
    }

    /** True if the fault seems to be in the link from here, since the others have had time to miss it and do not. */
    public boolean isLostOnlyHere(int member) {
        return !isAlive(member) && (widelyAccused >> member & 1) == 0;
    }

    /** One bit for each member that this node thinks should lead nothing. */
    long accused() {
        long accused = 0;
        for (Peer peer : others) {
            boolean isMissed = standing == Standing.CURRENT && !keepsInTouch(peer);
            if (isMissed || accusations.accuses(peer.member)) {
                accused |= 1L << peer.member;
            }
        }
        return accused;
    }

    boolean hasServedProbation(int member) {
        Peer peer = get(member);
        return standing == Standing.CURRENT
                && peer.saysFit
                && !peer.isLeaving()
                && isFit(member)
                && env.since(peer.wellSince) >= env.tuning().probationMicros();
    }

    /** A member that asks to rejoin must own up to being unfit, which costs it the partitions that it leads. */
    public boolean isRejoining(int member, long boot) {
        return get(member).boot == boot && !get(member).saysFit;
    }

    public void update(boolean remembersItsVotes) {
        if (env.since(updatedAt) > 3 * env.tuning().heartbeatMicros()) {
            awakeSince = env.now();
        }
        long quorumHeardBefore = quorumHeardAt;
        quorumHeardAt = highest(env.seat().quorum() - 1, peer -> peer.heardAt);
        if (env.since(Math.min(updatedAt, quorumHeardAt)) > env.tuning().heartbeatMicros() * 3 / 2) {
            steadySince = env.now();
        }
        updatedAt = env.now();
        timeout.onDisksStalled(
                highest(env.seat().maxFaulty() + 1, peer -> isAlive(peer.member) ? peer.syncingMicros : 0));
        timeout.onRoundTrip(
                highest(env.seat().maxFaulty() + 1, peer -> isAlive(peer.member) ? peer.roundTripMicros : 0));
        // The silence that is allowed grows with patience. Only hearing peers again may end a cut-off, and not that.
        if (standing != Standing.CUT_OFF || quorumHeardAt != quorumHeardBefore) {
            updateStanding(remembersItsVotes);
        }
        accusations.review(member -> get(member).roundTripMicros);
        countAccusers();
        long absentBefore = absent;
        absent = 0;
        unfit = 0;
        for (int member = 0; member < byMember.size() && standing == Standing.CURRENT; member++) {
            unfit |= isFit(member) ? 0 : 1L << member;
            // One that only this node misses may still hear it, and need its votes.
            absent |= !isAlive(member) && isShunned(member) ? 1L << member : 0;
        }
        if (absent != absentBefore) {
            env.effects().absent(absent);
        }
    }

    public long unfit() {
        return unfit;
    }

    public void onWaitReported(Peer peer, int waitMillis) {
        peer.waitMicros = waitMillis * 1000L;
        peer.waitReportedAt = env.now();
    }

    /** How long the clients of the rest of a quorum wait. It is 0 unless the whole group is overloaded. */
    long sharedWaitMicros() {
        return highest(
                env.seat().quorum() - 1,
                peer -> env.since(peer.waitReportedAt) < WAIT_REPORT_MICROS ? peer.waitMicros : 0);
    }

    /** The value that {@code rank} of the other members reach. */
    long highest(int rank, ToLongFunction<Peer> measure) {
        long[] values = new long[others.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = measure.applyAsLong(others.get(i));
        }
        Arrays.sort(values);
        return values[values.length - rank];
    }

    private void countAccusers() {
        long own = accused() | (isLeaving ? 1L << env.self() : 0);
        widelyAccused = 0;
        for (Peer suspect : byMember) {
            long accusers = own >> suspect.member & 1;
            for (Peer peer : others) {
                accusers += isAlive(peer.member) && peer.objectsTo(suspect.member) ? 1 : 0;
            }
            if (accusers > env.seat().maxFaulty()) {
                widelyAccused |= 1L << suspect.member;
                suspect.wellSince = env.now();
            }
        }
    }

    private void updateStanding(boolean remembersItsVotes) {
        if (startedAt == Clock.NEVER) {
            startedAt = env.now();
        }
        Standing next = judge();
        isSelfFit = next == Standing.CURRENT && remembersItsVotes && !refusesToLead;
        if (next != standing) {
            standing = next;
            if (next == Standing.CURRENT) {
                timeout.onCurrent();
            }
            env.effects().standingChanged(next);
        }
    }

    /**
     * A node is current, and answers clients, only once it holds what the rest of a quorum had (P7). Without a quorum in reach it is
     * cut off (P5). A liar that overstates what it holds is never caught up with, but the honest members are enough without it.
     */
    private Standing judge() {
        int inTouch = 1;
        int caughtUpWith = 1;
        for (Peer peer : others) {
            if (isAlive(peer.member)) {
                inTouch++;
                caughtUpWith += peer.isCaughtUpWith() ? 1 : 0;
            }
        }
        if (caughtUpWith >= env.seat().quorum()) {
            return Standing.CURRENT;
        }
        boolean isStarting = timeout.currentSince() == Clock.NEVER
                && env.since(startedAt) < STARTUP_SILENCES * env.tuning().silenceMicros();
        return inTouch >= env.seat().quorum() || isStarting ? Standing.CATCHING_UP : Standing.CUT_OFF;
    }
}
