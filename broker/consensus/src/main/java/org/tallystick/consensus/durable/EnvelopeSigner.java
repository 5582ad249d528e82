package org.tallystick.consensus.durable;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Seat;

/** The only way from a {@link Flush} to an envelope, so no statement can leave before its sync (P1). Runs on the disk thread. */
public final class EnvelopeSigner {
    private final Seat seat;
    private final SigningKey key;
    private final Journal journal;

    public EnvelopeSigner(Seat seat, SigningKey key, Journal journal) {
        this.seat = seat;
        this.key = key;
        this.journal = journal;
    }

    /** Syncs, then signs. Send the envelopes to every peer, and give them to {@code Replica.onFlushed}. */
    public List<Envelope> syncAndSign(Flush flush) {
        // A crash before this returns is safe, because no peer has heard these statements.
        journal.appendAndSync(flush.records);
        var envelopes = new ArrayList<Envelope>(1);
        for (int from = 0; from < flush.statements.size(); from += Envelope.MAX_STATEMENTS) {
            int to = Math.min(from + Envelope.MAX_STATEMENTS, flush.statements.size());
            envelopes.add(Envelope.sign(
                    seat.roster(), seat.groupId(), seat.member(), key, flush.statements.subList(from, to)));
        }
        return envelopes;
    }

    /** A stopped node's ATTEST for a bundle that a later certificate proves committed. It promises nothing, so no disk need back it. */
    public SignedVote attestAgain(BundleId bundle) {
        var vote = new Statement.Vote(Phase.ATTEST, bundle, LeafSet.ALL);
        Envelope alone = Envelope.sign(seat.roster(), seat.groupId(), seat.member(), key, List.of(vote));
        return new SignedVote(LeafSet.ALL, alone.proofOf(0));
    }
}
