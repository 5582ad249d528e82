package org.tallystick.consensus.durable;

import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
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

    public int sizeBytes() {
        return batches.stream().mapToInt(ByteBuffer::remaining).sum();
    }

    public byte[] after(Encodable prefix) {
        return CertifiedRange.encodeAfter(prefix, batches, certificate);
    }
}
