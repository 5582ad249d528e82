package org.tallystick.client.model;

import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;

/** Who logs a record, where, and under which number. A sealed record opens only there, so nobody can pass a copy off as their own. */
public record RecordOrigin(int partitionId, PublisherId publisher, long sequence) implements Encodable {
    public static RecordOrigin of(SliceHeader slice, int index) {
        return new RecordOrigin(slice.partition(), slice.publisher(), slice.firstSequence() + index);
    }

    @Override
    public byte[] encode() {
        return new ByteWriter(Integer.BYTES + publisher.sizeBytes() + Long.BYTES)
                .put(this)
                .array();
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(partitionId).put(publisher).i64(sequence);
    }
}
