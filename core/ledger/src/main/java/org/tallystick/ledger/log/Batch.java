package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Sha256;

/**
 * A header and what it commits to: slices, or else a checkpoint. One that does not match its header cannot be made.
 *
 * <p>Most batches hold one message, and each is visited several times by threads that did not read it. So the header and its hash lie
 * flat in this one object, and methods that return an object mostly make it anew. See journal/flat-batches.md.
 */
public final class Batch implements Encodable, BatchOutline {
    private final int partition;
    private final int group;
    private final int level;
    private final int epoch;
    private final int recordCount;
    private final int sliceCount;
    private final int sizeBytes;
    private final long height;
    private final long firstOffset;
    private final long timeMillis;
    private final long governanceHeight;

    private final long hashA;
    private final long hashB;
    private final long hashC;
    private final long hashD;
    private final long parentA;
    private final long parentB;
    private final long parentC;
    private final long parentD;
    private final long rootA;
    private final long rootB;
    private final long rootC;
    private final long rootD;

    /** Null unless it has exactly one. */
    private final @Nullable Slice loneSlice;

    private final List<Slice> slices;

    /** Null for a checkpoint, and for a lone slice. */
    private final @Nullable MerkleTree tree;

    private final @Nullable Checkpoint checkpoint;

    public Batch(BatchHeader header, List<Slice> slices) {
        this(header, Contents.of(slices));
    }

    public Batch(BatchHeader header, Checkpoint checkpoint) {
        this(header, Contents.of(checkpoint));
    }

    private Batch(BatchHeader header, Contents contents) {
        slices = contents.slices;
        for (int i = 0; i < slices.size(); i++) {
            require(slices.get(i).partition() == header.partition(), "a batch holds another partition's slice");
            require(
                    !slices.get(i).isOfAGuest()
                            || LevelRule.isKnownAt(
                                    header.level(), slices.get(i).publisher().app()),
                    "a batch's level has no guests of that kind");
        }
        require(contents.sizeBytes <= Limits.MAX_BATCH_BYTES - BatchHeader.BYTES, "a batch is too large");
        require(
                header.sliceCount() == slices.size()
                        && header.recordCount() == contents.records
                        && header.slicesRoot().equals(contents.root),
                "a batch's contents do not match its header");
        loneSlice = slices.size() == 1 ? slices.get(0) : null;
        tree = contents.tree;
        checkpoint = contents.checkpoint;
        sizeBytes = BatchHeader.BYTES + (int) contents.sizeBytes;

        partition = header.partition();
        group = header.group();
        level = header.level();
        epoch = header.epoch();
        recordCount = header.recordCount();
        sliceCount = header.sliceCount();
        height = header.height();
        firstOffset = header.firstOffset();
        timeMillis = header.timeMillis();
        governanceHeight = header.governanceHeight();
        Digest hash = header.hash();
        hashA = hash.a();
        hashB = hash.b();
        hashC = hash.c();
        hashD = hash.d();
        Digest parent = header.parent();
        parentA = parent.a();
        parentB = parent.b();
        parentC = parent.c();
        parentD = parent.d();
        rootA = contents.root.a();
        rootB = contents.root.b();
        rootC = contents.root.c();
        rootD = contents.root.d();
    }

    /** Makes the batch that follows {@code parent}, at the latest level. Time and governance height are raised to the parent's if lower. */
    public static Batch after(
            ChainHead parent, int group, int epoch, long timeMillis, long governanceHeight, List<Slice> slices) {
        return after(parent, group, FormatLevel.LATEST, epoch, timeMillis, governanceHeight, slices);
    }

    static Batch after(
            ChainHead parent,
            int group,
            int level,
            int epoch,
            long timeMillis,
            long governanceHeight,
            List<Slice> slices) {
        return after(parent, group, level, epoch, timeMillis, governanceHeight, Contents.of(slices));
    }

    public static Batch checkpointAfter(
            ChainHead parent, int group, int epoch, long timeMillis, long governanceHeight, Checkpoint checkpoint) {
        return after(parent, group, FormatLevel.LATEST, epoch, timeMillis, governanceHeight, Contents.of(checkpoint));
    }

    private static Batch after(
            ChainHead parent,
            int group,
            int level,
            int epoch,
            long timeMillis,
            long governanceHeight,
            Contents contents) {
        var header = new BatchHeader(
                group,
                level,
                epoch,
                parent.partition(),
                parent.height() + 1,
                parent.nextOffset(),
                contents.records,
                contents.slices.size(),
                Math.max(timeMillis, parent.timeMillis()),
                Math.max(governanceHeight, parent.governanceHeight()),
                contents.root,
                parent.hash());
        return new Batch(header, contents);
    }

    /** The same contents under a header that states that level. */
    public Batch atLevel(int other) {
        if (other == level) {
            return this;
        }
        BatchHeader header = header().atLevel(other);
        return checkpoint == null ? new Batch(header, slices) : new Batch(header, checkpoint);
    }

    /** A slice's leaf says how many records come before it, so that its path alone proves its offsets. */
    public static Digest leafHash(int recordsBefore, Digest sliceDigest) {
        Sha256 sha = Sha256.local();
        sliceDigest.write(sha.start(Sha256.Domain.TREE_LEAF).u32(recordsBefore));
        return sha.finish();
    }

    /** What follows a header, and what the header must say of it. */
    private record Contents(
            List<Slice> slices,
            @Nullable Checkpoint checkpoint,
            int records,
            long sizeBytes,
            Digest root,
            @Nullable MerkleTree tree) {
        static Contents of(List<Slice> given) {
            List<Slice> slices = List.copyOf(given);
            require(!slices.isEmpty() && slices.size() <= Limits.MAX_BATCH_SLICES, "a batch has no slices or too many");
            if (slices.size() == 1) {
                Slice lone = slices.get(0);
                return new Contents(slices, null, lone.count(), lone.sizeBytes(), leafHash(0, lone.digest()), null);
            }
            var leaves = new MerkleTree.Builder(slices.size());
            int records = 0;
            long sizeBytes = 0;
            for (Slice slice : slices) {
                leaves.addHash(leafHash(records, slice.digest()));
                records += slice.count();
                sizeBytes += slice.sizeBytes();
            }
            MerkleTree tree = leaves.build();
            return new Contents(slices, null, records, sizeBytes, tree.root(), tree);
        }

        static Contents of(Checkpoint checkpoint) {
            // As Checkpoint.hash, but encoding it once for both its size and its hash.
            Sha256 sha = Sha256.local();
            int sizeBytes = sha.start(Sha256.Domain.CHECKPOINT).put(checkpoint).size() - 1;
            return new Contents(List.of(), checkpoint, 0, sizeBytes, sha.finish(), null);
        }
    }

    public BatchHeader header() {
        return new BatchHeader(
                group,
                level,
                epoch,
                partition,
                height,
                firstOffset,
                recordCount,
                sliceCount,
                timeMillis,
                governanceHeight,
                new Digest(rootA, rootB, rootC, rootD),
                parent());
    }

    public int group() {
        return group;
    }

    @Override
    public int level() {
        return level;
    }

    @Override
    public int epoch() {
        return epoch;
    }

    @Override
    public int partition() {
        return partition;
    }

    public long height() {
        return height;
    }

    public long firstOffset() {
        return firstOffset;
    }

    public long nextOffset() {
        return firstOffset + recordCount;
    }

    public int recordCount() {
        return recordCount;
    }

    @Override
    public long timeMillis() {
        return timeMillis;
    }

    public long governanceHeight() {
        return governanceHeight;
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    /** The chain's head once this batch is added. */
    public ChainHead head() {
        return new ChainHead(partition, height, nextOffset(), timeMillis, governanceHeight, hash());
    }

    @Override
    public Digest hash() {
        return new Digest(hashA, hashB, hashC, hashD);
    }

    public Digest parent() {
        return new Digest(parentA, parentB, parentC, parentD);
    }

    /** One of the four words of its {@link #hash}. */
    public long hashWord(int index) {
        return index < 2 ? (index == 0 ? hashA : hashB) : (index == 2 ? hashC : hashD);
    }

    /** One of the four words of its {@link #parent}. */
    public long parentWord(int index) {
        return index < 2 ? (index == 0 ? parentA : parentB) : (index == 2 ? parentC : parentD);
    }

    public boolean hasHash(Digest hash) {
        return hash.hasWords(hashA, hashB, hashC, hashD);
    }

    public boolean hasParent(Digest hash) {
        return hash.hasWords(parentA, parentB, parentC, parentD);
    }

    public boolean isSameAs(Batch other) {
        return hashA == other.hashA && hashB == other.hashB && hashC == other.hashC && hashD == other.hashD;
    }

    /** See {@link ChainHead#isFollowedBy}. */
    public boolean follows(ChainHead head) {
        return hasParent(head.hash()) && head.leadsTo(partition, height, firstOffset, timeMillis, governanceHeight);
    }

    public boolean follows(Batch before) {
        return follows(before.head());
    }

    public List<Slice> slices() {
        return slices;
    }

    @Override
    public int sliceCount() {
        return sliceCount;
    }

    public Slice slice(int index) {
        return index == 0 && loneSlice != null ? loneSlice : slices.get(index);
    }

    @Override
    public RowKey rowKeyOf(int slice) {
        return slice(slice).rowKey();
    }

    @Override
    public long firstSequenceOf(int slice) {
        return slice(slice).firstSequence();
    }

    @Override
    public int sizeBytesOf(int slice) {
        return slice(slice).sizeBytes();
    }

    public MerklePath pathOf(int sliceIndex) {
        Objects.checkIndex(sliceIndex, sliceCount);
        return tree == null ? MerkleTree.lonePath() : tree.path(sliceIndex);
    }

    public boolean isCheckpoint() {
        return sliceCount == 0;
    }

    /** Null for a batch of slices. */
    public @Nullable Checkpoint checkpoint() {
        return checkpoint;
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
        header().write(out);
        for (int i = 0; i < sliceCount; i++) {
            slice(i).write(out);
        }
        if (checkpoint != null) {
            out.put(checkpoint);
        }
    }
}
