package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireU32;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;

/** Asks for the start of the present view: its leader's {@link NewView}, or else each member's {@link Statement.LockHeight}. */
public record ViewQuery(int partition) implements PeerMessage {
    static final int TYPE = 8;

    public ViewQuery {
        requireU32(partition);
    }

    static ViewQuery readBody(ByteReader in) {
        return new ViewQuery(in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.u8(TYPE).u32(partition);
    }
}
