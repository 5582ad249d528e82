package org.tallystick.ledger.proof;

import java.util.List;
import org.tallystick.ledger.codec.BigEndian;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.MerklePath;
import org.tallystick.ledger.crypto.MerkleTree;

/** The leaves that one leader proposed together, from many partitions, so that they can share votes. */
public final class Bundle {
    /** As they are written. Every partition keeps its last bundle for the sake of its lock, so it is a few objects only. */
    private final byte[] leaves;

    private final MerkleTree tree;
    private final BundleId id;

    public Bundle(List<Leaf> leaves) {
        MalformedException.require(!leaves.isEmpty(), "a bundle has no leaves");
        var out = new ByteWriter(leaves.size() * Leaf.BYTES);
        var hashes = new MerkleTree.Builder(leaves.size());
        for (int i = 0; i < leaves.size(); i++) {
            leaves.get(i).write(out);
            hashes.addHash(leaves.get(i).hashAt(i));
        }
        this.leaves = out.array();
        tree = hashes.build();
        id = new BundleId(tree.root(), leaves.size());
    }

    public BundleId id() {
        return id;
    }

    public int size() {
        return id.leafCount();
    }

    public Leaf leaf(int index) {
        return Leaf.at(leaves, index * Leaf.BYTES);
    }

    public int partitionAt(int index) {
        return BigEndian.getInt(leaves, index * Leaf.BYTES);
    }

    public long viewAt(int index) {
        return BigEndian.getLong(leaves, index * Leaf.BYTES + Leaf.VIEW_AT);
    }

    public long heightAt(int index) {
        return BigEndian.getLong(leaves, index * Leaf.BYTES + Leaf.HEIGHT_AT);
    }

    public MerklePath pathOf(int index) {
        return tree.path(index);
    }
}
