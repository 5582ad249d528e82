package org.tallystick.consensus.message;

import static org.tallystick.ledger.codec.MalformedException.requireU32;
import static org.tallystick.ledger.codec.MalformedException.requireU64;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** How far a partition is certified at some node. */
public record Height(int partition, long height) implements Encodable {
    public Height {
        requireU32(partition);
        requireU64(height);
    }

    public static Height read(ByteReader in) {
        return new Height(in.u32(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partition).i64(height);
    }
}
