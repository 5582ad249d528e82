package org.tallystick.ledger.crypto;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;

/** The way from leaf {@code index} of a tree of {@code size} leaves to its root; siblings come lowest first. */
public final class MerklePath implements Encodable {
    /** The path in a tree of one leaf, as most trees are. */
    static final MerklePath ALONE = new MerklePath(0, 1, new byte[0]);

    private final int index;
    private final int size;
    private final byte[] siblings;

    public MerklePath(int index, int size, List<Digest> siblings) {
        this(index, size, MerkleTree.packed(siblings, siblings.size()));
    }

    MerklePath(int index, int size, byte[] siblings) {
        require(index >= 0 && index < size, "a path starts outside its tree");
        require(siblings.length == Digest.BYTES * length(index, size), "a path has the wrong length");
        this.index = index;
        this.size = size;
        this.siblings = siblings;
    }

    public int index() {
        return index;
    }

    public int size() {
        return size;
    }

    public List<Digest> siblings() {
        return new ByteReader(siblings).repeat(siblings.length / Digest.BYTES, Digest::read);
    }

    public Digest rootFrom(Digest leafHash) {
        return size == 1 ? leafHash : climb(leafHash, index, size, siblings);
    }

    static Digest climb(Digest leafHash, long index, long size, byte[] siblings) {
        Sha256 sha = Sha256.local();
        byte[] hash = new byte[Digest.BYTES];
        leafHash.copyTo(hash, 0);
        int next = 0;
        for (long position = index, width = size; width > 1; position /= 2, width = (width + 1) / 2) {
            if (position % 2 == 1) {
                sha.join(siblings, next, hash, 0, hash, 0);
                next += Digest.BYTES;
            } else if (position + 1 < width) {
                sha.join(hash, 0, siblings, next, hash, 0);
                next += Digest.BYTES;
            }
        }
        return Digest.at(hash, 0);
    }

    /** Up to where its path meets that of the last leaf, each node has a sibling. Above that, only right children have. */
    static int length(long index, long size) {
        int levelsBelow = Long.SIZE - Long.numberOfLeadingZeros(index ^ (size - 1));
        return levelsBelow + Long.bitCount(index >>> levelsBelow);
    }

    public int sizeBytes() {
        return 4 + siblings.length;
    }

    /** The length of the byte form that starts with these two numbers. */
    public static int sizeBytes(int index, int size) {
        require(index < size, "a path starts outside its tree");
        return 4 + Digest.BYTES * length(index, size);
    }

    /** Moves past one, making the same checks as {@link #read}. */
    public static void skip(ByteReader in) {
        in.skip(sizeBytes(in.peekU16(0), in.peekU16(2)));
    }

    public static MerklePath read(ByteReader in) {
        int index = in.u16();
        int size = in.u16();
        return index == 0 && size == 1
                ? ALONE
                : new MerklePath(index, size, in.raw(Digest.BYTES * length(index, size)));
    }

    @Override
    public void write(ByteWriter out) {
        out.u16(index).u16(size).raw(siblings);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MerklePath that
                && index == that.index
                && size == that.size
                && Arrays.equals(siblings, that.siblings);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * index + size) + Arrays.hashCode(siblings);
    }

    @Override
    public String toString() {
        return "leaf " + index + " of " + size + " by " + siblings();
    }
}
