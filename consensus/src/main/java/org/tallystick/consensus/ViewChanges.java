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
    private final Detective detective;
    private final ViewChangeQueue queue;
    private final Patience patience;

    /** The members that were unfit at the last tick. */
    private long unfit;

    ViewChanges(Context context, Peers peers, Patience patience, Detective detective) {
        this.queue = new ViewChangeQueue(context, patience);
        this.detective = detective;
        this.context = context;
        this.peers = peers;
        this.patience = patience;
    }

    /** The leader has failed. Never asking for less than before lets replicas that have drifted apart meet again. */
    void complain(Partition partition) {
        Ballots.Ask own = partition.ballots().ownAsk;
        if (own == null || !own.blames() || context.since(own.at()) >= patience.leastMicros()) {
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
                    && partition.ballots().hasBlame(partition.view(), oldestLiveAsk(partition))) {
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
        return !isComplaining(partition) && partition.timers.tryHurry(context.now, partition.view());
    }

    /** Asks for a view without blaming anyone, unless the partition has only just changed view or is in trouble. */
    void plan(Partition partition, long view) {
        if (mayPlan(partition)) {
            want(partition, view, false);
        }
    }

    private boolean mayPlan(Partition partition) {
        return !isViewNew(partition) && !isComplaining(partition);
    }

    private boolean isViewNew(Partition partition) {
        return context.since(partition.timers.viewEnteredAt) < 2 * partition.timers.backOff(patience.leastMicros());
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
        Ballots.@Nullable Ask[] asks = partition.ballots().asks;
        Ballots.Ask earlier = asks[member];
        if (earlier == null || !earlier.blames() || earlier.view() <= view || earlier.at() < oldestLiveAsk(partition)) {
            asks[member] = new Ballots.Ask(view, blames, context.now);
        }
        if (blames && !peers.isFit(partition.leader()) && peers.standing() == Standing.CURRENT) {
            // The asker has work here. This replica need not see that work to agree about the leader.
            complain(partition);
        }
        // A leader's own word is enough to give up its view, but not to pass on work that it was brought in to do. Two
        // liars who follow each other in the succession would pass it back and forth for ever.
        if (!blames
                && member == partition.leader()
                && view <= partition.view() + context.seat.size()
                && peers.isFit(partition.leaderOf(view))
                && (partition.leaderOf(view) == member || !partition.hasInheritedWork())) {
            boolean isHurried = view == partition.view() + context.seat.size() && mayHurry(partition);
            if (isHurried || mayPlan(partition)) {
                ask(partition, view, false);
            }
        }
        tally(partition);
    }

    /** Tells a member that asks for a view long past where the others are. */
    private void remind(Partition partition, long askedFor, boolean blames) {
        Ballots ballots = partition.ballots();
        boolean mayBeReminder = blames && askedFor == partition.view();
        long quietSince = Math.max(ballots.remindedAt, partition.timers.viewEnteredAt);
        if (partition.maySpeak()
                && !mayBeReminder
                && context.since(quietSince) >= 2 * patience.leastMicros()
                && !isComplaining(partition)) {
            ballots.remindedAt = context.now;
            context.outbox.say(new Statement.AskView(partition.id, partition.view(), true));
        }
    }

    private void tally(Partition partition) {
        Ballots ballots = partition.ballots();
        long toEnter = highestWith(context.seat.quorum(), partition);
        if (toEnter > partition.view()) {
            if (!ballots.wasPlanned(toEnter) && partition.leaderOf(toEnter) != partition.leader()) {
                peers.onDeposed(partition.leader(), ballots.timedOutAt > oldestLiveAsk(partition));
            }
            if (partition.timers.viewEnteredAt == Context.NEVER) {
                patience.onFirstViewChange();
            }
            partition.enter(toEnter);
            report(partition);
        }
        long toJoin = highestWith(context.seat.maxFaulty() + 1, partition);
        if (toJoin > partition.view()) {
            boolean blames = ballots.supporters(toJoin, oldestLiveAsk(partition), true) > context.seat.maxFaulty();
            ask(partition, toJoin, blames || isComplaining(partition));
        }
    }

    private long highestWith(int supporters, Partition partition) {
        Ballots ballots = partition.ballots();
        long highest = partition.view();
        // Nearly always all ask for the same view, and one count will do.
        long counted = highest;
        for (Ballots.Ask candidate : ballots.asks) {
            if (candidate != null && candidate.view() > highest && candidate.view() != counted) {
                counted = candidate.view();
                highest =
                        ballots.supporters(counted, oldestLiveAsk(partition), false) >= supporters ? counted : highest;
            }
        }
        return highest;
    }

    private void ask(Partition partition, long view, boolean blames) {
        if (maySay(partition, view, blames)) {
            Ballots ballots = partition.ballots();
            ballots.repeats = isFutile(partition) ? ballots.repeats + 1 : 0;
            ballots.ownAsk = new Ballots.Ask(view, blames, context.now);
            partition.noteAsked(view);
            context.outbox.say(new Statement.AskView(partition.id, view, blames));
            if (blames) {
                detective.onBlamingLeader(partition);
            }
        }
    }

    /** Within a gap an ask only gets stronger. Two plans that took turns would each set off the other, for ever. */
    private boolean maySay(Partition partition, long view, boolean blames) {
        Ballots.Ask own = partition.ballots().ownAsk;
        boolean isSaid = own != null
                && (own.blames() == blames ? own.view() >= view : own.blames())
                && context.since(own.at()) < gapMicros(partition);
        return partition.maySpeak() && !isSaid;
    }

    /** Repeats that change nothing grow rarer, so that they cannot be what keeps slow nodes busy. */
    private long gapMicros(Partition partition) {
        return patience.leastMicros() * (1 + (isFutile(partition) ? partition.ballots().repeats / REPEATS_PER_GAP : 0));
    }

    /**
     * True if it has asked, and since then there has been no certificate, nor has a silent peer been heard again. A liar that
     * comes and goes can bring the gap down to one period, and no further.
     */
    private boolean isFutile(Partition partition) {
        Ballots.Ask own = partition.ballots().ownAsk;
        return own != null && own.at() > Math.max(partition.timers.certifiedAt, peers.lastBackInTouchAt());
    }

    private void report(Partition partition) {
        if (!partition.maySpeak()) {
            return;
        }
        var echoes = new ArrayList<Statement.Echo>();
        partition.ballots().nonces.forEach((member, nonce) -> {
            if (partition.view() > nonce.floor() && peers.isRejoining(member, nonce.boot())) {
                echoes.add(new Statement.Echo(member, nonce.boot()));
            }
        });
        context.outbox.say(
                new Statement.Report(partition.view(), partition.lock().leaf(), echoes));
    }

    private boolean isComplaining(Partition partition) {
        Ballots.Ask own = partition.ballots().ownAsk;
        return own != null && own.blames() && context.since(own.at()) < 2 * gapMicros(partition);
    }

    /** While a partition stands still its asks stand too, however far apart they come. */
    private long oldestLiveAsk(Partition partition) {
        return Math.min(context.now - ASK_LIFETIME_PERIODS * patience.leastMicros(), partition.timers.certifiedAt);
    }
}
