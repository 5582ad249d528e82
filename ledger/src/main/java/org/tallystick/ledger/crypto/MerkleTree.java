package org.tallystick.ledger.crypto;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.ledger.codec.Encodable;

/** An RFC 6962 tree with at least one leaf. A root does not fix the size, so sign or hash the size beside it. */
public final class MerkleTree {
    private final List<Digest[]> levels = new ArrayList<>();

    public MerkleTree(List<Digest> leafHashes) {
        if (leafHashes.isEmpty()) {
            throw new IllegalArgumentException("A tree needs a leaf");
        }
        // Pairing neighbours and promoting an odd last node gives the same tree as the RFC's recursive split.
        Digest[] level = leafHashes.toArray(new Digest[0]);
        levels.add(level);
        while (level.length > 1) {
            Digest[] above = new Digest[(level.length + 1) / 2];
            for (int i = 0; i < above.length; i++) {
                above[i] = 2 * i + 1 < level.length ? nodeHash(level[2 * i], level[2 * i + 1]) : level[2 * i];
            }
            levels.add(above);
            level = above;
        }
    }

    public static Digest rootOf(List<Digest> leafHashes) {
        return leafHashes.size() == 1 ? leafHashes.get(0) : new MerkleTree(leafHashes).root();
    }

    public static Digest leafHash(Encodable leaf) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, leaf);
    }

    static Digest nodeHash(Digest left, Digest right) {
        return Sha256.hash(Sha256.Domain.TREE_NODE, out -> out.put(left).put(right));
    }

    public int size() {
        return levels.get(0).length;
    }

    public Digest root() {
        return levels.get(levels.size() - 1)[0];
    }

    public MerklePath path(int index) {
        var siblings = new ArrayList<Digest>(levels.size());
        int position = index;
        for (Digest[] level : levels) {
            if ((position ^ 1) < level.length) {
                siblings.add(level[position ^ 1]);
            }
            position /= 2;
        }
        return new MerklePath(index, size(), siblings);
    }
}
