package org.tallystick.consensus.health;

import java.util.List;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.wire.Standing;

/** Watches the other nodes, not their partitions, and works out from them where this node stands. */
public final class Peers {
    /** How many silences a starting node waits for its peers before it serves what it has as possibly stale. */
    private static final int STARTUP_SILENCES = 5;

    private final Environment env;
    private final LeaderTimeout timeout;
    private final UsualDelay usual;
    private final Lateness lateness;
    private final Shortage shortage;
    private final List<Peer> others;
    public final BeatDetector beats;
    final Verdicts verdicts;
    private final Redials redials;
    public final Detours detours;
    public final LeaderFitness fitness;

    /** What its peers' heights say. It says the same itself, unless it is away for a {@link Shortage}. */
    private Standing byHeights = Standing.CATCHING_UP;

    private Standing standing = Standing.CATCHING_UP;
    private long startedAt = Clock.NEVER;

    private boolean isSelfFit;
    private boolean hasSelfSteppedDown;
    private boolean isAlerted;

    private long updatedAt = Clock.NEVER;

    /** A quorum has been heard from since then. */
    private long quorumHeardAt = Clock.NEVER;

    /** True once the node is about to stop. See {@link ControlledShutdown}. */
    boolean isLeaving;

    boolean refusesToLead;

    public Peers(Environment env, LeaderTimeout timeout, UsualDelay usual, Lateness lateness, Shortage shortage) {
        this.env = env;
        this.timeout = timeout;
        this.usual = usual;
        this.lateness = lateness;
        this.shortage = shortage;
        others = usual.others();
        beats = new BeatDetector(env, usual);
        fitness = new LeaderFitness(env, this, timeout, lateness);
        verdicts = new Verdicts(env, this);
        redials = new Redials(env, this);
        detours = new Detours(env, this);
    }

    public Peer get(int member) {
        return usual.peer(member);
    }

    public List<Peer> others() {
        return others;
    }

    public Standing standing() {
        return standing;
    }

    public Standing standingByHeights() {
        return byHeights;
    }

    public void onSubmission() {
        shortage.onSubmission();
    }

    /** True if it holds what the rest of a quorum had when it got in touch with them. Liars cannot change that, nor can a shortage. */
    public boolean isCaughtUp() {
        return byHeights == Standing.CURRENT;
    }

    /** True if it is not caught up, and would be if it had as much of the governance log as its peers. */
    public boolean lacksOnlyGovernance() {
        long matched = others.stream()
                .filter(peer -> isAlive(peer.member) && !peer.missesThisNode)
                .filter(Peer::isCaughtUpWithButForGovernance)
                .count();
        return !isCaughtUp() && 1 + matched >= env.seat().quorum();
    }

    public void onHeard(Peer peer) {
        if (!isAlive(peer.member)) {
            peer.loseTouch(env.now());
            peer.wellSince = env.now();
        }
        lateness.onHeard(peer);
        peer.heardAt = env.now();
        peer.owesSince = Long.MAX_VALUE;
    }

    /** By when to {@link #update} again, if that was last done at this time. */
    public long nextUpdateAt(long lastAt) {
        if (beats.hasNews()) {
            return lastAt;
        }
        return Math.min(
                Math.min(beats.beatDueAt(), beats.nextMissAt()),
                isAlerted ? lastAt + Timings.TICK_MICROS : Long.MAX_VALUE);
    }

    void onOpinionHeard() {
        isAlerted = beats.isAlerted();
    }

    void onSaidFit(Peer peer, boolean saysFit) {
        if (!saysFit) {
            peer.wellSince = env.now();
        } else if (!peer.hasBeenFit) {
            peer.hasBeenFit = true;
            peer.runningSince = env.now();
        }
        peer.saysFit = saysFit;
    }

    void onDeposed(int member) {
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

    /** True if the member says that only a {@link Shortage} makes it unfit. It still votes then, but nothing should rely on its speed. */
    public boolean hasSteppedDown(int member) {
        return member == env.self() ? hasSelfSteppedDown : isAlive(member) && get(member).hasSteppedDown;
    }

    /**
     * True if too few are left to certify anything, by their own word, their silence or the want of their votes. Being late is not enough. Only this lifts the
     * limits on catching up, since there is no live work then.
     */
    public boolean lacksQuorum() {
        int voting = 0;
        for (int member = 0; member < env.seat().size(); member++) {
            voting += (isVoting(member) || hasSteppedDown(member)) && !get(member).withholdsVotes ? 1 : 0;
        }
        return voting < env.seat().quorum();
    }

    /** True while this node is behind and a quorum goes on without it. History will bring it their views, so it asks for none. */
    public boolean isOnlyListening() {
        return !isCaughtUp() && !lacksQuorum();
    }

    /** How much more the peer says that its disk and processor delay a slice than those of f + 1 peers do. */
    public long excessStrainMicros(Peer peer) {
        return Math.max(0, peer.strainMicros - usual.sharedStrainMicros());
    }

    /** See {@link UsualDelay#inboxWaitMicros}. */
    public long inboxWaitMicros() {
        return usual.inboxWaitMicros();
    }

    /** For how long the rest of a quorum has been overdue. Nobody could have got anything certified here meanwhile. */
    public long quorumSilenceMicros() {
        return Math.max(0, env.since(quorumHeardAt) - 2 * env.tuning().heartbeatMicros());
    }

    boolean claimsToBeFit() {
        return isSelfFit;
    }

    /** A member that asks to rejoin must own up to being unfit, which costs it the partitions that it leads. */
    public boolean isRejoining(int member, long boot) {
        return get(member).boot == boot && !get(member).saysFit;
    }

    public void update(boolean remembersItsVotes) {
        long elapsedMicros = updatedAt == Clock.NEVER ? 0 : env.since(updatedAt);
        updatedAt = env.now();
        timeout.update(elapsedMicros);
        long quorumHeardBefore = quorumHeardAt;
        quorumHeardAt = usual.highest(env.seat().quorum() - 1, peer -> peer.heardAt);
        // The silence that is allowed grows with the period. Only hearing peers again may end a cut-off, and not that.
        if (standing != Standing.CUT_OFF || quorumHeardAt != quorumHeardBefore) {
            updateStanding(remembersItsVotes);
        }
        beats.update(elapsedMicros, quorumHeardAt);
        onOpinionHeard();
        lateness.update(elapsedMicros, standing == Standing.CURRENT);
        fitness.update();
        verdicts.update();
        detours.update();
        redials.update();
        fitness.reportAbsent();
    }

    private void updateStanding(boolean remembersItsVotes) {
        if (startedAt == Clock.NEVER) {
            startedAt = env.now();
        }
        boolean wasCaughtUp = isCaughtUp();
        byHeights = judge();
        if (isCaughtUp() && !wasCaughtUp) {
            timeout.onCaughtUp();
        }
        long fitOthers = others.stream()
                .filter(peer -> isVoting(peer.member) && !fitness.isQuiet(peer.member))
                .count();
        boolean isFirst = others.stream().noneMatch(peer -> hasSteppedDown(peer.member))
                && others.stream().anyMatch(peer -> peer.saysFit && fitness.isQuiet(peer.member));
        shortage.update(
                isCaughtUp(),
                beats.isSelfMissedByAQuorum(),
                fitOthers >= env.seat().quorum(),
                isFirst);
        Standing next = isCaughtUp() && shortage.turnsClientsAway() ? Standing.CATCHING_UP : byHeights;
        isSelfFit = isCaughtUp() && !shortage.isAway() && remembersItsVotes && !refusesToLead;
        hasSelfSteppedDown = isCaughtUp() && shortage.isAwayButVotes() && remembersItsVotes && !refusesToLead;
        if (next != standing) {
            standing = next;
            env.effects().standingChanged(next);
        }
    }

    /**
     * A node is current, and answers clients, only once it holds what the rest of a quorum had (P7). Without a quorum in reach it is
     * cut off (P5), and a peer that does not hear it is out of reach too. A liar that overstates what it holds is never caught up with, but the honest members are enough without it.
     */
    private Standing judge() {
        int inTouch = 1;
        int caughtUpWith = 1;
        for (Peer peer : others) {
            if (isAlive(peer.member) && !peer.missesThisNode) {
                inTouch++;
                caughtUpWith += peer.isCaughtUpWith() ? 1 : 0;
            }
        }
        if (caughtUpWith >= env.seat().quorum()) {
            return Standing.CURRENT;
        }
        boolean isStarting = timeout.caughtUpSince() == Clock.NEVER
                && env.since(startedAt) < STARTUP_SILENCES * env.tuning().silenceMicros();
        return inTouch >= env.seat().quorum() || isStarting ? Standing.CATCHING_UP : Standing.CUT_OFF;
    }
}
