package org.tallystick.storage.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;

/** Consecutive leaves of a partition's history tree, with the tree before them. A few of these make any path. */
public record HistoryStretch(Accumulator before, List<Digest> hashes) {
    /** Finds a stretch that holds the chain hash at a height. */
    public interface Source<E extends Exception> {
        HistoryStretch holding(long height) throws E;
    }

    private record Place(int level, long index) {}

    /** The path of the chain hash at {@code height} in the tree of {@code size} batches. */
    public static <E extends Exception> InclusionProof pathOf(long height, long size, Source<E> source) throws E {
        // Subtrees left of the leaf are peaks at its stretch's start, or end in it. Those right of it end later.
        var known = new HashMap<Place, Digest>();
        source.holding(height).addSubtreesTo(known);
        for (int level = 0; 1L << level <= size; level++) {
            long sibling = ((height - 1) >>> level) ^ 1;
            long end = Math.min(size, (sibling + 1) << level);
            if (end > height && sibling << level < size && !known.containsKey(new Place(0, end - 1))) {
                source.holding(end).addSubtreesTo(known);
            }
        }
        return InclusionProof.of(height - 1, size, (level, index) -> known.get(new Place(level, index)));
    }

    public long lastHeight() {
        return before.size() + hashes.size();
    }

    /** The stretch of the leaves that follow. */
    public HistoryStretch then(List<Digest> next) {
        Accumulator tree = before.copy();
        hashes.forEach(tree::append);
        return new HistoryStretch(tree, next);
    }

    private void addSubtreesTo(Map<Place, Digest> known) {
        Consumer<Accumulator.Subtree> learn =
                subtree -> known.put(new Place(subtree.level(), subtree.index()), subtree.root());
        Accumulator tree = before.copy();
        tree.peaks().forEach(learn);
        for (Digest hash : hashes) {
            learn.accept(new Accumulator.Subtree(0, tree.size(), hash));
            tree.append(hash, learn);
        }
    }
}
