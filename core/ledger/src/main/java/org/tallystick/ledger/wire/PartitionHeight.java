package org.tallystick.ledger.wire;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** A place in a partition's chain. Height 0 is its start, before any batch. */
public record PartitionHeight(int partition, long height) implements Encodable {
    static PartitionHeight read(ByteReader in) {
        return new PartitionHeight(in.u32(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partition).i64(height);
    }
}
