package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Accumulator;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.roster.Roster;

/**
 * Every placement that the governance log has made, as a tree. Checkpoints of that log state the tree's root, so the latest
 * one proves every topic to somebody who has not replayed the log. A leaf that has been stated never changes.
 */
public sealed class Placements permits ShownPlacements {
    /** What a recovery's checkpoint states, and those of all other partitions. */
    public static final Placements NONE = new Placements();

    /** Lower subtrees are hashed again for each proof, which keeps a quarter of a root for each leaf. */
    private static final int LOWEST_KEPT_LEVEL = 3;

    private record Subtree(int level, long index) {}

    private record Head(int size, Digest root) {}

    private final List<Placement> leaves = new ArrayList<>();
    private final NavigableMap<Integer, Integer> indexByFirstPartition = new TreeMap<>();
    private Accumulator tree = new Accumulator();

    /** For each governance height that added to the tree, and for height 0. */
    private final NavigableMap<Long, Head> heads = new TreeMap<>();

    /** The roots of the perfect subtrees that proofs have needed. A subscriber may need one for each of thousands of topics. */
    private final Map<Subtree, Digest> roots = new HashMap<>(0);

    private @Nullable CertifiedCheckpoint latest;

    Placements() {
        heads.put(0L, new Head(0, tree.root()));
    }

    void add(Placement placement, long height) {
        indexByFirstPartition.put(placement.firstPartition(), leaves.size());
        leaves.add(placement);
        tree.append(MerkleTree.leafHash(placement));
        heads.put(height, new Head(leaves.size(), tree.root()));
    }

    /** Drops the leaves that no checkpoint has stated. The rest count as growth, because a recovery's checkpoint states none. */
    void keepOnly(int stated, long height) {
        leaves.subList(stated, leaves.size()).clear();
        indexByFirstPartition.values().removeIf(index -> index >= stated);
        heads.values().removeIf(head -> head.size() > stated);
        roots.clear();
        tree = new Accumulator();
        leaves.forEach(leaf -> tree.append(MerkleTree.leafHash(leaf)));
        heads.put(height, new Head(stated, tree.root()));
    }

    /** The last governance height up to this one that placed anything, or 0. */
    public long lastGrowthUpTo(long governanceHeight) {
        return leaves.isEmpty() ? 0 : heads.floorKey(governanceHeight);
    }

    /** The checkpoint, stating the tree as it was at that governance height. */
    public Checkpoint stateIn(Checkpoint checkpoint, long governanceHeight) {
        Head head = heads.floorEntry(governanceHeight).getValue();
        return checkpoint.stating(head.size(), head.root());
    }

    /** Keeps the last checkpoint that states placements in a verified range of the governance log, which the catalog has applied. */
    public void learn(CertifiedRange range) throws InvalidProofException {
        for (int i = range.batches().size() - 1; i >= 0; i--) {
            Checkpoint checkpoint = range.batches().get(i).checkpoint();
            if (checkpoint != null && checkpoint.placements() > 0) {
                long height = range.batches().get(i).header().governanceHeight();
                InvalidProofException.check(
                        checkpoint.equals(stateIn(checkpoint, height)),
                        "a checkpoint states other placements than the governance log has made");
                latest = CertifiedCheckpoint.of(range, i);
                return;
            }
        }
    }

    /** True if a checkpoint of that epoch or a later one has been {@linkplain #learn learned} that states the partition's placement. */
    public boolean canProve(int partition, int sinceEpoch) {
        Map.Entry<Integer, Integer> nearest = indexByFirstPartition.floorEntry(partition);
        return latest != null
                && latest.batch().header().epoch() >= sinceEpoch
                && nearest != null
                && nearest.getValue() < latest.checkpoint().placements()
                && leaves.get(nearest.getValue()).covers(partition);
    }

    /**
     * Replays a governance log, and proves the last placement that it states, if any.
     *
     * @param rangeFrom gives its certified batches from a height on
     */
    public static Optional<PlacementProof> proveLast(
            Roster roster, List<Batch> log, LongFunction<CertifiedRange> rangeFrom) throws InvalidProofException {
        var catalog = new Catalog(roster);
        int lastPartition = Catalog.GOVERNANCE_PARTITION;
        long statedAt = 0;
        for (Batch batch : log) {
            for (Placement placed : catalog.apply(batch)) {
                lastPartition = placed.firstPartition();
                statedAt = batch.height();
            }
        }
        if (statedAt > 0) {
            catalog.placements().learn(rangeFrom.apply(statedAt));
        }
        return catalog.placements().prove(lastPartition);
    }

    /** The partitions that this log places where the test holds, which is given the height and the last recovery stated by then. */
    public static Set<Integer> partitionsPlaced(Roster roster, List<Batch> log, BiPredicate<Long, Integer> where) {
        var catalog = new Catalog(roster);
        var partitions = new HashSet<Integer>();
        for (Batch batch : log) {
            for (Placement placed : catalog.apply(batch)) {
                if (where.test(batch.height(), catalog.recovery())) {
                    placed.partitions().forEach(partitions::add);
                }
            }
        }
        return partitions;
    }

    public Optional<PlacementProof> prove(int partition) {
        if (latest == null || !canProve(partition, 0)) {
            return Optional.empty();
        }
        int index = indexByFirstPartition.floorEntry(partition).getValue();
        InclusionProof path = InclusionProof.of(index, latest.checkpoint().placements(), this::rootOf);
        return Optional.of(new PlacementProof(leaves.get(index), path, latest));
    }

    Digest rootOf(int level, long index) {
        if (level == 0) {
            return MerkleTree.leafHash(leaves.get((int) index));
        }
        var subtree = new Subtree(level, index);
        Digest root = roots.get(subtree);
        if (root == null) {
            root = MerkleTree.rootOf(List.of(rootOf(level - 1, 2 * index), rootOf(level - 1, 2 * index + 1)));
            if (level >= LOWEST_KEPT_LEVEL) {
                roots.put(subtree, root);
            }
        }
        return root;
    }
}
