package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;

/**
 * Follows proposals, slices or locks down their lane. Its echo comes back among the votes, and tells that they are no longer queued.
 *
 * @param sentAtMicros by the clock of the node that probes, which alone reads it
 */
public record LaneProbe(Lane probed, long sentAtMicros, boolean isEcho) implements PeerMessage {
    static final int TYPE = 16;

    public LaneProbe {
        MalformedException.require(probed != Lane.VOTES && probed != Lane.HISTORY, "that lane is not probed");
    }

    static LaneProbe readBody(ByteReader in) {
        return new LaneProbe(in.oneOf(Lane.values()), in.i64(), in.bool());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u8(probed.ordinal()).i64(sentAtMicros).bool(isEcho);
    }
}
