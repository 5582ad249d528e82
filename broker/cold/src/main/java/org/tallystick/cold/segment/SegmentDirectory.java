package org.tallystick.cold.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.Sha256;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.SliceAuthor;
import org.tallystick.ledger.log.SlimBatches;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.storage.archive.BlockStart;

/** The sealed start of a segment. It vouches for each block, so that one can be fetched and checked without the others. */
public record SegmentDirectory(List<SliceAuthor> authors, List<Entry> blocks) implements Encodable {
    private static final long MAGIC = 0x54414c4c59534547L;
    private static final int VERSION = 1;

    /**
     * A block is its start, and then its body: the batches and a certificate for the last.
     *
     * @param last the leaf of that certificate
     * @param position counts from the end of the directory's seal
     * @param batchBytes the size of its batches as they travel
     */
    public record Entry(
            ChainHead parent,
            Leaf last,
            int position,
            int startBytes,
            int bodyBytes,
            int batchBytes,
            Digest startHash,
            Digest certificateHash)
            implements Encodable {
        static Entry read(ByteReader in) {
            return new Entry(
                    ChainHead.read(in),
                    Leaf.read(in),
                    in.u32(),
                    in.u32(),
                    in.u32(),
                    in.u32(),
                    Digest.read(in),
                    Digest.read(in));
        }

        @Override
        public void write(ByteWriter out) {
            out.put(parent)
                    .put(last)
                    .u32(position)
                    .u32(startBytes)
                    .u32(bodyBytes)
                    .u32(batchBytes)
                    .put(startHash)
                    .put(certificateHash);
        }

        public int bodyPosition() {
            return position + startBytes;
        }
    }

    /** The length of all that follows the directory. */
    public int blockBytes() {
        return blocks.getLast().bodyPosition() + blocks.getLast().bodyBytes;
    }

    /** The segment's name must hold the height. */
    public Entry holding(long height) {
        return blocks.stream()
                .filter(block -> block.last.height() >= height)
                .findFirst()
                .orElseThrow();
    }

    /** This and the next throw {@link MalformedException} unless the bytes give just what was sealed. */
    public BlockStart startOf(Entry block, ByteBuffer bytes) {
        MalformedException.require(
                hash(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.arrayOffset() + bytes.limit())
                        .equals(block.startHash),
                "a block's start is altered");
        return ByteReader.decode(bytes, BlockStart::read);
    }

    public CertifiedRange bodyOf(Entry block, ByteBuffer bytes) {
        return ByteReader.decode(bytes, in -> {
            List<Batch> batches = SlimBatches.read(in, block.parent, authors);
            MalformedException.require(batches.getLast().hasHash(block.last.batchHash()), "a batch is altered");
            byte[] certificate = in.raw(in.remaining());
            MalformedException.require(
                    hash(certificate, 0, certificate.length).equals(block.certificateHash), "a certificate is altered");
            return new CertifiedRange(batches, ByteReader.decode(certificate, QuorumProof::read));
        });
    }

    /** A damaged block's batches, as far as they can be told apart. Any of them may be altered. */
    public List<Batch> uncheckedBatchesOf(Entry block, ByteBuffer bytes) {
        var batches = new ArrayList<Batch>();
        try {
            SlimBatches.readInto(batches, new ByteReader(bytes), block.parent, authors);
        } catch (MalformedException damaged) {
            // Nothing shows where the next one begins.
        }
        return batches;
    }

    static Digest hash(byte[] bytes, int from, int to) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, bytes, from, to - from);
    }

    public static SegmentDirectory read(ByteReader in) {
        MalformedException.require(in.i64() == MAGIC && in.u16() == VERSION, "it is no segment of this version");
        return new SegmentDirectory(
                in.list(Integer.MAX_VALUE, SliceAuthor::read), in.list(Integer.MAX_VALUE, Entry::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.i64(MAGIC).u16(VERSION).list(authors).list(blocks);
    }
}
