package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedCheckpoint;

/** The tree of placements with all its inner hashes, so that proving a topic to a client hashes almost nothing. Thread-safe. */
final class PlacementIndex {
    private record Entry(int index, Placement placement, TopicHistory history) {}

    private final Map<String, Entry> byName = new HashMap<>();

    /** The roots of the perfect subtrees, by level. */
    private final List<List<Digest>> levels = new ArrayList<>(List.of(new ArrayList<>()));

    /** Call it for each topic in the order in which checkpoints have stated them. */
    synchronized void add(TopicHistory history) {
        Placement placement = Placement.of(history.latest());
        byName.put(placement.topic(), new Entry(levels.getFirst().size(), placement, history));
        Digest hash = MerkleTree.leafHash(placement);
        for (int level = 0; ; level++) {
            if (level == levels.size()) {
                levels.add(new ArrayList<>());
            }
            List<Digest> row = levels.get(level);
            row.add(hash);
            if (row.size() % 2 == 1) {
                return;
            }
            hash = MerkleTree.rootOf(List.of(row.get(row.size() - 2), hash));
        }
    }

    /** Null if the topic is deleted, or that checkpoint of the governance log does not state it. */
    synchronized @Nullable PlacementProof prove(String topic, CertifiedCheckpoint latest) {
        Entry entry = byName.get(topic);
        Checkpoint stating = latest.checkpoint();
        if (entry == null
                || entry.history.latest().isDeleted()
                || entry.index >= stating.placements()
                || stating.placements() > levels.getFirst().size()) {
            return null;
        }
        var path = InclusionProof.of(
                entry.index,
                stating.placements(),
                (level, index) -> levels.get(level).get((int) index));
        return new PlacementProof(entry.placement, path, latest);
    }
}
