package org.tallystick.ledger.proof;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;

/** Consecutive batches of one partition, and a certificate for the last, which covers the rest through the chain. */
public record CertifiedRange(List<Batch> batches, QuorumProof certificate) implements Encodable {
    public CertifiedRange {
        require(!batches.isEmpty() && batches.size() <= Limits.MAX_RANGE_BATCHES, "a range is empty or too long");
    }

    public Batch first() {
        return batches.get(0);
    }

    public Batch last() {
        return batches.get(batches.size() - 1);
    }

    public int partition() {
        return first().partition();
    }

    /** The size of its batches. */
    public int sizeBytes() {
        int bytes = 0;
        for (int i = 0; i < batches.size(); i++) {
            bytes += batches.get(i).sizeBytes();
        }
        return bytes;
    }

    /** The start of a message, and then the byte form of the range that has these batches and this certificate. */
    public static byte[] encodeAfter(Encodable prefix, List<ByteBuffer> batches, ByteBuffer certificate) {
        byte[] start = prefix.encode();
        int batchBytes = batches.stream().mapToInt(ByteBuffer::remaining).sum();
        var out = new ByteWriter(start.length + Integer.BYTES + batchBytes + certificate.remaining());
        out.raw(start).u32(batches.size());
        batches.forEach(batch -> new ByteReader(batch).passOn(batch.remaining(), out));
        new ByteReader(certificate).passOn(certificate.remaining(), out);
        return out.array();
    }

    public static CertifiedRange read(ByteReader in) {
        var range = new CertifiedRange(in.list(Limits.MAX_RANGE_BATCHES, Batch::read), QuorumProof.read(in));
        require(range.sizeBytes() <= Limits.MAX_RANGE_BYTES, "a range is too large");
        return range;
    }

    @Override
    public void write(ByteWriter out) {
        out.list(batches).put(certificate);
    }
}
