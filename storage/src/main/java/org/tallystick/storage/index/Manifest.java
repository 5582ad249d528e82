package org.tallystick.storage.index;

import java.util.List;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.storage.journal.FrameHeader;

/** The head of a checkpoint: the last frame that it covers, and the state that belongs to no partition. */
record Manifest(FrameHeader lastFrame, long counter, boolean hasAmnesia, List<Signed<Statement.Progress>> witnessed)
        implements Encodable {
    static final Manifest EMPTY = new Manifest(FrameHeader.NONE, 0, false, List.of());

    static Manifest read(ByteReader in) {
        return new Manifest(
                FrameHeader.read(in),
                in.i64(),
                in.bool(),
                in.list(256, _ -> Signed.read(in, Statement.Progress.class)));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(lastFrame).i64(counter).bool(hasAmnesia).list(witnessed);
    }
}
