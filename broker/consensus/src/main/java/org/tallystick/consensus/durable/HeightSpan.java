package org.tallystick.consensus.durable;

import static org.tallystick.ledger.codec.MalformedException.require;

import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** Consecutive heights of one partition. */
public record HeightSpan(int partition, long firstHeight, long lastHeight) implements Encodable {
    public static HeightSpan read(ByteReader in) {
        var span = new HeightSpan(in.u32(), in.u64(), in.u64());
        require(span.firstHeight > 0 && span.firstHeight <= span.lastHeight, "a span has no heights");
        return span;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partition).i64(firstHeight).i64(lastHeight);
    }
}
