package org.tallystick.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.governance.TopicHistory;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.wire.ToClient;

/** The tree of placements with all its inner hashes, so that proving a topic to a client hashes almost nothing. Thread-safe. */
final class PlacementIndex {
    private record Stated(int index, Placement placement) {}

    private record Entry(TopicHistory history, List<Stated> placements) {}

    private final Map<String, Entry> byName = new HashMap<>();

    /** The roots of the perfect subtrees, by level. */
    private final List<List<Digest>> levels = new ArrayList<>(List.of(new ArrayList<>()));

    private long grownTopicBits;

    /** Call it for each placement in the order in which checkpoints have stated them. */
    synchronized void add(Placement placement, TopicHistory history) {
        byName.computeIfAbsent(placement.topic(), _ -> new Entry(history, new ArrayList<>(1)))
                .placements
                .add(new Stated(levels.getFirst().size(), placement));
        if (placement.firstIndex() > 0) {
            grownTopicBits |= ToClient.Grown.bitOf(placement.topic());
        }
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

    /** As in {@link ToClient.Grown}. */
    synchronized long grownTopicBits() {
        return grownTopicBits;
    }

    /** Whether the topic exists, and has a placement that begins above this ID. */
    synchronized boolean goesOnAfter(String topic, int partition) {
        Entry entry = byName.get(topic);
        return entry != null
                && !entry.history.latest().isDeleted()
                && entry.placements.getLast().placement.firstPartition() > partition;
    }

    /** Empty until the topic has been placed. */
    synchronized Optional<TopicHistory> historyOf(String topic) {
        return Optional.ofNullable(byName.get(topic)).map(Entry::history);
    }

    /** Empty if there is no such topic. */
    synchronized List<Placement> of(String topic) {
        Entry entry = byName.get(topic);
        return entry == null
                ? List.of()
                : entry.placements.stream().map(Stated::placement).toList();
    }

    /** Proves those of the topic's placements that this checkpoint of the governance log states, and none of a deleted one. */
    synchronized List<PlacementProof> prove(String topic, CertifiedCheckpoint latest) {
        Entry entry = byName.get(topic);
        int size = latest.checkpoint().placements();
        if (entry == null
                || entry.history.latest().isDeleted()
                || size > levels.getFirst().size()) {
            return List.of();
        }
        return entry.placements.stream()
                .filter(stated -> stated.index < size)
                .map(stated -> new PlacementProof(
                        stated.placement,
                        InclusionProof.of(
                                stated.index,
                                size,
                                (level, index) -> levels.get(level).get((int) index)),
                        latest))
                .toList();
    }
}
