package org.tallystick.ledger.log;

import static org.tallystick.ledger.codec.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.Encodable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.Sha256;

/** The records of one slice, kept as they travel, with their hashes. To a broker a record is only bytes. */
public final class Records implements Encodable {
    /** What a tree takes for each leaf. */
    private static final int KEPT_HASH_BYTES = 2 * Digest.BYTES;

    /** They lie in it from {@link #from} to its end. */
    private final byte[] bytes;

    private final int from;
    private final int count;

    /** Null for one record, and where they would outweigh the records. Every allowance counts bytes as sent, so empty records must not swell. */
    private final @Nullable MerkleTree tree;

    private final Digest root;

    private Records(byte[] bytes, int from, int count, @Nullable MerkleTree tree, Digest root) {
        this.bytes = bytes;
        this.from = from;
        this.count = count;
        this.tree = tree;
        this.root = root;
    }

    /** Checks and hashes the records that fill the rest of the array, which must never change. */
    static Records at(byte[] bytes, int from) {
        int length = bytes.length - from;
        require(length > 0 && length <= Limits.MAX_SLICE_BODY_BYTES, "a slice is empty or too large");
        if (length >= 4 && BigEndian.getInt(bytes, from) == length - 4) {
            return ofOne(bytes, from, Sha256.hash(Sha256.Domain.TREE_LEAF, bytes, from + 4, length - 4));
        }
        return withTree(bytes, from, treeOf(bytes, from));
    }

    private static Records withTree(byte[] bytes, int from, MerkleTree tree) {
        boolean isKept = tree.size() > 1 && tree.size() * KEPT_HASH_BYTES <= bytes.length - from;
        return new Records(bytes, from, tree.size(), isKept ? tree : null, tree.root());
    }

    static Records ofOne(byte[] bytes, int from, Digest hash) {
        return new Records(bytes, from, 1, null, hash);
    }

    private static MerkleTree treeOf(byte[] bytes, int from) {
        int count = 0;
        for (var in = new ByteReader(bytes, from, bytes.length - from); in.remaining() > 0; count++) {
            require(count < Limits.MAX_SLICE_RECORDS, "a slice has too many records");
            in.skip(in.u32());
        }
        var tree = new MerkleTree.Builder(count);
        for (int at = from; at < bytes.length; ) {
            int length = BigEndian.getInt(bytes, at);
            int nextAt = at + 4 + length;
            if (nextAt == bytes.length) {
                tree.add(bytes, at + 4, length);
                break;
            }
            int nextLength = BigEndian.getInt(bytes, nextAt);
            tree.addTwo(bytes, at + 4, length, nextAt + 4, nextLength);
            at = nextAt + 4 + nextLength;
        }
        return tree.build();
    }

    public static Records of(List<byte[]> records) {
        return at(joined(records), 0);
    }

    /** For their author, who has the {@link #hashOf} each. Whoever reads them hashes them again. */
    public static Records of(List<byte[]> records, List<Digest> hashes) {
        byte[] bytes = joined(records);
        require(bytes.length <= Limits.MAX_SLICE_BODY_BYTES, "a slice is too large");
        require(
                records.size() <= Limits.MAX_SLICE_RECORDS && records.size() == hashes.size(),
                "a slice has too many records");
        return withTree(bytes, 0, new MerkleTree(hashes));
    }

    private static byte[] joined(List<byte[]> records) {
        int bytes = 0;
        for (byte[] record : records) {
            bytes += 4 + record.length;
        }
        var out = new ByteWriter(bytes);
        for (byte[] record : records) {
            out.bytes(record);
        }
        return out.array();
    }

    public static Digest hashOf(byte[] record) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, record, 0, record.length);
    }

    public int count() {
        return count;
    }

    public List<Digest> hashes() {
        return count == 1 ? List.of(root) : tree().leafHashes();
    }

    /** The tree of the records' hashes, for the paths to them. */
    public MerkleTree tree() {
        if (tree != null) {
            return tree;
        }
        return count == 1 ? new MerkleTree(List.of(root)) : treeOf(bytes, from);
    }

    public Digest root() {
        return root;
    }

    /** A copy of each record. */
    public List<byte[]> toList() {
        return new ByteReader(bytes, from, bytes.length - from)
                .repeat(count(), in -> in.bytes(Limits.MAX_RECORD_BYTES));
    }

    /** Each record without a copy. Do not write to them: a {@link ByteReader} would have to copy a read-only buffer. */
    public List<ByteBuffer> views() {
        if (count() == 1) {
            // The usual case needs no length, which spares a reader on another core a cache miss.
            return List.of(ByteBuffer.wrap(bytes, from + 4, bytes.length - from - 4));
        }
        var views = new ArrayList<ByteBuffer>(count());
        for (int at = from; at < bytes.length; ) {
            int length = BigEndian.getInt(bytes, at);
            views.add(ByteBuffer.wrap(bytes, at + 4, length));
            at += 4 + length;
        }
        return views;
    }

    public int sizeBytes() {
        return 4 + bytes.length - from;
    }

    public static Records read(ByteReader in) {
        return at(in.bytes(Limits.MAX_SLICE_BODY_BYTES), 0);
    }

    /** Returns how many there were. */
    public static int skip(ByteReader in) {
        int count = 0;
        for (long end = (long) in.u32() + in.position(); in.position() < end; count++) {
            in.skip(in.u32());
        }
        return count;
    }

    @Override
    public void write(ByteWriter out) {
        out.u32(bytes.length - from).raw(bytes, from, bytes.length - from);
    }
}
