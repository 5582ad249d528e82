package org.tallystick.ledger.proof;

import java.util.Objects;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Checkpoint;

/** Proves a checkpoint, and with it the point below which a partition's batches may be gone. */
public record CertifiedCheckpoint(Checkpoint checkpoint, CertifiedHeader batch) implements Encodable {
    /** The batch at {@code batchIndex} must be a checkpoint. */
    public static CertifiedCheckpoint of(CertifiedRange range, int batchIndex) {
        return new CertifiedCheckpoint(
                Objects.requireNonNull(range.batches().get(batchIndex).checkpoint()),
                CertifiedHeader.of(range, batchIndex));
    }

    public int partition() {
        return batch.header().partition();
    }

    public static CertifiedCheckpoint read(ByteReader in) {
        return new CertifiedCheckpoint(Checkpoint.read(in), CertifiedHeader.read(in));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(checkpoint).put(batch);
    }
}
