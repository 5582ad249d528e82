package org.tallystick.consensus.joining;

import java.util.List;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * What a {@link Candidate} asks a member's node.
 *
 * @param isCaughtUp the candidate's own word, which is only for the operators
 * @param after the heights after which it wants batches. With none it asks for a {@link CandidateAnswer.Survey}
 */
public record CandidateQuestion(boolean isCaughtUp, List<Height> after) implements Encodable {
    public static CandidateQuestion read(ByteReader in) {
        return new CandidateQuestion(in.bool(), in.list(HistoryQuery.MAX_PARTITIONS, Height::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.bool(isCaughtUp).list(after);
    }
}
