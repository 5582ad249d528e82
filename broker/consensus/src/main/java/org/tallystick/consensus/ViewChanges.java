package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.wire.Standing;

/**
 * Decides when to leave a view. Asking is not leaving: a replica joins in at f+1 asks, one of which must be honest, and
 * leaves at a quorum, by when enough honest members have asked to bring all the others along.
 */
final class ViewChanges {
    /** An ask lapses after this many periods of least patience, if the partition has had a certificate since. */
    private static final int ASK_LIFETIME_PERIODS = 6;

    /** An ask is said again after one period, and the gap grows by a period after each so many repeats. */
    private static final int REPEATS_PER_GAP = 4;

    private final Context context;
    private final Peers peers;
    private final EvidenceFinder evidenceFinder;
    private final ViewChangeQueue queue;
    private final LeaderTimeout leaderTimeout;

    /** The members that were unfit at the last tick. */
    private long unfit;

    ViewChanges(Context context, Peers peers, LeaderTimeout leaderTimeout, EvidenceFinder evidenceFinder) {
        this.queue = new ViewChangeQueue(context, leaderTimeout);
        this.evidenceFinder = evidenceFinder;
        this.context = context;
        this.peers = peers;
        this.leaderTimeout = leaderTimeout;
    }

    /** The leader has failed. Never asking for less than before lets replicas that have drifted apart meet again. */
    void complain(Partition partition) {
        ViewVotes.Ask own = partition.viewVotes().ownAsk;
        if (own == null || !own.blames() || context.since(own.at()) >= leaderTimeout.leastMicros()) {
            long from = Math.max(partition.view() + 1, partition.askedView());
            want(partition, nextFitView(partition, from, partition.leader()), true);
        }
    }

    private void want(Partition partition, long view, boolean blames) {
        if (maySay(partition, view, blames)) {
            queue.want(partition, view, blames);
        }
    }

    /** Call once a turn. */
    void startWanted() {
        queue.serveIfDue(this::start);
    }

    /** If the present view has not started here, this replica's report or the leader's answer may have been lost. */
    private void start(Partition partition, long view, boolean blames) {
        if (blames && !partition.isStarted() && maySay(partition, view, true)) {
            report(partition);
            if (partition.leader() != context.self()) {
                context.effects.send(partition.leader(), new ViewQuery(partition.id));
            }
        }
        ask(partition, view, blames);
    }

    /** Others may have given up on a leader a moment before this replica does. It joins them now. */
    void tick(List<Partition> partitions) {
        queue.onTick();
        long newlyUnfit = peers.unfit() & ~unfit;
        unfit = peers.unfit();
        for (int i = 0; newlyUnfit != 0 && i < partitions.size(); i++) {
            Partition partition = partitions.get(i);
            if ((newlyUnfit >> partition.leader() & 1) != 0
                    && partition.viewVotes().hasBlame(partition.view(), oldestLiveAsk(partition))) {
                complain(partition);
            }
        }
    }

    /** Gives a view that has only just been entered the time to start. */
    void complainUnlessNew(Partition partition) {
        if (!isViewNew(partition)) {
            complain(partition);
        }
    }

    /** Asks for the next view that has the same leader. */
    void renew(Partition partition) {
        plan(partition, partition.view() + context.seat.size());
    }

    /** For a leader whose batch is stuck through no fault of its own. Each lying member's apps can bring that about once. */
    void renewAtOnce(Partition partition) {
        if (mayHurry(partition)) {
            want(partition, partition.view() + context.seat.size(), false);
        }
    }

    private boolean mayHurry(Partition partition) {
        return !isInTrouble(partition) && partition.partitionTimes.tryHurry(context.now, partition.view());
    }

    /** Asks for a view without blaming anyone, unless the partition has only just changed view or is in trouble. */
    void plan(Partition partition, long view) {
        if (mayPlan(partition)) {
            want(partition, view, false);
        }
    }

    private boolean mayPlan(Partition partition) {
        return !isViewNew(partition) && !isInTrouble(partition);
    }

    /**
     * No change is planned while work waits that a leader has been blamed for. A planned view lies up to n views ahead, so two
     * liars could use each such ask to pass over the honest leaders before it, and keep the partition between them for ever.
     */
    private boolean isInTrouble(Partition partition) {
        return isComplaining(partition) || partition.hasBlamedWork();
    }

    private boolean isViewNew(Partition partition) {
        return context.since(partition.partitionTimes.viewEnteredAt)
                < 2 * partition.partitionTimes.backOff(leaderTimeout.leastMicros());
    }

    /** The first view from {@code from} on whose leader is fit and not {@code excluded}. */
    private long nextFitView(Partition partition, long from, int excluded) {
        for (long view = from; view < from + context.seat.size(); view++) {
            if (partition.leaderOf(view) != excluded && peers.isFit(partition.leaderOf(view))) {
                return view;
            }
        }
        return from;
    }

    void onAsk(int member, Partition partition, long view, boolean blames) {
        if (view <= partition.view()) {
            remind(partition, view, blames);
            return;
        }
        ViewVotes.@Nullable Ask[] asks = partition.viewVotes().asks;
        ViewVotes.Ask earlier = asks[member];
        if (earlier == null || !earlier.blames() || earlier.view() <= view || earlier.at() < oldestLiveAsk(partition)) {
            asks[member] = new ViewVotes.Ask(view, blames, context.now);
        }
        if (blames && !peers.isFit(partition.leader()) && peers.standing() == Standing.CURRENT) {
            // The asker has work here. This replica need not see that work to agree about the leader.
            complain(partition);
        }
        // A leader's own word is enough to give up its view.
        if (!blames
                && member == partition.leader()
                && view <= partition.view() + context.seat.size()
                && peers.isFit(partition.leaderOf(view))) {
            boolean isHurried = view == partition.view() + context.seat.size() && mayHurry(partition);
            if (isHurried || mayPlan(partition)) {
                ask(partition, view, false);
            }
        }
        countAsks(partition);
    }

    /** Tells a member that asks for a view long past where the others are. */
    private void remind(Partition partition, long askedFor, boolean blames) {
        ViewVotes viewVotes = partition.viewVotes();
        boolean mayBeReminder = blames && askedFor == partition.view();
        long quietSince = Math.max(viewVotes.remindedAt, partition.partitionTimes.viewEnteredAt);
        if (partition.maySpeak()
                && !mayBeReminder
                && context.since(quietSince) >= 2 * leaderTimeout.leastMicros()
                && !isComplaining(partition)) {
            viewVotes.remindedAt = context.now;
            context.groupCommit.say(new Statement.AskView(partition.id, partition.view(), true));
        }
    }

    private void countAsks(Partition partition) {
        ViewVotes viewVotes = partition.viewVotes();
        long toEnter = highestWith(context.seat.quorum(), partition);
        if (toEnter > partition.view()) {
            if (!viewVotes.wasPlanned(toEnter) && partition.leaderOf(toEnter) != partition.leader()) {
                peers.onDeposed(partition.leader(), viewVotes.timedOutAt > oldestLiveAsk(partition));
            }
            if (partition.partitionTimes.viewEnteredAt == Context.NEVER) {
                leaderTimeout.onFirstViewChange();
            }
            partition.enter(toEnter);
            report(partition);
        }
        long toJoin = highestWith(context.seat.maxFaulty() + 1, partition);
        if (toJoin > partition.view()) {
            boolean blames = viewVotes.supporters(toJoin, oldestLiveAsk(partition), true) > context.seat.maxFaulty();
            ask(partition, toJoin, blames || isComplaining(partition));
        }
    }

    private long highestWith(int supporters, Partition partition) {
        ViewVotes viewVotes = partition.viewVotes();
        long highest = partition.view();
        // Nearly always all ask for the same view, and one count will do.
        long counted = highest;
        for (ViewVotes.Ask candidate : viewVotes.asks) {
            if (candidate != null && candidate.view() > highest && candidate.view() != counted) {
                counted = candidate.view();
                highest = viewVotes.supporters(counted, oldestLiveAsk(partition), false) >= supporters
                        ? counted
                        : highest;
            }
        }
        return highest;
    }

    private void ask(Partition partition, long view, boolean blames) {
        if (maySay(partition, view, blames)) {
            ViewVotes viewVotes = partition.viewVotes();
            viewVotes.repeats = isFutile(partition) ? viewVotes.repeats + 1 : 0;
            viewVotes.ownAsk = new ViewVotes.Ask(view, blames, context.now);
            partition.noteAsked(view);
            context.groupCommit.say(new Statement.AskView(partition.id, view, blames));
            if (blames) {
                partition.partitionTimes.blamedAt = context.now;
                evidenceFinder.onBlamingLeader(partition);
            }
        }
    }

    /** Within a gap an ask only gets stronger. Two plans that took turns would each set off the other, for ever. */
    private boolean maySay(Partition partition, long view, boolean blames) {
        ViewVotes.Ask own = partition.viewVotes().ownAsk;
        boolean isSaid = own != null
                && (own.blames() == blames ? own.view() >= view : own.blames())
                && context.since(own.at()) < gapMicros(partition);
        return partition.maySpeak() && !isSaid;
    }

    /** Repeats that change nothing grow rarer, so that they cannot be what keeps slow nodes busy. */
    private long gapMicros(Partition partition) {
        return leaderTimeout.leastMicros()
                * (1 + (isFutile(partition) ? partition.viewVotes().repeats / REPEATS_PER_GAP : 0));
    }

    /**
     * True if it has asked, and since then there has been no certificate, nor has a silent peer been heard again. A liar that
     * comes and goes can bring the gap down to one period, and no further.
     */
    private boolean isFutile(Partition partition) {
        ViewVotes.Ask own = partition.viewVotes().ownAsk;
        return own != null && own.at() > Math.max(partition.partitionTimes.certifiedAt, peers.lastBackInTouchAt());
    }

    private void report(Partition partition) {
        if (!partition.maySpeak()) {
            return;
        }
        var echoes = new ArrayList<Statement.Echo>();
        partition.viewVotes().nonces.forEach((member, nonce) -> {
            if (partition.view() > nonce.floor() && peers.isRejoining(member, nonce.boot())) {
                echoes.add(new Statement.Echo(member, nonce.boot()));
            }
        });
        context.groupCommit.say(
                new Statement.ViewChange(partition.view(), partition.lock().leaf(), echoes));
    }

    private boolean isComplaining(Partition partition) {
        ViewVotes.Ask own = partition.viewVotes().ownAsk;
        return own != null && own.blames() && context.since(own.at()) < 2 * gapMicros(partition);
    }

    /** While a partition stands still its asks stand too, however far apart they come. */
    private long oldestLiveAsk(Partition partition) {
        return Math.min(
                context.now - ASK_LIFETIME_PERIODS * leaderTimeout.leastMicros(), partition.partitionTimes.certifiedAt);
    }
}
