package org.tallystick.ledger.crypto;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.tallystick.ledger.codec.Encodable;

/** An RFC 6962 tree with at least one leaf. A root does not fix the size, so sign or hash the size beside it. */
public final class MerkleTree {
    private final int size;

    /** Level after level, from the leaves to the root. One array costs the collector far less than many hashes. */
    private final byte[] nodes;

    /** Takes a tree's leaves in order, and hashes each straight into its place. It belongs to the thread that made it. */
    public static final class Builder {
        private final Sha256 sha = Sha256.local();
        private final int size;
        private final byte[] nodes;
        private int added;

        public Builder(int size) {
            this.size = size;
            nodes = new byte[countNodes(size) * Digest.BYTES];
        }

        /** As for {@link Sha256#hash}, its {@code write} must not itself hash anything. */
        public void add(Encodable leaf) {
            leaf.write(sha.start(Sha256.Domain.TREE_LEAF));
            sha.finishInto(nodes, added++ * Digest.BYTES);
        }

        public void add(byte[] leaf, int from, int length) {
            sha.hashInto(Sha256.Domain.TREE_LEAF, leaf, from, length, nodes, added++ * Digest.BYTES);
        }

        /** Quicker than adding one and then the other. */
        public void addTwo(byte[] leaves, int from, int length, int nextFrom, int nextLength) {
            sha.hashTwoLeaves(leaves, from, length, nextFrom, nextLength, nodes, added * Digest.BYTES);
            added += 2;
        }

        public void addHash(Digest leafHash) {
            leafHash.copyTo(nodes, added++ * Digest.BYTES);
        }

        public MerkleTree build() {
            if (added != size) {
                throw new IllegalStateException("A tree of " + size + " leaves was given " + added);
            }
            return new MerkleTree(size, nodes);
        }
    }

    public MerkleTree(List<Digest> leafHashes) {
        this(leafHashes.size(), packed(leafHashes, countNodes(leafHashes.size())));
    }

    /** @param nodes holds the leaves, and has room for the rest */
    private MerkleTree(int size, byte[] nodes) {
        if (size == 0) {
            throw new IllegalArgumentException("A tree needs a leaf");
        }
        this.size = size;
        this.nodes = nodes;
        // Pairing neighbours and promoting an odd last node gives the same tree as the RFC's recursive split.
        Sha256 sha = Sha256.local();
        int from = 0;
        int to = size * Digest.BYTES;
        for (int width = size; width > 1; width = (width + 1) / 2) {
            for (int left = 0; left < width; left += 2, to += Digest.BYTES) {
                int at = from + left * Digest.BYTES;
                if (left + 1 < width) {
                    sha.join(nodes, at, nodes, at + Digest.BYTES, nodes, to);
                } else {
                    System.arraycopy(nodes, at, nodes, to, Digest.BYTES);
                }
            }
            from += width * Digest.BYTES;
        }
    }

    private static int countNodes(int leaves) {
        int count = 1;
        for (int width = leaves; width > 1; width = (width + 1) / 2) {
            count += width;
        }
        return count;
    }

    /** The hashes end to end, in an array with room for {@code capacity} of them. */
    static byte[] packed(List<Digest> hashes, int capacity) {
        byte[] bytes = new byte[capacity * Digest.BYTES];
        for (int i = 0; i < hashes.size(); i++) {
            hashes.get(i).copyTo(bytes, i * Digest.BYTES);
        }
        return bytes;
    }

    public static Digest rootOf(List<Digest> leafHashes) {
        if (leafHashes instanceof MerkleTree.LeafHashes known) {
            return known.root();
        }
        return leafHashes.size() == 1 ? leafHashes.get(0) : new MerkleTree(leafHashes).root();
    }

    public static Digest leafHash(Encodable leaf) {
        return Sha256.hash(Sha256.Domain.TREE_LEAF, leaf);
    }

    /** The path in a tree of one leaf. */
    public static MerklePath lonePath() {
        return MerklePath.ALONE;
    }

    public int size() {
        return size;
    }

    public List<Digest> leafHashes() {
        return new LeafHashes();
    }

    /** It spares {@link #rootOf} the hashing. */
    private final class LeafHashes extends AbstractList<Digest> implements RandomAccess {
        @Override
        public Digest get(int index) {
            return Digest.at(nodes, Objects.checkIndex(index, size) * Digest.BYTES);
        }

        @Override
        public int size() {
            return size;
        }

        Digest root() {
            return MerkleTree.this.root();
        }
    }

    public Digest root() {
        return Digest.at(nodes, nodes.length - Digest.BYTES);
    }

    public MerklePath path(int index) {
        if (size == 1 && index == 0) {
            return MerklePath.ALONE;
        }
        byte[] siblings = new byte[MerklePath.length(index, size) * Digest.BYTES];
        int level = 0;
        int to = 0;
        for (int position = index, width = size; width > 1; position /= 2, width = (width + 1) / 2) {
            if ((position ^ 1) < width) {
                System.arraycopy(nodes, (level + (position ^ 1)) * Digest.BYTES, siblings, to, Digest.BYTES);
                to += Digest.BYTES;
            }
            level += width;
        }
        return new MerklePath(index, size, siblings);
    }
}
