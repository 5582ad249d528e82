package org.tallystick.ledger.proof;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.ByteWriter;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.crypto.Digest;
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
        var hashes = new ArrayList<Digest>(leaves.size());
        for (Leaf leaf : leaves) {
            leaf.write(out);
            hashes.add(leaf.hashAt(hashes.size()));
        }
        this.leaves = out.array();
        tree = new MerkleTree(hashes);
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

    public MerklePath pathOf(int index) {
        return tree.path(index);
    }
}
