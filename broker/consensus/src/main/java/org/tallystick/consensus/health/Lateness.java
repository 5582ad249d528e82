package org.tallystick.consensus.health;

import java.util.Arrays;
import org.tallystick.consensus.core.Epochs;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Slot;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.proof.Leaf;

/**
 * The one measure of a leader: how long it has owed this replica a slice's certificate, against the others.
 * Lateness beyond the allowance adds up to a debt, so a leader that stops is accused in a moment, and one that always drags a little
 * soon after. An accusation alone deposes nobody: see {@link LeaderFitness#isShunned}. Progress does not rest on any of this (P8).
 */
public final class Lateness {
    /** What a leader owes once it has stood still for {@link Timings#LEADER_STALL_MICROS} beyond its allowance. In µs × µs. */
    private static final long MAX_DEBT = Timings.LEADER_STALL_MICROS * Timings.LEADER_STALL_MICROS / 2;

    /** Half of that standstill. */
    private static final long PAROLE_DEBT = MAX_DEBT / 4;

    private static final class Account {
        /** The age of the oldest slice that waits for it. */
        long oldestSliceMicros;

        /** False if that age can only raise the allowance. */
        boolean isToBlame;

        final RecentPeak recent = new RecentPeak();
        long debt;

        /** True from when the debt is full until it is paid off. */
        boolean isLate;

        /** True if it was being heard when it was last found late, so that it is not merely frozen or out of reach. */
        boolean wasHeard;

        /** When it was last heard again after a pause that was let pass. */
        long wokeAt = Clock.NEVER;

        /** When it last said that nothing is queued on its links. */
        long linksClearAt = Clock.NEVER;

        long sentencedUntil = Clock.NEVER;

        final Relapses relapses = new Relapses();
        long equivocations;
    }

    private final Environment env;
    private final Epochs epochs;
    private final UsualDelay usual;
    private final LeaderTimeout timeout;
    private final Account[] accounts;

    private long judgingSince;
    private long allowanceMicros;

    public Lateness(Environment env, Epochs epochs, UsualDelay usual, LeaderTimeout timeout) {
        this.env = env;
        this.epochs = epochs;
        this.usual = usual;
        this.timeout = timeout;
        accounts = new Account[env.seat().size()];
        Arrays.setAll(accounts, _ -> new Account());
    }

    /**
     * Call it before each update, with the age of the oldest slice that waits for this leader, or 0.
     *
     * @param isToBlame false while no quorum votes, since no leader can get a slice logged then. The age still raises the allowance.
     */
    public void setOldestSlice(int leader, long micros, boolean isToBlame) {
        accounts[leader].oldestSliceMicros = micros;
        accounts[leader].isToBlame = isToBlame;
    }

    /** What any leader may take before its distance is allowed for. */
    public long allowanceMicros() {
        return allowanceMicros;
    }

    /**
     * A leader is also allowed its distance, and a strain that it owns up to. If that lasts, it steps down by itself. It does not for
     * the queues on its own links, so they earn it no time, or a leader with a slow line would keep its partitions for good.
     */
    public long allowanceMicros(int leader) {
        Peer peer = usual.peer(leader);
        long ownStrain = Math.max(0, peer.strainMicros - peer.queueMicros - usual.sharedStrainMicros());
        return allowanceMicros + Math.min(peer.roundTripMicros + ownStrain / 2, Timings.MAX_DISTANCE_MICROS);
    }

    /**
     * It is not measured against the others' strain, or two liars could cancel an honest leader's word by saying the same. Queues on its
     * links count only for as long as a burst lasts, unless more than f peers are strained too: no leader steps down for a slow line.
     */
    public boolean ownsUpToStrain(int leader) {
        boolean hasSlowLine = env.since(accounts[leader].linksClearAt) > Timings.RATE_BURST_MICROS
                && usual.sharedStrainMicros() < Timings.LEADER_STALL_MICROS;
        long unexcusedMicros = hasSlowLine ? usual.peer(leader).queueMicros : 0;
        return usual.peer(leader).strainMicros >= Timings.LEADER_STALL_MICROS + unexcusedMicros;
    }

    /**
     * A member that pauses loses the partitions that are used meanwhile, and no others, so its account starts afresh when it wakes. That
     * is granted once in a sentence's time, or a liar could hide any delay behind short silences.
     */
    void onHeard(Peer peer) {
        Account account = accounts[peer.member];
        if (isQuiet(peer) && peer.heardAt != Clock.NEVER && env.since(account.wokeAt) >= Timings.SENTENCE_MICROS) {
            account.wokeAt = env.now();
            account.debt = 0;
            account.isLate = false;
        }
    }

    /** True if it has missed a heartbeat, so that it will soon be either heard again or given up by all. */
    boolean isQuiet(Peer peer) {
        return env.since(peer.heardAt) > env.tuning().heartbeatMicros() * 3 / 2;
    }

    /**
     * The allowance is twice what f + 1 leaders have lately reached. So at most f leaders can be beyond it at a time, and trouble that
     * all share, such as an overload or this node's own pause, accuses nobody.
     *
     * @param isJudge false while this node is behind or short itself, and so cannot tell whose fault a delay is
     */
    void update(long elapsedMicros, boolean isJudge) {
        judgingSince = isJudge ? judgingSince : env.now();
        for (Peer peer : usual.others()) {
            Account account = accounts[peer.member];
            account.recent.age(elapsedMicros);
            account.linksClearAt = peer.queueMicros == 0 ? env.now() : account.linksClearAt;
            // After this node's own pause every heartbeat is late, though a slice may wait for only one leader.
            long heartbeatMicros = env.since(peer.heardAt) - env.tuning().heartbeatMicros();
            account.recent.add(counted(account, Math.max(account.oldestSliceMicros, heartbeatMicros)));
        }
        long reached = usual.ofMoreThanF(peer -> Math.max(peer.took.micros(), accounts[peer.member].recent.micros()));
        long usualMicros = Math.max(2 * reached, usual.expectedMicros() / 2);
        // Where slices take seconds, queues differ by more than any margin, and the leaders are left to the partitions'
        // timers.
        long overloadMicros = 2 * (timeout.periodMicros() - env.tuning().minPatienceMicros());
        allowanceMicros = Timings.TICK_MICROS + Math.max(usualMicros, overloadMicros);
        for (Peer peer : usual.others()) {
            Account account = accounts[peer.member];
            long lateness = account.isToBlame ? counted(account, account.oldestSliceMicros) : 0;
            long excess = Math.min(lateness, Timings.LONGEST_DELAY_MICROS) - allowanceMicros(peer.member);
            // It has been that late for no longer than the excess itself.
            long forMicros = excess > 0 ? Math.min(elapsedMicros, excess) : elapsedMicros;
            account.debt = isJudge ? Math.clamp(account.debt + excess * forMicros, 0, MAX_DEBT) : 0;
            account.wasHeard = account.debt == MAX_DEBT ? !isQuiet(peer) : account.wasHeard;
            account.isLate = account.debt == MAX_DEBT || (account.isLate && account.debt > 0);
            // It is handed quiet partitions first, whose few slices are never late at f + 1 homes at once.
            if (isOnParole(account) && account.debt >= PAROLE_DEBT && !isQuiet(peer) && peer.saysFit) {
                sentence(peer.member, "it keeps slices waiting again, soon after its last sentence");
            }
        }
    }

    private boolean isOnParole(Account account) {
        return env.since(account.sentencedUntil) < Timings.RELAPSE_MICROS;
    }

    private long counted(Account account, long owedMicros) {
        return Math.min(owedMicros, env.since(Math.max(account.wokeAt, judgingSince)));
    }

    /** More than f accuse it. If it keeps slices waiting here though it is heard and calls itself fit, it lies or cannot cope. */
    void onShunned(Peer peer) {
        Account account = accounts[peer.member];
        if (account.isLate && account.wasHeard && peer.saysFit) {
            sentence(
                    peer.member,
                    "it keeps slices waiting for longer than the " + allowanceMicros(peer.member) / 1000
                            + " ms that it may take");
        }
    }

    /**
     * An honest leader proposes one batch for each view and height, across restarts too: see {@link Partition#mayPropose}. One that
     * does not need not be late. It can keep two honest replicas in the dark, who must then fetch every batch.
     */
    public void onProof(Partition partition, Leaf proven) {
        for (Slot slot : partition.slots()) {
            if (slot.leaf.view() == proven.view()
                    && slot.leaf.height() == proven.height()
                    && !slot.leaf.batchHash().equals(proven.batchHash())) {
                accounts[slot.proposer()].equivocations++;
                sentence(slot.proposer(), "it showed this node one batch, and a quorum another");
            }
        }
    }

    /** An equivocator can deceive the same two replicas each time, who are too few to shun it. Its signatures convince all the others. */
    public void onOffence(ProvenOffence offence) {
        for (ProvenOffence.Culprit culprit : offence.culprits()) {
            if (!culprit.isKeyRetired()) {
                sentence(
                        culprit.member(),
                        "there is evidence that it " + offence.offence().deed());
            }
        }
    }

    private void sentence(int member, String charge) {
        Account account = accounts[member];
        if (member != env.self() && !isSentenced(member)) {
            account.relapses.onTrouble(env.since(account.sentencedUntil));
            account.sentencedUntil = env.now() + account.relapses.stretch(Timings.SENTENCE_MICROS);
            env.effects()
                    .note("This node asks that " + epochs.roster().memberName(member) + " lead nothing for a while: "
                            + charge + ".");
        }
    }

    boolean accuses(int member) {
        return accounts[member].isLate || isSentenced(member);
    }

    boolean isSentenced(int member) {
        return env.now() < accounts[member].sentencedUntil;
    }

    long equivocations(int member) {
        return accounts[member].equivocations;
    }
}
