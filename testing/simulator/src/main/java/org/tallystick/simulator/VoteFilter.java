package org.tallystick.simulator;

import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Phase;

/** For blockages that single out one phase. */
public final class VoteFilter {
    private VoteFilter() {}

    public static boolean carries(PeerMessage message, Phase phase) {
        return message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(statement -> statement instanceof Statement.Vote vote && vote.phase() == phase);
    }
}
