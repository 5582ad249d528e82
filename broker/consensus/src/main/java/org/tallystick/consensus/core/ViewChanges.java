package org.tallystick.consensus.core;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Seat;

/**
 * PBFT's view change. Asking is not leaving: a replica joins in at f+1 asks, one of which must be honest, and leaves at a quorum,
 * by when enough honest members have asked to bring all the others along. The new leader then finds the base to build on, and
 * each follower fetches that base. When to ask in the first place is not decided here.
 */
final class ViewChanges {
    private final Seat seat;
    private final Clock clock;
    private final Vetoes vetoes;
    private final PeerStatus peers;
    private final CoreListener listener;
    private final List<NewView> toBroadcast = new ArrayList<>();

    ViewChanges(Seat seat, Clock clock, Vetoes vetoes, PeerStatus peers, CoreListener listener) {
        this.seat = seat;
        this.clock = clock;
        this.vetoes = vetoes;
        this.peers = peers;
        this.listener = listener;
    }

    /** A view is entered only when a quorum has asked for it and stored that. The rule for rejoining rests on this (P7). */
    void onAsk(int member, Partition partition, long view, boolean blames) {
        if (view <= partition.view()) {
            listener.onAsk(member, partition, view, blames);
            return;
        }
        ViewVotes votes = partition.viewVotes();
        long notBefore = vetoes.oldestLiveAsk(partition);
        votes.add(member, new ViewVotes.Ask(view, blames, clock.now()), notBefore);
        listener.onAsk(member, partition, view, blames);
        long toEnter = votes.highestWith(seat.quorum(), partition.view(), notBefore);
        if (toEnter > partition.view()) {
            partition.enter(toEnter, CoreListener.Cause.QUORUM_ASKED);
            announce(partition);
        }
        long toJoin = votes.highestWith(seat.maxFaulty() + 1, partition.view(), notBefore);
        if (toJoin > partition.view()) {
            listener.onViewWanted(partition, toJoin, votes.supporters(toJoin, notBefore, true) > seat.maxFaulty());
        }
    }

    /** The nonce is echoed only in views above all that this replica has asked for by now (P7). */
    void onRejoin(int member, long boot, Partition partition) {
        ViewVotes.Said said = partition.viewVotes().of(member);
        if (said.nonce == null || said.nonce.boot() != boot) {
            said.nonce = new ViewVotes.Nonce(boot, partition.askedView());
        }
    }

    void announce(Partition partition) {
        if (!partition.maySpeak()) {
            return;
        }
        var echoes = new ArrayList<Statement.Echo>();
        for (int member = 0; member < seat.size(); member++) {
            ViewVotes.Nonce nonce = partition.viewVotes().of(member).nonce;
            if (nonce != null && partition.view() > nonce.floor() && peers.isRejoining(member, nonce.boot())) {
                echoes.add(new Statement.Echo(member, nonce.boot()));
            }
        }
        partition.announce(echoes);
    }

    /**
     * The latest stands, not the highest. One that was overtaken is repeated with its sender's next complaint, whereas one for
     * an absurd view would silence its sender here for good, long after whatever ailed it was mended.
     */
    void onViewChange(Partition partition, Statement.ViewChange viewChange, Envelope envelope, int index) {
        onAsk(envelope.signer(), partition, viewChange.view(), true);
        if (envelope.signer() == partition.leader()
                && viewChange.view() > partition.view()
                && viewChange.view() <= partition.askedView()) {
            // It has left the present view for good, which is as much its own word as a planned ask is. If that is
            // true, a quorum has asked, so the more than f honest ones among them are enough to ask again.
            listener.onAsk(envelope.signer(), partition, viewChange.view(), false);
        }
        if (viewChange.view() >= partition.view()
                && (partition.hasForgotten() || partition.leaderOf(viewChange.view()) == seat.member())) {
            var signed = new Signed<>(viewChange, envelope.proofOf(index));
            partition.viewVotes().of(signed.signer()).viewChange = signed;
            partition.markChanged();
        }
    }

    /** The inspector has checked it. Its quorum of view changes is reason enough to enter the view. */
    void onNewView(Partition partition, NewView start) {
        if (start.view() > partition.view()) {
            partition.enter(start.view(), CoreListener.Cause.PROOF);
        }
        if (start.view() == partition.view() && !partition.isStarted()) {
            partition.viewVotes().start = start;
            partition.markChanged();
        }
    }

    void startIfPossible(Partition partition) {
        if (partition.isStarted()) {
            return;
        }
        NewView start = partition.viewVotes().start;
        if (start == null) {
            if (partition.isLeader() && partition.maySpeak() && !partition.needsRenewal()) {
                lead(partition);
            }
        } else if (partition.startFrom(start.base())) {
            partition.viewVotes().start = null;
        } else {
            listener.onLocksMissing(partition, List.of(partition.leader()));
        }
    }

    /**
     * The base is the leader's own lock, raised until the locks of a quorum do not outrank it (P1, P2). A lock counts only once
     * the leader holds its proof and batches, so a liar cannot wedge the view with one that nobody can supply.
     */
    private void lead(Partition partition) {
        List<Signed<Statement.ViewChange>> reported = partition.viewVotes().viewChangesFor(partition.view());
        if (reported.size() < seat.quorum()) {
            return;
        }
        Lock lock = partition.lock();
        var covered = new ArrayList<Signed<Statement.ViewChange>>();
        var higher = new ArrayList<Integer>();
        for (Signed<Statement.ViewChange> signed : reported) {
            if (signed.statement().lock().outranks(lock.leaf())) {
                higher.add(signed.signer());
            } else {
                covered.add(signed);
            }
        }
        if (!higher.isEmpty()) {
            listener.onLocksMissing(partition, higher);
        }
        if (covered.size() < seat.quorum() || vetoes.delaysStart(partition, covered)) {
            return;
        }
        long vouching = covered.stream()
                .filter(signed -> signed.statement().lock().equals(lock.leaf()))
                .count();
        boolean isVouchedFor = vouching > seat.maxFaulty();
        QuorumProof proof =
                isVouchedFor || lock.proof() == null ? null : lock.proof().get();
        var start = new NewView(partition.view(), lock.leaf(), proof, covered);
        if ((isVouchedFor || proof != null) && partition.startAsLeader(start)) {
            toBroadcast.add(start);
        }
    }

    void broadcastStarts(Effects effects) {
        for (int from = 0; from < toBroadcast.size(); from += NewViews.MAX_VIEWS) {
            int to = Math.min(from + NewViews.MAX_VIEWS, toBroadcast.size());
            effects.broadcast(new NewViews(List.copyOf(toBroadcast.subList(from, to))));
        }
        toBroadcast.clear();
    }
}
