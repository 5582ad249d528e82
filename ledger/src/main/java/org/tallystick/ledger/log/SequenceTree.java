package org.tallystick.ledger.log;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;

/** The tree over a partition's {@link SequenceEntry entries}, sorted by their leaf hashes. */
public final class SequenceTree {

    private final List<Digest> leaves;

    public SequenceTree(Collection<SequenceEntry> entries) {
        this(hashesOf(entries));
    }

    private SequenceTree(Digest[] leafHashes) {
        Arrays.sort(leafHashes, SequenceTree::compareBytes);
        leaves = Arrays.asList(leafHashes);
    }

    /** For a caller that remembers its entries' leaf hashes. It gives up the array. */
    public static SequenceTree ofLeaves(Digest[] leafHashes) {
        return new SequenceTree(leafHashes);
    }

    private static Digest[] hashesOf(Collection<SequenceEntry> entries) {
        return entries.stream().map(MerkleTree::leafHash).toArray(Digest[]::new);
    }

    private static int compareBytes(Digest x, Digest y) {
        if (x.a() != y.a()) {
            return Long.compareUnsigned(x.a(), y.a());
        }
        return Arrays.compareUnsigned(x.encode(), y.encode());
    }

    public int size() {
        return leaves.size();
    }

    public Digest root() {
        return leaves.isEmpty() ? Accumulator.EMPTY_ROOT : MerkleTree.rootOf(leaves);
    }

    /** The entry must be one of the tree's. */
    public InclusionProof prove(SequenceEntry entry) {
        int position = Collections.binarySearch(leaves, MerkleTree.leafHash(entry), SequenceTree::compareBytes);
        return InclusionProof.of(position, size(), (level, index) -> level == 0 ? leaves.get((int) index) : null);
    }
}
