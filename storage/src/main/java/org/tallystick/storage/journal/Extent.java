package org.tallystick.storage.journal;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Where one record lies in the journal. */
public record Extent(long position, int length) implements Encodable {
    public static Extent read(ByteReader in) {
        return new Extent(in.u64(), in.u32());
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(position).u32(length);
    }
}
