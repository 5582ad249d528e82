package org.tallystick.ledger.governance;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The placements of a {@link GuestExcerpt}. A guest lacks the tree, and has a proof for each. */
final class ShownPlacements extends Placements {
    private final NavigableMap<Integer, PlacementProof> byFirstPartition = new TreeMap<>();
    private final long grownAtHeight;

    ShownPlacements(List<PlacementProof> proofs, long grownAtHeight) {
        proofs.forEach(proof -> byFirstPartition.put(proof.placement().firstPartition(), proof));
        this.grownAtHeight = grownAtHeight;
    }

    @Override
    public long lastGrowthUpTo(long governanceHeight) {
        return Math.min(grownAtHeight, governanceHeight);
    }

    @Override
    public boolean canProve(int partition, int sinceEpoch) {
        return prove(partition).filter(proof -> proof.epoch() >= sinceEpoch).isPresent();
    }

    @Override
    public Optional<PlacementProof> prove(int partition) {
        return Optional.ofNullable(byFirstPartition.floorEntry(partition))
                .map(Map.Entry::getValue)
                .filter(proof -> proof.placement().covers(partition));
    }
}
