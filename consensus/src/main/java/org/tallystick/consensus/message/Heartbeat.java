package org.tallystick.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.governance.Catalog;

/**
 * Shows that a node is alive, and how far its partitions have come.
 *
 * @param boot a random number chosen at each start
 * @param number counts up from each start, so that a loss shows
 * @param fitToLead false while the sender is catching up or may not vote
 * @param wantsSurvey asks the receiver to make its next heartbeat a survey
 * @param heights those that changed since the last heartbeat, or all of them in a survey
 */
public record Heartbeat(
        long boot,
        long number,
        boolean fitToLead,
        boolean wantsSurvey,
        @Nullable Survey survey,
        List<Height> heights) implements PeerMessage {
    static final int TYPE = 4;

    /**
     * Marks a heartbeat as a full answer.
     *
     * @param askerBoot shows that it was made after the asker started
     * @param lastSeen the highest counter that the asker signed before that start
     */
    public record Survey(long askerBoot, @Nullable Signed<Statement.Progress> lastSeen) implements Encodable {
        static Survey read(ByteReader in) {
            return new Survey(in.i64(), in.optional(rest -> Signed.read(rest, Statement.Progress.class)));
        }

        @Override
        public void write(ByteWriter out) {
            out.i64(askerBoot).optional(lastSeen);
        }
    }

    @Override
    public Lane lane() {
        return Lane.VOTES;
    }

    static Heartbeat readBody(ByteReader in) {
        return new Heartbeat(
                in.i64(),
                in.u64(),
                in.bool(),
                in.bool(),
                in.optional(Survey::read),
                in.list(Catalog.MAX_PARTITIONS_PER_GROUP + 1, Height::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE)
                .i64(boot)
                .i64(number)
                .bool(fitToLead)
                .bool(wantsSurvey)
                .optional(survey)
                .list(heights);
    }
}
