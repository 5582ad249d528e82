package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.LeaderVote;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.Offence;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.BundleId;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/** The liars' own replicas send nothing but heartbeats. All else that they say is scripted here. */
class EvidenceFinderTest {
    private static final int PARTITION = 1;
    private static final int LEADER = 1;
    private static final List<Integer> COLLUDERS = List.of(0, LEADER, 2);

    private final MemoryGroup group = new MemoryGroup(7);
    private final ChainHead genesis = ChainHead.genesis(group.roster.exchange(), PARTITION);

    EvidenceFinderTest() {
        group.createPartitions(1);
        group.runFor(100_000);
    }

    @Test
    void aLeaderThatSplitsTheGroupIsNamedThoughNobodySawBothBatches() {
        silence(List.of(LEADER));
        tell(List.of(0, 2, 3), proposal(0, genesis, 0), Phase.PREPARE, List.of(LEADER));
        tell(List.of(4, 5, 6), proposal(0, genesis, 1), Phase.PREPARE, List.of(LEADER));
        group.submit(0, 0, 0, List.of(PARTITION), new byte[1]);

        assertNamed(List.of(0, 2, 3, 4, 5, 6), Offence.DOUBLE_VOTE, List.of(LEADER));
    }

    @Test
    void aLeaderThatDeceivesOneReplicaIsNamedAndSoIsItToAMemberThatLosesItsDisk() {
        silence(List.of(LEADER));
        tell(List.of(6), proposal(0, genesis, 1), Phase.PREPARE, List.of(LEADER));
        tell(List.of(0, 2, 3, 4, 5), proposal(0, genesis, 0), Phase.ATTEST, List.of(LEADER));
        assertNamed(List.of(0, 2, 3, 4, 5, 6), Offence.TWO_PROPOSALS, List.of(LEADER));

        group.wipeAndRestart(4);
        assertNamed(List.of(4), Offence.TWO_PROPOSALS, List.of(LEADER));
    }

    @Test
    void aForkNamesTheThreeColludersAndNobodyElse() {
        silence(COLLUDERS);
        tell(List.of(3, 4), proposal(0, genesis, 0), Phase.ATTEST, COLLUDERS);
        // They sign only its child, so no two of their signatures are at one height.
        Proposal held = proposal(0, genesis, 1);
        tell(List.of(5, 6), held, Phase.PREPARE, List.of());
        group.runFor(5_000);
        tell(List.of(5, 6), proposal(7, held.entries().getFirst().batch().head(), 2), Phase.ATTEST, COLLUDERS);

        assertNamed(List.of(3, 4, 5, 6), Offence.FORK, COLLUDERS);
        assertThat(group.hosts.get(3).cases.getFirst().evidence().link()).hasSize(1);
    }

    @Test
    void colludersCannotGetOneHonestReplicaToAttestBothBranches() {
        silence(COLLUDERS);
        var attested = new HashSet<BundleId>();
        group.hosts.get(3).sends = message -> {
            if (message instanceof Envelope envelope) {
                envelope.statements().forEach(statement -> {
                    if (statement instanceof Statement.Vote vote && vote.phase() == Phase.ATTEST) {
                        attested.add(vote.bundle());
                    }
                });
            }
            return true;
        };
        Proposal first = proposal(0, genesis, 0);
        tell(List.of(3), first, Phase.ATTEST, COLLUDERS);
        group.runFor(20_000);

        Proposal rival = proposal(7, genesis, 1);
        tell(List.of(3, 5, 6), rival, Phase.ATTEST, COLLUDERS);
        group.runFor(20_000);
        assertThat(group.hosts.get(5).height(PARTITION)).isOne();
        // Nor by way of catching up with the other branch, and then extending it.
        group.runFor(700_000);
        tell(List.of(3), proposal(7, rival.entries().getFirst().batch().head(), 2), Phase.ATTEST, COLLUDERS);
        group.runFor(20_000);

        assertThat(attested).containsExactly(first.bundle().id());
        assertNamed(List.of(3, 4, 5, 6), Offence.FORK, COLLUDERS);
    }

    @Test
    void aChargeThatProvesNothingFailsInspection() {
        Proposal proposal = proposal(0, genesis, 0);
        Envelope envelope = envelope(2, Phase.PREPARE, proposal);
        var vote = new QuorumProof(
                Phase.PREPARE,
                proposal.bundle().leaf(0),
                proposal.bundle().pathOf(0),
                List.of(new SignedVote(LeafSet.ALL, envelope.proofOf(0))));
        var invented =
                new QuorumProof(Phase.PREPARE, proposal(0, genesis, 1).bundle().leaf(0), vote.path(), vote.votes());

        assertThatThrownBy(() ->
                        group.inspectorOf(3).inspect(0, new EvidenceNotice(new Evidence(0, vote, invented, List.of()))))
                .hasMessageContaining("signature is wrong");
        assertThatThrownBy(() -> group.inspectorOf(3).inspect(0, new LeaderVote(invented)))
                .hasMessageContaining("signature is wrong");
    }

    private void assertNamed(List<Integer> holders, Offence offence, List<Integer> culprits) {
        group.runUntil(() -> holders.stream()
                .noneMatch(member -> group.hosts.get(member).cases.isEmpty()));
        group.runFor(1_000_000);
        for (int member : holders) {
            assertThat(group.hosts.get(member).cases).singleElement().satisfies(found -> {
                assertThat(found.offence()).isEqualTo(offence);
                assertThat(found.culprits())
                        .extracting(ProvenOffence.Culprit::member)
                        .isEqualTo(culprits);
            });
        }
    }

    private void silence(List<Integer> liars) {
        liars.forEach(liar -> group.hosts.get(liar).sends = Heartbeat.class::isInstance);
    }

    /** A valid batch of one slice. Each publisher's is another. */
    private Proposal proposal(long view, ChainHead parent, int publisher) {
        Submission slice = group.firstSlices(0, PARTITION, IntStream.of(publisher), new byte[1])
                .getFirst();
        Batch batch = Batch.after(parent, 0, 0, 1_800_000_000_000L, 1, List.of(slice.slice()));
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of(slice.authenticator()))));
    }

    private void tell(List<Integer> audience, Proposal proposal, Phase phase, List<Integer> voters) {
        for (int member : audience) {
            group.hosts.get(LEADER).deliver(member, proposal);
            voters.forEach(voter -> group.hosts.get(voter).deliver(member, envelope(voter, phase, proposal)));
        }
    }

    private Envelope envelope(int signer, Phase phase, Proposal proposal) {
        var vote = new Statement.Vote(phase, proposal.bundle().id(), LeafSet.ALL);
        return Envelope.sign(group.roster, 0, signer, group.signingKeyOf(signer), List.of(vote));
    }
}
