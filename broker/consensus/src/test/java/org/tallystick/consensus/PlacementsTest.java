package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.crypto.MerkleTree;
import org.tallystick.ledger.crypto.SignatureCache;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Placement;
import org.tallystick.ledger.governance.PlacementProof;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.BatchHeader;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Verifier;

/** The checkpoint that follows a topic's creation is what lets a receipt name the topic. Member 0 leads the governance log. */
class PlacementsTest {
    private static final long SECOND = 1_000_000;
    private static final int LOG = Catalog.GOVERNANCE_PARTITION;
    private static final Placement SECOND_TOPIC = new Placement("second", 0, 3, 4, List.of(0));

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host leader = group.hosts.getFirst();
    private final MemoryGroup.Host witness = group.hosts.getLast();
    private final AtomicInteger liesTold = new AtomicInteger();

    PlacementsTest() {
        group.createPartitions(2);
    }

    @Test
    void oneCheckpointFollowsAtOnceAndProvesEveryTopic() throws InvalidProofException {
        assertThat(createTheSecondTopic()).isLessThan(SECOND / 10);
        group.runFor(10 * SECOND);

        assertThat(witness.height(LOG)).isEqualTo(4);
        assertThat(provenPlacementOf(2)).isEqualTo(new Placement("topic", 0, 1, 2, List.of(0)));
        assertThat(provenPlacementOf(3)).isEqualTo(SECOND_TOPIC);
    }

    @Test
    void aLeaderThatStatesAFalsePlacementIsReplaced() throws InvalidProofException {
        var invented = new Placement("production", 0, 3, 4, List.of(0));
        leaderProposesInstead(real -> real.stating(1, MerkleTree.leafHash(invented)));

        createTheSecondTopic();

        assertThat(liesTold).hasPositiveValue();
        assertThat(witness.replica.status().leaderChanges()).isPositive();
        assertThat(provenPlacementOf(3)).isEqualTo(SECOND_TOPIC);
    }

    @Test
    void aLeaderThatWithholdsTheCheckpointIsReplacedWithinSeconds() throws InvalidProofException {
        leader.sends = message -> !(message instanceof Proposal proposal && checkpointIn(proposal) != null);

        assertThat(createTheSecondTopic()).isBetween(SECOND, 20 * SECOND);
        assertThat(provenPlacementOf(3)).isEqualTo(SECOND_TOPIC);
    }

    private void leaderProposesInstead(UnaryOperator<Checkpoint> lie) {
        leader.sends = message -> {
            if (!(message instanceof Proposal proposal) || checkpointIn(proposal) == null) {
                return true;
            }
            Proposal.Entry real = proposal.entries().getFirst();
            BatchHeader header = real.batch().header();
            Checkpoint checkpoint = Objects.requireNonNull(checkpointIn(proposal));
            Batch forged = Batch.checkpointAfter(
                    checkpoint.here().head(),
                    0,
                    0,
                    header.timeMillis(),
                    header.governanceHeight(),
                    lie.apply(checkpoint));
            if (liesTold.getAndIncrement() == 0) {
                var instead = new Proposal(List.of(new Proposal.Entry(real.view(), forged, List.of())));
                leader.peers().forEach(to -> leader.deliver(to, instead));
            }
            return false;
        };
    }

    private static @Nullable Checkpoint checkpointIn(Proposal proposal) {
        return proposal.entries().getFirst().batch().checkpoint();
    }

    /** Returns how long the checkpoint took after that. */
    private long createTheSecondTopic() {
        group.govern(new CreateTopic("second", 4));
        return group.runUntil(() -> witness.height(LOG) >= 4);
    }

    private Placement provenPlacementOf(int partition) throws InvalidProofException {
        var catalog = new Catalog(group.roster);
        for (CertifiedRange range : Objects.requireNonNull(witness.log.get(LOG))) {
            range.batches().forEach(catalog::apply);
            catalog.placements().learn(range);
        }
        PlacementProof proof = catalog.placements().prove(partition).orElseThrow();
        proof.verify(new Verifier(group.roster, new SignatureCache(1)));
        return proof.placement();
    }
}
