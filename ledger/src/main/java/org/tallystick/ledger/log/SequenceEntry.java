package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Where one publisher stands in one partition. It outlives the publisher's records, or they could be replayed. */
public record SequenceEntry(PublisherId publisher, long session, long nextSequence) implements Encodable {
    public static SequenceEntry read(ByteReader in) {
        return new SequenceEntry(PublisherId.read(in), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(publisher).i64(session).i64(nextSequence);
    }
}
