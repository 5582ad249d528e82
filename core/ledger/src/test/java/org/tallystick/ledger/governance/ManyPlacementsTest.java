package org.tallystick.ledger.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.MerkleTree;

/** STRESS-301: a proof that hashes all placements makes a subscriber to this many topics wait for minutes. */
class ManyPlacementsTest {
    private static final int TOPICS = 20_000;

    private final Placements placements = new Placements();
    private final List<Digest> leaves = new ArrayList<>();

    @Test
    void eachIsProvedAlsoAfterARecoveryHasReplacedTheLastOnes() {
        placeUpToAll("first");
        assertEachIsProved();

        placements.keepOnly(TOPICS / 3, 2L * TOPICS);
        leaves.subList(TOPICS / 3, TOPICS).clear();
        placeUpToAll("second");
        assertEachIsProved();
    }

    private void placeUpToAll(String name) {
        while (leaves.size() < TOPICS) {
            var placement = new Placement(name + leaves.size(), 0, 1 + leaves.size(), 1, List.of(0));
            placements.add(placement, 1 + leaves.size());
            leaves.add(MerkleTree.leafHash(placement));
        }
    }

    private void assertEachIsProved() {
        Digest root = MerkleTree.rootOf(leaves);
        for (int i = 0; i < TOPICS; i++) {
            assertThat(InclusionProof.of(i, TOPICS, placements::rootOf).rootFrom(leaves.get(i)))
                    .isEqualTo(root);
        }
    }
}
