package org.tallystick.storage.archive;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.consensus.durable.CertifiedBatch;
import org.tallystick.consensus.durable.SoundStart;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.QuorumProof;

/** Batches and a certificate for the last, as bytes that have passed their checksums. The buffers are never consumed. */
public record RawRange(List<ByteBuffer> batches, ByteBuffer certificate) {
    public static RawRange of(CertifiedRange range) {
        var out = new ByteWriter(range.sizeBytes());
        var batches = new ArrayList<ByteBuffer>(range.batches().size());
        for (Batch batch : range.batches()) {
            int from = out.size();
            batches.add(ByteBuffer.wrap(out.put(batch).array(), from, batch.sizeBytes()));
        }
        return new RawRange(batches, ByteBuffer.wrap(range.certificate().encode()));
    }

    public int batchBytes() {
        int bytes = 0;
        for (ByteBuffer batch : batches) {
            bytes += batch.remaining();
        }
        return bytes;
    }

    /** Writes the batches and then the certificate, as in a {@link CertifiedRange}. */
    public void writeTo(ByteWriter out) {
        batches.forEach(batch -> copy(batch, out));
        copy(certificate, out);
    }

    /** The same, after each batch's length. */
    public void writeWithLengths(ByteWriter out) {
        batches.forEach(batch -> out.u32(batch.remaining()));
        writeTo(out);
    }

    /** Hashes every batch, and checks the links up to the certificate. */
    public CertifiedRange decode() {
        var range = new CertifiedRange(decodeBatches(), ByteReader.decode(certificate, QuorumProof::read));
        requireChain(CertifiedHeader.of(range, 0));
        return range;
    }

    /** Checks each batch against its own header only. */
    public List<Batch> decodeBatches() {
        return batches.stream()
                .map(batch -> ByteReader.decode(batch, Batch::read))
                .toList();
    }

    /** Like {@link #decode}, but it hashes only the headers of the batches after the first. */
    public CertifiedBatch decodeFirst() {
        CertifiedHeader proof = decodeHeaders();
        return new CertifiedBatch(ByteReader.decode(batches.getFirst(), Batch::read), proof);
    }

    /** The batches before the first whose contents do not match its header. Throws if there are none, or a header is damaged. */
    public SoundStart decodeSoundStart() {
        var sound = new ArrayList<Batch>();
        try {
            batches.forEach(batch -> sound.add(ByteReader.decode(batch, Batch::read)));
        } catch (MalformedException damaged) {
            MalformedException.require(!sound.isEmpty(), "its first batch is damaged");
        }
        CertifiedHeader all = decodeHeaders();
        return new SoundStart(
                sound, new CertifiedHeader(all.chain().subList(sound.size() - 1, batches.size()), all.certificate()));
    }

    private CertifiedHeader decodeHeaders() {
        var proof = new CertifiedHeader(
                batches.stream()
                        .map(batch -> BatchHeader.read(new ByteReader(batch)))
                        .toList(),
                ByteReader.decode(certificate, QuorumProof::read));
        requireChain(proof);
        return proof;
    }

    private static void requireChain(CertifiedHeader proof) {
        List<BatchHeader> chain = proof.chain();
        for (int i = 1; i < chain.size(); i++) {
            MalformedException.require(
                    ChainHead.at(chain.get(i - 1)).isFollowedBy(chain.get(i)), "the hash chain is broken");
        }
        MalformedException.require(
                chain.getLast().hash().equals(proof.certificate().leaf().batchHash()),
                "the certificate is for another batch");
    }

    /** A checksum says that bytes are whole, but not that they are the ones that were asked for. */
    public static void requireBatch(ByteBuffer batch, int partition, long height) {
        BatchHeader header = BatchHeader.read(new ByteReader(batch));
        MalformedException.require(
                header.partition() == partition && header.height() == height, "another batch lies in its place");
    }

    private static void copy(ByteBuffer bytes, ByteWriter out) {
        out.raw(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    }
}
