package org.tallystick.consensus;

import java.util.Arrays;
import org.tallystick.consensus.message.Rejoin;
import org.tallystick.ledger.roster.Seat;

/** The other side of {@link Amnesia}: moves partitions to a fresh view for a peer, keeping their leaders where it can. */
final class Rejoins {
    /** A little more than an honest peer asks for, so that a liar's pretence costs no more than a real recovery. */
    private static final int ALLOWED_PER_STEP = 100;

    private static final int MAX_SAVED_UP = 5 * ALLOWED_PER_STEP;

    private final Partitions partitions;
    private final Peers peers;
    private final ViewChanges viewChanges;
    private final int[] allowed;

    Rejoins(Seat seat, Partitions partitions, Peers peers, ViewChanges viewChanges) {
        this.partitions = partitions;
        this.peers = peers;
        this.viewChanges = viewChanges;
        allowed = new int[seat.size()];
    }

    void step() {
        Arrays.setAll(allowed, member -> Math.min(allowed[member] + ALLOWED_PER_STEP, MAX_SAVED_UP));
    }

    void onRejoin(int member, Rejoin rejoin) {
        if (!peers.isRejoining(member, rejoin.boot())) {
            return;
        }
        for (int id : rejoin.partitions()) {
            Partition partition = partitions.get(id);
            if (partition != null && partition.maySpeak() && allowed[member] > 0) {
                allowed[member]--;
                move(partition, member, rejoin.boot());
            }
        }
    }

    private void move(Partition partition, int member, long boot) {
        partition
                .viewVotes()
                .nonces
                .merge(
                        member,
                        new ViewVotes.Nonce(boot, partition.askedView()),
                        (old, fresh) -> old.boot() == boot ? old : fresh);
        if (partition.isStarted() && partition.leader() != member && peers.isFit(partition.leader())) {
            viewChanges.renew(partition);
        } else {
            // Members may disagree on who is fit to lead next. Plans for different views never add up, but complaints
            // do.
            viewChanges.complainUnlessNew(partition);
        }
    }
}
