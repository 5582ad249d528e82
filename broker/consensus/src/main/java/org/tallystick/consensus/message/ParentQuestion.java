package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * Asks a node of the parent group for more of the governance log.
 *
 * @param recovery the last recovery of group 0 that the asker's copy states
 * @param stamp unless it is 0, it comes back as the ID of an answer that leaves out no decision
 */
public record ParentQuestion(long afterHeight, int recovery, long stamp) implements Encodable {
    public static ParentQuestion read(ByteReader in) {
        return new ParentQuestion(in.u64(), in.u32(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(afterHeight).u32(recovery).i64(stamp);
    }
}
