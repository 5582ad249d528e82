package org.tallystick.ledger.log;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Where one publisher stands in one partition. It outlives the publisher's records, or they could be replayed. */
public record SequenceEntry(RowKey key, long session, long nextSequence) implements Encodable {
    public SequenceEntry(PublisherId publisher, long session, long nextSequence) {
        this(publisher.rowKey(), session, nextSequence);
    }

    public boolean isOf(PublisherId publisher) {
        return key.equals(publisher.rowKey());
    }

    public static SequenceEntry read(ByteReader in) {
        return new SequenceEntry(RowKey.read(in), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.put(key).i64(session).i64(nextSequence);
    }
}
