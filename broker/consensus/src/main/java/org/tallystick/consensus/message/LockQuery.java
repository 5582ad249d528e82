package org.tallystick.consensus.message;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/** Asks for the receiver's lock, with the batches that lead to it from the asker's certified height. */
public record LockQuery(Height certified) implements PeerMessage {
    static final int TYPE = 6;

    static LockQuery readBody(ByteReader in) {
        return new LockQuery(Height.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).put(certified);
    }
}
