package org.tallystick.cold;

import org.tallystick.cold.segment.SegmentName;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/**
 * What a rescue has written out of one branch's segments.
 *
 * @param plan the number of the recovery that gave it up
 * @param branch the last recovery before those segments were written
 */
record RescuedHeights(int plan, int partition, int branch, long afterHeight, long lastHeight) implements Encodable {
    boolean has(long height) {
        return height > afterHeight && height <= lastHeight;
    }

    /** For a segment of its partition. */
    boolean covers(SegmentName name) {
        return name.recovery() == branch && has(name.afterHeight() + 1) && has(name.lastHeight());
    }

    static RescuedHeights read(ByteReader in) {
        return new RescuedHeights(in.u32(), in.u32(), in.u32(), in.u64(), in.u64());
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(plan).u32(partition).u32(branch).i64(afterHeight).i64(lastHeight);
    }
}
