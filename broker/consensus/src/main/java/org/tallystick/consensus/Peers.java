package org.tallystick.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.ledger.wire.Standing;

/** Watches the other nodes, not their partitions, and works out from them where this node stands. */
final class Peers {
    /** How many silences a starting node waits for its peers before it serves what it has as possibly stale. */
    private static final int STARTUP_SILENCES = 5;

    /** A node whose clients wait says so twice a second. */
    private static final long WAIT_REPORT_MICROS = 3_000_000;

    private final Context context;
    private final LeaderTimeout leaderTimeout;
    private final Accusations accusations;
    private final HeartbeatGaps heartbeatGaps;
    private final List<Peer> byMember;
    private final List<Peer> others;
    private Standing standing = Standing.CATCHING_UP;
    private long startedAt = Context.NEVER;

    private boolean isSelfFit;

    private long updatedAt = Context.NEVER;

    /** When this node's own last stall ended. What it has not read by then is not its peers' fault. */
    private long awakeSince = Context.NEVER;

    /** A quorum has been heard from since then. */
    private long quorumHeardAt = Context.NEVER;
    /** Since then this node has run, and heard a quorum, without missing a heartbeat. */
    private long steadySince = Context.NEVER;

    /** Bit m is set if more than f members accuse member m. */
    private long widelyAccused;

    /** Bit m is set if member m was unfit at the last update, and this node was in a position to tell. */
    private long unfit;

    private long absent;

    Peers(Context context, LeaderTimeout leaderTimeout, Accusations accusations) {
        this.accusations = accusations;
        this.leaderTimeout = leaderTimeout;
        this.context = context;
        heartbeatGaps = new HeartbeatGaps(context, leaderTimeout);
        byMember = IntStream.range(0, context.seat.size()).mapToObj(Peer::new).toList();
        others = byMember.stream().filter(peer -> peer.member != context.self()).toList();
    }

    Peer get(int member) {
        return byMember.get(member);
    }

    List<Peer> others() {
        return others;
    }

    Standing standing() {
        return standing;
    }

    void onHeard(Peer peer) {
        if (!isAlive(peer.member)) {
            peer.loseTouch(context.now);
        } else if (peer.saysFit && peer.wasBusy()) {
            heartbeatGaps.onGap(context.since(peer.heardAt));
        }
        peer.heardAt = context.now;
    }

    void onSaidFit(Peer peer, boolean saysFit) {
        if (!saysFit || context.since(peer.saidFitAt) > leaderTimeout.silenceMicros()) {
            peer.wellSince = context.now;
        }
        peer.saysFit = saysFit;
        if (saysFit) {
            peer.saidFitAt = context.now;
        }
    }

    /** @param wasTimedOut true if this replica asked for it too, though the member seemed well */
    void onDeposed(int member, boolean wasTimedOut) {
        if (wasTimedOut) {
            accusations.onTimedOut(member);
        }
        get(member).wellSince = context.now;
    }

    /** When any peer was last heard after a silence or a restart. */
    long lastBackInTouchAt() {
        long latest = Context.NEVER;
        for (int i = 0; i < others.size(); i++) {
            latest = Math.max(latest, others.get(i).backInTouchAt);
        }
        return latest;
    }

    boolean isAlive(int member) {
        return member == context.self() || context.since(get(member).heardAt) <= leaderTimeout.silenceMicros();
    }

    /** It is the member's own word. A member that is shunned still votes. */
    boolean isVoting(int member) {
        return member == context.self() ? isSelfFit : isAlive(member) && get(member).saysFit;
    }

    /** Whether the member should lead, as far as this replica can tell. */
    boolean isFit(int member) {
        return !isShunned(member) && (member == context.self() ? isSelfFit : keepsInTouch(get(member)));
    }

    boolean claimsToBeFit() {
        return isSelfFit;
    }

    /**
     * A silence is judged sooner while a quorum is being heard, because it is then the peer's own. When this node has only
     * just got back in touch, the others get the benefit of the doubt.
     */
    private boolean keepsInTouch(Peer peer) {
        if (peer.saysFit && leaderTimeout.excusesSilence(context.since(peer.saidFitAt))) {
            return true;
        }
        long fitAt = Math.max(peer.saidFitAt, context.currentSince);
        long silence = leaderTimeout.silenceMicros();
        boolean isQuorumHeard = context.since(quorumHeardAt) <= silence / 2;
        return context.since(fitAt) <= silence
                && (!isQuorumHeard || context.since(Math.max(fitAt, awakeSince)) <= silence * 3 / 5)
                && !hasStoppedDead(peer);
    }

    /** Goes by the last update, not by the clock: this node may have stalled since, with the peer's messages unread. */
    private boolean hasStoppedDead(Peer peer) {
        long since = Math.max(peer.heardAt, Math.max(steadySince, context.currentSince));
        return updatedAt - since > heartbeatGaps.allowedMicros() && peer.wasBusy();
    }

    /** True if more than f members accuse it, so an honest one does. If more than f are accused, that says nothing. */
    boolean isShunned(int member) {
        return (widelyAccused >> member & 1) != 0 && Long.bitCount(widelyAccused) <= context.seat.maxFaulty();
    }

    MemberConduct conduct(int member) {
        return new MemberConduct(isShunned(member), accusations.equivocations(member));
    }

    /** True if it has missed a heartbeat, so that it will soon be either heard again or given up by all. */
    boolean isQuiet(int member) {
        return member != context.self() && context.since(get(member).heardAt) > leaderTimeout.silenceMicros() / 3;
    }

    /** True if the fault seems to be in the link from here, since the others have had time to miss it and do not. */
    boolean isLostOnlyHere(int member) {
        return !isAlive(member) && (widelyAccused >> member & 1) == 0;
    }

    /** One bit for each member that this node thinks should lead nothing. */
    long accused() {
        long accused = context.isLeaving ? 1L << context.self() : 0;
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
                && context.since(peer.wellSince) >= context.tuning.probationMicros();
    }

    /** A member that asks to rejoin must own up to being unfit, which costs it the partitions that it leads. */
    boolean isRejoining(int member, long boot) {
        return get(member).boot == boot && !get(member).saysFit;
    }

    void update(boolean remembersItsVotes) {
        if (context.since(updatedAt) > 3 * context.tuning.heartbeatMicros()) {
            awakeSince = context.now;
        }
        long quorumHeardBefore = quorumHeardAt;
        quorumHeardAt = highest(context.seat.quorum() - 1, peer -> peer.heardAt);
        if (context.since(Math.min(updatedAt, quorumHeardAt)) > context.tuning.heartbeatMicros() * 3 / 2) {
            steadySince = context.now;
        }
        updatedAt = context.now;
        leaderTimeout.onDisksStalled(
                highest(context.seat.maxFaulty() + 1, peer -> isAlive(peer.member) ? peer.syncingMicros : 0));
        leaderTimeout.onRoundTrip(
                highest(context.seat.maxFaulty() + 1, peer -> isAlive(peer.member) ? peer.roundTripMicros : 0));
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
            context.effects.absent(absent);
        }
    }

    long unfit() {
        return unfit;
    }

    void onWaitReported(Peer peer, int waitMillis) {
        peer.waitMicros = waitMillis * 1000L;
        peer.waitReportedAt = context.now;
    }

    /** How long the clients of the rest of a quorum wait. It is 0 unless the whole group is overloaded. */
    long sharedWaitMicros() {
        return highest(
                context.seat.quorum() - 1,
                peer -> context.since(peer.waitReportedAt) < WAIT_REPORT_MICROS ? peer.waitMicros : 0);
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
        long own = accused();
        widelyAccused = 0;
        for (Peer suspect : byMember) {
            long accusers = own >> suspect.member & 1;
            for (Peer peer : others) {
                accusers += isAlive(peer.member) ? peer.accused >> suspect.member & 1 : 0;
            }
            if (accusers > context.seat.maxFaulty()) {
                widelyAccused |= 1L << suspect.member;
                suspect.wellSince = context.now;
            }
        }
    }

    private void updateStanding(boolean remembersItsVotes) {
        if (startedAt == Context.NEVER) {
            startedAt = context.now;
        }
        Standing next = judge();
        isSelfFit = next == Standing.CURRENT && remembersItsVotes && !context.refusesToLead;
        if (next != standing) {
            standing = next;
            context.currentSince = next == Standing.CURRENT ? context.now : context.currentSince;
            context.effects.standingChanged(next);
        }
    }

    /** A liar that overstates what it holds is never caught up with, but the honest members are enough without it. */
    private Standing judge() {
        int inTouch = 1;
        int caughtUpWith = 1;
        for (Peer peer : others) {
            if (isAlive(peer.member)) {
                inTouch++;
                caughtUpWith += peer.isCaughtUpWith() ? 1 : 0;
            }
        }
        if (caughtUpWith >= context.seat.quorum()) {
            return Standing.CURRENT;
        }
        boolean isStarting = context.currentSince == Context.NEVER
                && context.since(startedAt) < STARTUP_SILENCES * context.tuning.silenceMicros();
        return inTouch >= context.seat.quorum() || isStarting ? Standing.CATCHING_UP : Standing.CUT_OFF;
    }
}
