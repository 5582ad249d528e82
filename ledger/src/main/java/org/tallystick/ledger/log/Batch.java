package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;

/** A header and the slices that it commits to. One whose slices do not match its header cannot be made or read. */
public final class Batch implements Encodable {
    private final BatchHeader header;
    private final List<Slice> slices;
    private final MerkleTree tree;
    private final ChainHead head;
    private final int sizeBytes;

    public Batch(BatchHeader header, List<Slice> slices) {
        this(header, slices, treeOf(slices));
    }

    private Batch(BatchHeader header, List<Slice> slices, MerkleTree tree) {
        long bytes = BatchHeader.BYTES;
        int records = 0;
        for (Slice slice : slices) {
            require(slice.header().partition() == header.partition(), "a batch holds another partition's slice");
            bytes += slice.sizeBytes();
            records += slice.header().count();
        }
        require(bytes <= Limits.MAX_BATCH_BYTES, "a batch is too large");
        require(
                header.sliceCount() == slices.size()
                        && header.recordCount() == records
                        && header.slicesRoot().equals(tree.root()),
                "a batch's contents do not match its header");
        this.header = header;
        this.slices = List.copyOf(slices);
        this.tree = tree;
        this.head = ChainHead.at(header);
        this.sizeBytes = (int) bytes;
    }

    /** Makes the batch that follows {@code parent}. Time and governance height are raised to the parent's if lower. */
    public static Batch after(
            ChainHead parent, int group, int epoch, long timeMillis, long governanceHeight, List<Slice> slices) {
        MerkleTree tree = treeOf(slices);
        int records = 0;
        for (Slice slice : slices) {
            records += slice.header().count();
        }
        var header = new BatchHeader(
                group,
                epoch,
                parent.partition(),
                parent.height() + 1,
                parent.nextOffset(),
                records,
                slices.size(),
                Math.max(timeMillis, parent.timeMillis()),
                Math.max(governanceHeight, parent.governanceHeight()),
                tree.root(),
                parent.hash());
        return new Batch(header, slices, tree);
    }

    /** A slice's leaf says how many records come before it, so that its path alone proves its offsets. */
    public static Digest leafHash(int recordsBefore, Digest sliceDigest) {
        return MerkleTree.leafHash(out -> out.u32(recordsBefore).put(sliceDigest));
    }

    private static MerkleTree treeOf(List<Slice> slices) {
        require(!slices.isEmpty() && slices.size() <= Limits.MAX_BATCH_SLICES, "a batch has no slices or too many");
        var leaves = new ArrayList<Digest>(slices.size());
        int recordsBefore = 0;
        for (Slice slice : slices) {
            leaves.add(leafHash(recordsBefore, slice.digest()));
            recordsBefore += slice.header().count();
        }
        return new MerkleTree(leaves);
    }

    public BatchHeader header() {
        return header;
    }

    public List<Slice> slices() {
        return slices;
    }

    public MerklePath pathOf(int sliceIndex) {
        return tree.path(sliceIndex);
    }

    /** The chain's head once this batch is added. */
    public ChainHead head() {
        return head;
    }

    public Digest hash() {
        return head.hash();
    }

    public int partition() {
        return header.partition();
    }

    public long height() {
        return header.height();
    }

    /** The exact length of its byte form. */
    public int sizeBytes() {
        return sizeBytes;
    }

    public static Batch read(ByteReader in) {
        var header = BatchHeader.read(in);
        require(header.sliceCount() <= Limits.MAX_BATCH_SLICES, "a batch has too many slices");
        return new Batch(header, in.repeat(header.sliceCount(), Slice::read));
    }

    @Override
    public void write(ByteWriter out) {
        out.put(header);
        slices.forEach(out::put);
    }
}
