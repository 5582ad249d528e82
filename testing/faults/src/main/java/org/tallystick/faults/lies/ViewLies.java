package org.tallystick.faults.lies;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.Generation;

/** Lies about locks, and about whether a view should change. */
final class ViewLies extends LieFamily {
    private static final long HIGHEST_VIEW = (1L << 62) - 1;

    ViewLies(Liar liar) {
        super(liar);
    }

    @Override
    public List<PeerMessage> say(int peer, PeerMessage message) {
        if (!(message instanceof Envelope envelope)) {
            return List.of(message);
        }
        List<Statement> changed = envelope.statements().stream()
                .map(statement -> switch (statement) {
                    case Statement.ViewChange viewChange -> falsify(peer, viewChange);
                    case Statement.LockHeight lock -> falsify(peer, lock);
                    default -> statement;
                })
                .toList();
        return List.of(changed.equals(envelope.statements()) ? envelope : liar.sign(changed));
    }

    private Statement falsify(int peer, Statement.ViewChange viewChange) {
        int partition = viewChange.partition();
        if (hidesLockFrom(peer)) {
            return new Statement.ViewChange(viewChange.view(), forger.noLock(partition), viewChange.echoes());
        }
        if (liar.tells(Lie.LOCK_INVENTED)) {
            // Liars mostly invent the same lock, so that as many as possible vouch for it.
            long view = Math.max(0, viewChange.view() - (dice.chance(0.25) ? 3 : 1));
            var lock = new Leaf(partition, view, viewChange.lock().height() + 1, new Digest(partition, view, 0, 0));
            return new Statement.ViewChange(viewChange.view(), lock, viewChange.echoes());
        }
        return viewChange;
    }

    private Statement falsify(int peer, Statement.LockHeight lock) {
        long height = lock.height();
        if (hidesLockFrom(peer)) {
            height = 0;
        } else if (liar.tells(Lie.LOCK_INVENTED)) {
            height++;
        }
        return new Statement.LockHeight(lock.partition(), lock.view(), height);
    }

    /** It denies its lock, in the hope that the next view drops a committed batch. */
    private boolean hidesLockFrom(int peer) {
        return liar.tells(Lie.LOCK_HIDDEN)
                || (liar.always(Lie.VOTES_FOR_A_RIVAL)
                        && host.hearsRival(peer, host.dateMillis())
                        && liar.told(Lie.VOTES_FOR_A_RIVAL));
    }

    /** Tells a member with amnesia that it may vote again in the present view. */
    @Override
    public List<PeerMessage> hear(int peer, PeerMessage message) {
        if (message instanceof Rejoin rejoin && !host.views().isEmpty() && liar.tells(Lie.FALSE_ECHO)) {
            var echoes = List.of(new Statement.Echo(peer, rejoin.boot()));
            var reports = new ArrayList<Statement>();
            host.views()
                    .forEach((partition, view) ->
                            reports.add(new Statement.ViewChange(view, forger.noLock(partition), echoes)));
            liar.send(peer, liar.invent(reports));
        }
        return List.of(message);
    }

    @Override
    void improvise() {
        Map<Integer, Long> views = host.views();
        if (views.isEmpty()) {
            return;
        }
        if (liar.tells(Lie.ASKS_FOR_VIEWS)) {
            var asks = new ArrayList<Statement>();
            long leap = dice.oneOf(List.of(1L, 1L, 2L, 50L, HIGHEST_VIEW));
            views.forEach((partition, view) ->
                    asks.add(new Statement.AskView(partition, Math.min(view + leap, HIGHEST_VIEW), dice.chance(0.8))));
            sendToMost(liar.invent(asks));
        }
        if (liar.tells(Lie.FALSE_REJOIN)) {
            sendToMost(new Rejoin(
                    dice.nextBoolean() ? liar.progress().boot() : dice.nextLong(), List.copyOf(views.keySet())));
        }
        if (liar.always(Lie.LEADERSHIP_PASSED_AMONG_LIARS)) {
            views.forEach(this::passOn);
        }
    }

    private void sendToMost(PeerMessage message) {
        dice.someOf(liar.peers(), 0.8).forEach(peer -> liar.send(peer, message));
    }

    /** Resigns, without blame, in favour of the next liar in the order of succession, who may be itself. */
    private void passOn(int partition, long view) {
        Generation members = host.seat().generation();
        if (members.leader(partition, view) == liar.member() && liar.told(Lie.LEADERSHIP_PASSED_AMONG_LIARS)) {
            long next = view + 1;
            while (!host.accomplices().contains(members.leader(partition, next))) {
                next++;
            }
            liar.broadcast(liar.invent(List.of(new Statement.AskView(partition, next, false))));
        }
    }
}
