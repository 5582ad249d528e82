package org.tallystick.ledger.log;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;

/** The tree over a partition's {@link SequenceEntry entries}, sorted by their leaf hashes. */
public final class SequenceTree {
    private static final Comparator<Digest> BYTE_ORDER = Comparator.comparing(Digest::a, Long::compareUnsigned)
            .thenComparing(Digest::b, Long::compareUnsigned)
            .thenComparing(Digest::c, Long::compareUnsigned)
            .thenComparing(Digest::d, Long::compareUnsigned);

    private final List<Digest> leaves;

    public SequenceTree(Collection<SequenceEntry> entries) {
        leaves = entries.stream().map(MerkleTree::leafHash).sorted(BYTE_ORDER).toList();
    }

    public int size() {
        return leaves.size();
    }

    public Digest root() {
        return leaves.isEmpty() ? Accumulator.EMPTY_ROOT : MerkleTree.rootOf(leaves);
    }

    /** The entry must be one of the tree's. */
    public InclusionProof prove(SequenceEntry entry) {
        int position = Collections.binarySearch(leaves, MerkleTree.leafHash(entry), BYTE_ORDER);
        return InclusionProof.of(position, size(), (level, index) -> level == 0 ? leaves.get((int) index) : null);
    }
}
