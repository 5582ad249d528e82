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
 *
 * <p>Mostly every lock is certified, and a view starts the short way: each replica states only the height of its lock, and starts
 * from its own certified head once that is as high as a quorum's. Nothing is proved or passed on, so thousands of partitions can
 * change together. Locks are shown, and a {@link NewView} is sent, only where that does not do.
 */
final class ViewChanges {
    private final Seat seat;
    private final Clock clock;
    private final Checkpoints checkpoints;
    private final Vetoes vetoes;
    private final PeerStatus peers;
    private final CoreListener listener;
    private final List<NewView> toBroadcast = new ArrayList<>();

    ViewChanges(
            Seat seat, Clock clock, Checkpoints checkpoints, Vetoes vetoes, PeerStatus peers, CoreListener listener) {
        this.seat = seat;
        this.clock = clock;
        this.checkpoints = checkpoints;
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

    private void announce(Partition partition) {
        stateLockHeight(partition);
        if (!needsNoNewView(partition)
                || partition.viewVotes().of(partition.leader()).showedLockIn == partition.view()) {
            showLockOnce(partition);
        }
    }

    /** Either statement may have been lost. */
    void repeat(Partition partition) {
        stateLockHeight(partition);
        showLock(partition);
    }

    void stateLockHeight(Partition partition) {
        if (isLockHeightSound(partition)) {
            partition.stateLockHeight();
        }
    }

    /**
     * A lock that ranks as high as a commit extends it, and so is as high. That can fail only where thieves of retired keys have named
     * a late view for an early certificate. Such a lock lies before the rekey checkpoint, or else below the head (P1).
     */
    private boolean isLockHeightSound(Partition partition) {
        return partition.maySpeak() && checkpoints.isRidOfRetiredKeys(partition) && !partition.isLockedBelowItsHead();
    }

    boolean needsNoNewView(Partition partition) {
        if (!isLockHeightSound(partition)
                || partition.isLockedAboveItsHead()
                || !partition.hasCertifiedRecoveryBase()
                || !vetoes.mayStartFromHead(partition)) {
            return false;
        }
        for (int member = 0; member < seat.size(); member++) {
            ViewVotes.Nonce nonce = partition.viewVotes().of(member).nonce;
            if (nonce != null && peers.isRejoining(member, nonce.boot())) {
                return false;
            }
        }
        return true;
    }

    private void showLockOnce(Partition partition) {
        if (partition.viewVotes().of(seat.member()).showedLockIn != partition.view()) {
            showLock(partition);
        }
    }

    private void showLock(Partition partition) {
        if (!partition.maySpeak()) {
            return;
        }
        partition.viewVotes().of(seat.member()).showedLockIn = partition.view();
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
        int member = envelope.signer();
        if (member != seat.member()) {
            partition.viewVotes().of(member).showedLockIn = viewChange.view();
        }
        onLeft(member, partition, viewChange.view());
        // A leader shows its lock only if it needs the others'.
        if (member == partition.leader() && viewChange.view() == partition.view()) {
            showLockOnce(partition);
        }
        if (viewChange.view() >= partition.view()
                && (partition.hasForgotten() || partition.leaderOf(viewChange.view()) == seat.member())) {
            var signed = new Signed<>(viewChange, envelope.proofOf(index));
            partition.viewVotes().of(signed.signer()).viewChange = signed;
            partition.markChanged();
        }
    }

    /** The latest view stands here too. Within a view every height is true, so the lowest does. */
    void onLockHeight(int member, Partition partition, Statement.LockHeight lock) {
        ViewVotes.Said said = partition.viewVotes().of(member);
        said.lockHeight = lock.view() == said.statedHeightIn ? Math.min(said.lockHeight, lock.height()) : lock.height();
        said.statedHeightIn = lock.view();
        onLeft(member, partition, lock.view());
        if (lock.view() == partition.view() && !partition.isStarted()) {
            partition.markChanged();
        }
    }

    private void onLeft(int member, Partition partition, long forView) {
        onAsk(member, partition, forView, true);
        if (member == partition.leader() && forView > partition.view() && forView <= partition.askedView()) {
            // It has left the present view for good, which is as much its own word as a planned ask is. If that is
            // true, a quorum has asked, so the more than f honest ones among them are enough to ask again.
            listener.onAsk(member, partition, forView, false);
        }
    }

    /** The inspector has checked it. Its quorum of view changes is reason enough to enter the view. */
    void onNewView(Partition partition, NewView start) {
        if (start.view() > partition.view()) {
            partition.enter(start.view(), CoreListener.Cause.PROOF);
        }
        if (start.view() == partition.view()) {
            partition.awaitHigherBase(start.base());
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
            if (partition.maySpeak() && !partition.needsRenewal()) {
                startUnaided(partition);
            }
        } else if (partition.startFrom(start.base())) {
            partition.viewVotes().start = null;
        } else {
            listener.onLocksMissing(partition, List.of(partition.leader()));
        }
    }

    private void startUnaided(Partition partition) {
        if (partition.awaitsBase()
                && headCoversAQuorum(partition)
                && (!partition.isLeader() || needsNoNewView(partition))) {
            partition.startFromHead();
        } else if (partition.isLeader()) {
            if (partition.viewVotes().othersThatLeftFor(partition.view(), seat.member()) + 1 >= seat.quorum()) {
                showLockOnce(partition);
            }
            lead(partition);
        }
    }

    /**
     * Whatever was committed in an earlier view is locked by an honest member of any quorum, and lies no higher than that lock. A
     * certified head that is as high lies on one chain with it, and so extends it (P1, P2).
     */
    private boolean headCoversAQuorum(Partition partition) {
        int covered =
                partition.viewVotes().othersLockedUpTo(partition.certifiedHeight(), partition.view(), seat.member());
        // Its own lock needs no statement. Its view reaches the disk before any vote or proposal leaves.
        covered += isLockHeightSound(partition) && !partition.isLockedAboveItsHead() ? 1 : 0;
        return covered >= seat.quorum() && partition.hasCertifiedRecoveryBase();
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
