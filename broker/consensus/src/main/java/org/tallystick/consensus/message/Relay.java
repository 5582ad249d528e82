package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireAtMost;

import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.log.Submission;

/**
 * Publishers' slices, sent to their leader, or to everyone once they are late.
 *
 * @param isLate asks the receiver to check their signatures, so that it may blame a leader that ignores them
 */
public record Relay(List<Submission> submissions, boolean isLate) implements PeerMessage {
    public static final int MAX_SUBMISSIONS = 1024;

    static final int TYPE = 3;

    public Relay {
        requireAtMost(MAX_SUBMISSIONS, submissions);
    }

    public Relay(List<Submission> submissions) {
        this(submissions, false);
    }

    static Relay readBody(ByteReader in) {
        return new Relay(in.list(MAX_SUBMISSIONS, Submission::read), in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).list(submissions).bool(isLate);
    }
}
