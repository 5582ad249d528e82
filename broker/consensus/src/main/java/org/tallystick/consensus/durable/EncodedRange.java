package org.tallystick.consensus.durable;

import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.proof.CertifiedRange;

/** A {@link CertifiedRange} as the bytes of its batches and of its certificate, for whoever only passes it on. The buffers are never consumed. */
public record EncodedRange(List<ByteBuffer> batches, ByteBuffer certificate) {
    public static EncodedRange of(CertifiedRange range) {
        return new EncodedRange(
                range.batches().stream()
                        .map(batch -> ByteBuffer.wrap(batch.encode()))
                        .toList(),
                ByteBuffer.wrap(range.certificate().encode()));
    }

    public BatchHeader first() {
        return BatchHeader.read(new ByteReader(batches.getFirst()));
    }

    public BatchHeader last() {
        return BatchHeader.read(new ByteReader(batches.getLast()));
    }

    /** The size of its batches, as {@link CertifiedRange#sizeBytes} gives it. */
    public int sizeBytes() {
        int bytes = 0;
        for (ByteBuffer batch : batches) {
            bytes += batch.remaining();
        }
        return bytes;
    }

    /** Its byte form, after the start of a message. */
    public byte[] after(Encodable prefix) {
        byte[] start = prefix.encode();
        var out = new ByteWriter(start.length + Integer.BYTES + sizeBytes() + certificate.remaining());
        out.raw(start).u32(batches.size());
        batches.forEach(batch -> new ByteReader(batch).passOn(batch.remaining(), out));
        new ByteReader(certificate).passOn(certificate.remaining(), out);
        return out.array();
    }
}
