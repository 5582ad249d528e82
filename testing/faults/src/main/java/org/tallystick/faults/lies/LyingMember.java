package org.tallystick.faults.lies;

import java.util.BitSet;
import java.util.List;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.faults.Fault;
import org.tallystick.faults.FaultSwitches;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.Seat;

/**
 * A member that lies, and what it has to lie with.
 *
 * @param keys by member. It signs only with its own and with those of members who are telling the same lie.
 */
public record LyingMember(Seat seat, List<SigningKey> keys, FaultSwitches switches) {
    public int member() {
        return seat.member();
    }

    /** An envelope in {@code signer}'s name, under {@code keyHolder}'s key. It is well signed if they are the same. */
    Envelope envelope(int signer, int keyHolder, List<Statement> statements) {
        return Envelope.sign(seat.roster(), seat.groupId(), signer, keys.get(keyHolder), statements);
    }

    Envelope envelope(List<Statement> statements) {
        return envelope(member(), member(), statements);
    }

    /** Leaves out the slices of the next member's apps, while this member censors. */
    List<Submission> uncensored(List<Submission> submissions) {
        if (!switches.isOn(Fault.CENSOR)) {
            return submissions;
        }
        int victim = (member() + 1) % seat.size();
        List<Submission> kept = submissions.stream()
                .filter(slice -> slice.header().publisher().app().member() != victim)
                .toList();
        switches.fire(Fault.CENSOR, submissions.size() - kept.size());
        return kept;
    }

    /** This member and all who have the fault with it. */
    List<Integer> accomplices(Fault fault) {
        BitSet members = switches.members(fault);
        members.set(member());
        return members.stream().boxed().toList();
    }
}
