package org.tallystick.consensus.joining;

import java.util.List;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** A {@link Candidate}'s word on whether it has caught up, and the heights after which it wants batches. With none it wants a survey. */
public record CandidateQuestion(boolean isCaughtUp, List<Height> after) implements Encodable {
    public static CandidateQuestion read(ByteReader in) {
        return new CandidateQuestion(in.bool(), in.list(HistoryQuery.MAX_PARTITIONS, Height::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.bool(isCaughtUp).list(after);
    }
}
