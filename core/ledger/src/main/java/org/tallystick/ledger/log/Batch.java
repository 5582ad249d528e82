package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;

/** A header and what it commits to: slices, or else a checkpoint. One that does not match its header cannot be made. */
public final class Batch implements Encodable, BatchOutline {
    private final BatchHeader header;
    private final List<Slice> slices;
    /** Null for a checkpoint, and for a lone slice. */
    private final @Nullable MerkleTree tree;

    private final @Nullable Checkpoint checkpoint;
    private final ChainHead head;
    private final int sizeBytes;

    public Batch(BatchHeader header, List<Slice> slices) {
        this(header, slices, Contents.of(slices));
    }

    private Batch(BatchHeader header, List<Slice> slices, Contents contents) {
        long bytes = BatchHeader.BYTES;
        for (int i = 0; i < slices.size(); i++) {
            Slice slice = slices.get(i);
            require(slice.header().partition() == header.partition(), "a batch holds another partition's slice");
            bytes += slice.sizeBytes();
        }
        require(bytes <= Limits.MAX_BATCH_BYTES, "a batch is too large");
        require(
                header.sliceCount() == slices.size()
                        && header.recordCount() == contents.records()
                        && header.slicesRoot().equals(contents.root()),
                "a batch's contents do not match its header");
        this.header = header;
        this.slices = List.copyOf(slices);
        this.tree = contents.tree();
        this.head = ChainHead.at(header);
        this.sizeBytes = (int) bytes;
        this.checkpoint = null;
    }

    public Batch(BatchHeader header, Checkpoint checkpoint) {
        require(
                header.sliceCount() == 0
                        && header.recordCount() == 0
                        && header.slicesRoot().equals(checkpoint.hash()),
                "a batch's contents do not match its header");
        this.header = header;
        this.slices = List.of();
        this.tree = null;
        this.head = ChainHead.at(header);
        this.sizeBytes = BatchHeader.BYTES + checkpoint.encode().length;
        this.checkpoint = checkpoint;
    }

    /** Makes the batch that follows {@code parent}, at level 2. Time and governance height are raised to the parent's if lower. */
    public static Batch after(
            ChainHead parent, int group, int epoch, long timeMillis, long governanceHeight, List<Slice> slices) {
        var contents = Contents.of(slices);
        return new Batch(
                headerAfter(
                        parent,
                        group,
                        epoch,
                        timeMillis,
                        governanceHeight,
                        contents.records(),
                        slices.size(),
                        contents.root()),
                slices,
                contents);
    }

    public static Batch checkpointAfter(
            ChainHead parent, int group, int epoch, long timeMillis, long governanceHeight, Checkpoint checkpoint) {
        return new Batch(
                headerAfter(parent, group, epoch, timeMillis, governanceHeight, 0, 0, checkpoint.hash()), checkpoint);
    }

    /** The same contents under a header that states that level. */
    public Batch atLevel(int level) {
        if (level == header.level()) {
            return this;
        }
        return checkpoint == null
                ? new Batch(header.atLevel(level), slices)
                : new Batch(header.atLevel(level), checkpoint);
    }

    private static BatchHeader headerAfter(
            ChainHead parent,
            int group,
            int epoch,
            long timeMillis,
            long governanceHeight,
            int records,
            int slices,
            Digest root) {
        return new BatchHeader(
                group,
                FormatLevel.SECOND,
                epoch,
                parent.partition(),
                parent.height() + 1,
                parent.nextOffset(),
                records,
                slices,
                Math.max(timeMillis, parent.timeMillis()),
                Math.max(governanceHeight, parent.governanceHeight()),
                root,
                parent.hash());
    }

    /** A slice's leaf says how many records come before it, so that its path alone proves its offsets. */
    public static Digest leafHash(int recordsBefore, Digest sliceDigest) {
        return MerkleTree.leafHash(out -> out.u32(recordsBefore).put(sliceDigest));
    }

    /** What a header must say of its slices. */
    private record Contents(
            int records, Digest root, @Nullable MerkleTree tree) {
        static Contents of(List<Slice> slices) {
            require(!slices.isEmpty() && slices.size() <= Limits.MAX_BATCH_SLICES, "a batch has no slices or too many");
            if (slices.size() == 1) {
                return new Contents(
                        slices.get(0).header().count(),
                        leafHash(0, slices.get(0).digest()),
                        null);
            }
            var leaves = new ArrayList<Digest>(slices.size());
            int recordsBefore = 0;
            for (Slice slice : slices) {
                leaves.add(leafHash(recordsBefore, slice.digest()));
                recordsBefore += slice.header().count();
            }
            var tree = new MerkleTree(leaves);
            return new Contents(recordsBefore, tree.root(), tree);
        }
    }

    public BatchHeader header() {
        return header;
    }

    public List<Slice> slices() {
        return slices;
    }

    public MerklePath pathOf(int sliceIndex) {
        Objects.checkIndex(sliceIndex, slices.size());
        return tree == null ? MerkleTree.lonePath() : tree.path(sliceIndex);
    }

    /** Null for a batch of slices. */
    public @Nullable Checkpoint checkpoint() {
        return checkpoint;
    }

    /** The chain's head once this batch is added. */
    public ChainHead head() {
        return head;
    }

    @Override
    public Digest hash() {
        return head.hash();
    }

    public boolean isSameAs(Batch other) {
        return this == other || hash().equals(other.hash());
    }

    @Override
    public int partition() {
        return header.partition();
    }

    public long height() {
        return header.height();
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    @Override
    public int level() {
        return header.level();
    }

    @Override
    public int epoch() {
        return header.epoch();
    }

    @Override
    public long timeMillis() {
        return header.timeMillis();
    }

    @Override
    public int sliceCount() {
        return slices.size();
    }

    @Override
    public RowKey rowKeyOf(int slice) {
        return slices.get(slice).header().publisher().rowKey();
    }

    @Override
    public long firstSequenceOf(int slice) {
        return slices.get(slice).header().firstSequence();
    }

    @Override
    public int sizeBytesOf(int slice) {
        return slices.get(slice).sizeBytes();
    }

    public static Batch read(ByteReader in) {
        var header = BatchHeader.read(in);
        if (header.sliceCount() == 0) {
            return new Batch(header, Checkpoint.read(in));
        }
        require(header.sliceCount() <= Limits.MAX_BATCH_SLICES, "a batch has too many slices");
        return new Batch(header, in.repeat(header.sliceCount(), Slice::read));
    }

    @Override
    public void write(ByteWriter out) {
        header.write(out);
        for (int i = 0; i < slices.size(); i++) {
            slices.get(i).write(out);
        }
        if (checkpoint != null) {
            out.put(checkpoint);
        }
    }
}
