package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;

/** Starts a view that has been entered: its leader finds the base to build on, and each follower fetches that base. */
final class ViewStarts {
    private static final long QUERY_INTERVAL_MICROS = 250_000;
    private static final long ECHO_WAIT_MICROS = 200_000;
    private static final long GIVE_UP_MICROS = 30_000_000;

    private final Context context;
    private final Certification certification;
    private final AnswerLimiter answerLimiter;
    private final Set<Partition> waiting = new LinkedHashSet<>();
    private final List<NewView> toBroadcast = new ArrayList<>();

    ViewStarts(Context context, Certification certification) {
        this.context = context;
        this.certification = certification;
        this.answerLimiter = new AnswerLimiter(context);
    }

    boolean wantsReport(Partition partition, Statement.ViewChange viewChange) {
        return viewChange.view() >= partition.view()
                && (partition.hasForgotten || partition.leaderOf(viewChange.view()) == context.self());
    }

    /**
     * The latest stands, not the highest. A report that was overtaken is repeated with its sender's next complaint, whereas
     * one for an absurd view would silence its sender here for good, long after whatever ailed it was mended.
     */
    void onReport(Partition partition, Signed<Statement.ViewChange> report) {
        partition.viewVotes().reports.put(report.signer(), report);
        partition.markChanged();
    }

    /** The inspector has checked it. Its quorum of reports is reason enough to enter the view. */
    void onNewView(Partition partition, NewView start) {
        if (start.view() > partition.view()) {
            partition.enter(start.view());
        }
        if (start.view() == partition.view() && !partition.isStarted()) {
            partition.viewVotes().start = start;
            partition.markChanged();
        }
    }

    void onViewQuery(int member, Partition partition) {
        NewView start = partition.leader() == context.self() ? partition.viewVotes().start : null;
        if (start != null && answerLimiter.allows(member)) {
            answerLimiter.spend(member, 0);
            context.effects.send(member, new NewViews(List.of(start)));
        }
    }

    void onLockQuery(int member, Partition partition, long askerHeight) {
        LockChain lock = answerLimiter.allows(member) ? partition.lockChainAbove(askerHeight) : null;
        if (lock != null) {
            answerLimiter.spend(member, lock.batchBytes());
            context.effects.send(member, lock);
        }
    }

    /**
     * It is either what a view must start from, or a lock that its sender is stuck with: see {@link AbandonedBatches}. If the
     * batches do not reach this replica's chain, it is behind. Catch-up mends that, and they come again.
     */
    void onLockChain(int member, Partition partition, LockChain chain, int keysThrough) {
        // Certified batches count against no member, so only the state of the disk bounds them, as in catching up.
        if (chain.proof().phase() == Phase.ATTEST
                && (context.isDiskBehind() || !context.diskSpace.mayStore(chain.batches()))) {
            return;
        }
        Leaf own = partition.lock().leaf();
        if (chain.proof().leaf().outranks(own) || bringsBase(partition, chain)) {
            if (context.uncertifiedBytes.admitsLock(member, chain.batchBytes(), context.now)) {
                certification.adopt(partition, chain.proof().bare(), chain.batches(), keysThrough, member);
            }
        } else if (own.outranks(chain.proof().leaf())) {
            // No view will inherit the sender's lock, and it must hold those batches until it has a higher one.
            onLockQuery(member, partition, partition.certifiedHeight());
        }
    }

    /** Any other lock that is not higher would be written to the disk and let go again, as often as a liar liked. */
    private static boolean bringsBase(Partition partition, LockChain chain) {
        NewView start = partition.viewVotes().start;
        return start != null
                && partition.awaitsBase()
                && chain.batches().stream()
                        .anyMatch(batch -> batch.hash().equals(start.base().batchHash()));
    }

    void advance(Partition partition) {
        if (partition.isStarted()) {
            return;
        }
        NewView start = partition.viewVotes().start;
        if (start != null) {
            follow(partition, start);
        } else if (partition.leader() == context.self() && partition.maySpeak() && !partition.needsRenewal()) {
            lead(partition);
        }
    }

    private void follow(Partition partition, NewView start) {
        if (partition.startFrom(start.base())) {
            partition.viewVotes().start = null;
        } else {
            queryLocks(partition, List.of(partition.leader()));
        }
    }

    /**
     * The base is the leader's own lock, raised until a quorum of reports does not outrank it. A report counts only once
     * the leader holds its proof and batches, so a liar cannot wedge the view with a lock that nobody can supply.
     */
    private void lead(Partition partition) {
        if (partition.viewVotes().reports.size() < context.seat.quorum()) {
            return;
        }
        Lock lock = partition.lock();
        var covered = new ArrayList<Signed<Statement.ViewChange>>();
        var higher = new ArrayList<Integer>();
        for (Signed<Statement.ViewChange> report : partition.viewVotes().reportsFor(partition.view())) {
            if (report.statement().lock().outranks(lock.leaf())) {
                higher.add(report.signer());
            } else {
                covered.add(report);
            }
        }
        if (!higher.isEmpty()) {
            queryLocks(partition, higher);
        }
        if (covered.size() < context.seat.quorum() || awaitsEchoes(partition, covered)) {
            return;
        }
        boolean isVouchedFor = covered.stream()
                        .filter(report -> report.statement().lock().equals(lock.leaf()))
                        .count()
                > context.seat.maxFaulty();
        QuorumProof proof =
                isVouchedFor || lock.proof() == null ? null : lock.proof().get();
        if ((isVouchedFor || proof != null) && partition.startFrom(lock.leaf())) {
            var start = new NewView(partition.view(), lock.leaf(), proof, covered);
            partition.viewVotes().start = start;
            partition.mayPropose = true;
            toBroadcast.add(start);
        }
    }

    /** A rejoining member needs the locks in a quorum of echoing reports settled, so the base had better cover them. */
    private boolean awaitsEchoes(Partition partition, List<Signed<Statement.ViewChange>> reports) {
        long echoing = reports.stream()
                .filter(report -> !report.statement().echoes().isEmpty())
                .count();
        if (echoing > context.seat.maxFaulty()
                && echoing < context.seat.quorum()
                && context.since(partition.partitionTimes.viewEnteredAt) < ECHO_WAIT_MICROS) {
            waiting.add(partition);
            return true;
        }
        return false;
    }

    private void queryLocks(Partition partition, List<Integer> members) {
        if (context.since(partition.partitionTimes.viewEnteredAt) < GIVE_UP_MICROS) {
            waiting.add(partition);
        }
        if (context.since(partition.viewVotes().queriedAt) >= QUERY_INTERVAL_MICROS) {
            partition.viewVotes().queriedAt = context.now;
            var query = new LockQuery(new Height(partition.id, partition.certifiedHeight()));
            members.stream()
                    .filter(member -> member != context.self())
                    .forEach(member -> context.effects.send(member, query));
        }
    }

    /** A proposal that has waited a while for its view means that the view's start was missed. */
    void askForMissedStarts(Round round) {
        if (round.hasAskedForViews
                || round.proposer == context.self()
                || context.since(round.arrivedAt) < QUERY_INTERVAL_MICROS) {
            return;
        }
        round.hasAskedForViews = true;
        round.forEachOpenSlot(slot -> {
            Partition partition = slot.partition;
            if (partition != null && slot.leaf.view() >= partition.view() + (partition.isStarted() ? 1 : 0)) {
                context.effects.send(round.proposer, new ViewQuery(partition.id));
            }
        });
    }

    void tick() {
        waiting.forEach(Partition::markChanged);
        waiting.clear();
    }

    void broadcastStarts() {
        for (int from = 0; from < toBroadcast.size(); from += NewViews.MAX_VIEWS) {
            int to = Math.min(from + NewViews.MAX_VIEWS, toBroadcast.size());
            context.effects.broadcast(new NewViews(List.copyOf(toBroadcast.subList(from, to))));
        }
        toBroadcast.clear();
    }
}
