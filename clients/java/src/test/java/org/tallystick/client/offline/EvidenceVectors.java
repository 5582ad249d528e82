package org.tallystick.client.offline;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.ledger.evidence.Evidence;
import org.tallystick.ledger.evidence.Offence;
import org.tallystick.ledger.evidence.ProvenOffence;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Most of the invalid ones are pairs of genuine votes that an honest node may cast. */
final class EvidenceVectors extends ProofVector.Maker {
    private static final long VIEW = 9;
    private static final int LEADER = LeaderSchedule.leader(ProofFactory.PARTITION, VIEW, 7);
    private static final int FOLLOWER = (LEADER + 1) % 7;
    private static final String NO_CONFLICT = "do not conflict";

    private final Batch rival = proofFactory.batch(genesis, "Release MSKU-6666");

    List<ProofVector> make() throws InvalidProofException {
        addForks();
        addVotesOfOneView();
        addOtherKeys();
        addSeats();
        return vectors;
    }

    private void addForks() {
        QuorumProof one = proofFactory.votes(Phase.ATTEST, 0, rival, 2, 3, 4);
        QuorumProof other = proofFactory.votes(Phase.ATTEST, VIEW, first, 2, 3, 4);
        byte[] good = file(proofFactory, one, other);
        valid("fork", good, "'name':'south-port','retired':false},{'member':3,'name':'shipping-line'");
        QuorumProof above = proofFactory.votes(Phase.ATTEST, VIEW, third, 2, 3, 4);
        valid(
                "fork-at-two-heights",
                file(proofFactory, one, above, second, third),
                "'offence':'fork','group':0,'height':'1'");
        long recovered = LeaderSchedule.firstViewOf(1, 7);
        QuorumProof afterRecovery = proofFactory.votes(Phase.ATTEST, recovered, first, 2, 3, 4);
        invalid("recovery-in-between", file(proofFactory, one, afterRecovery), NO_CONFLICT);
        valid(
                "fork-after-a-recovery",
                file(proofFactory, proofFactory.votes(Phase.ATTEST, recovered + 1, rival, 2, 3, 4), afterRecovery),
                "'offence':'fork'");
        invalid("one-history", file(proofFactory, other, above, second, third), NO_CONFLICT);
        invalid("link-missing", file(proofFactory, one, above), NO_CONFLICT);
        invalid("link-starts-too-high", file(proofFactory, other, above, third), NO_CONFLICT);
        invalid("link-ends-elsewhere", file(proofFactory, one, above, second), NO_CONFLICT);
        invalid(
                "link-is-broken",
                file(proofFactory, other, above, proofFactory.batch(rival.head(), "Pay 100"), third),
                NO_CONFLICT);
        invalid(
                "one-batch-in-two-views",
                file(proofFactory, proofFactory.votes(Phase.ATTEST, 0, first, 2, 3, 4), other),
                NO_CONFLICT);
        QuorumProof elsewhere = proofFactory.votes(Phase.ATTEST, new Leaf(4, 0, 1, rival.hash()), LeafSet.ALL, 2, 3, 4);
        invalid("two-partitions", file(proofFactory, elsewhere, other), NO_CONFLICT);
        invalid(
                "leaf-left-out",
                file(proofFactory, proofFactory.votes(Phase.ATTEST, one.leaf(), leavingOut(1), 2, 3, 4), other),
                "leaves this batch out");
        invalid(
                "other-signers",
                file(proofFactory, proofFactory.votes(Phase.ATTEST, 0, rival, 2, 3, 5), other),
                "signers differ");
        invalid(
                "no-signers",
                file(
                        proofFactory,
                        proofFactory.votes(Phase.ATTEST, 0, rival),
                        proofFactory.votes(Phase.ATTEST, 0, first)),
                "signers differ");
        invalid(
                "signer-twice",
                file(
                        proofFactory,
                        proofFactory.votes(Phase.ATTEST, 0, rival, 2, 2),
                        proofFactory.votes(Phase.ATTEST, 0, first, 2, 2)),
                "not in order");
        QuorumProof prepared = proofFactory.votes(Phase.PREPARE, 0, rival, 2, 3, 4);
        invalid(
                "prepare-passed-off",
                file(proofFactory, new QuorumProof(Phase.ATTEST, one.leaf(), one.path(), prepared.votes()), other),
                "signature is wrong");
        invalid("another-exchange", good, new ProofFactory("rival", 7).roster, "signature is wrong");
        invalid("cut-short", resized(good, -1), "ends too early");
        invalid("bytes-left-over", resized(good, 1), "left over");
    }

    private void addVotesOfOneView() {
        valid("two-prepares", pair(Phase.PREPARE, Phase.PREPARE, VIEW, FOLLOWER), "'offence':'double-vote'");
        valid("commit-and-prepare", pair(Phase.COMMIT, Phase.PREPARE, VIEW, FOLLOWER), "'offence':'double-vote'");
        valid(
                "leader-prepares-and-attests",
                pair(Phase.PREPARE, Phase.ATTEST, VIEW, LEADER),
                "'offence':'two-proposals'");
        valid(
                "leader-attests-and-commits",
                pair(Phase.ATTEST, Phase.COMMIT, VIEW, LEADER),
                "'offence':'two-proposals'");
        invalid("follower-prepares-and-attests", pair(Phase.PREPARE, Phase.ATTEST, VIEW, FOLLOWER), "honest follower");
        invalid("commits-in-two-views", pair(Phase.COMMIT, Phase.COMMIT, VIEW + 1, FOLLOWER), NO_CONFLICT);
        invalid("leader-in-two-views", pair(Phase.PREPARE, Phase.ATTEST, VIEW + 7, LEADER), NO_CONFLICT);
        invalid(
                "prepares-at-two-heights",
                file(
                        proofFactory,
                        proofFactory.votes(Phase.PREPARE, VIEW, rival, 1),
                        proofFactory.votes(Phase.PREPARE, VIEW, second, 1),
                        second),
                NO_CONFLICT);
        for (int partition : new int[] {50, 131, 4999}) {
            long view = (1L << 61) + partition;
            int leader = LeaderSchedule.leader(partition, view, 7);
            QuorumProof one =
                    proofFactory.votes(Phase.PREPARE, new Leaf(partition, view, 8, rival.hash()), LeafSet.ALL, leader);
            QuorumProof other =
                    proofFactory.votes(Phase.ATTEST, new Leaf(partition, view, 8, first.hash()), LeafSet.ALL, leader);
            valid("leader-of-partition-" + partition, file(proofFactory, one, other), "'member':" + leader);
        }
    }

    private void addOtherKeys() throws InvalidProofException {
        ProofFactory grown = ProofFactory.ofSeven();
        grown.addGroup();
        valid("added-group", file(grown, attested(grown, rival), attested(grown, first)), "'group':1");
        invalid("two-groups", file(grown, attested(proofFactory, rival), attested(grown, first)), "signature is wrong");
        QuorumProof one = attested(grown, rival);
        QuorumProof other = attested(grown, first);
        // The change names no node of the added group, so the leaver's stays.
        grown.group = 0;
        grown.changeSeat(3, "ferry-line");
        grown.group = 1;
        valid("node-that-a-leaver-kept", file(grown, one, other), "'name':'shipping-line','retired':false");
        ProofFactory joined = ProofFactory.ofSeven();
        joined.changeSeat(3, "ferry-line");
        joined.addGroup();
        valid(
                "group-added-with-a-new-member",
                file(joined, attested(joined, rival), attested(joined, first)),
                "'name':'ferry-line','retired':false");

        ProofFactory later = ProofFactory.ofSeven();
        later.changeSeat(3, "ferry-line");
        valid(
                "new-member",
                file(later, attested(later, rival), attested(later, first)),
                "'name':'ferry-line','retired':false");
        valid(
                "former-member",
                file(later, attested(proofFactory, rival), attested(proofFactory, first)),
                "'name':'shipping-line','retired':true");
        invalid(
                "two-keys-of-one-seat",
                file(later, attested(proofFactory, rival), attested(later, first)),
                "different keys");
    }

    private void addSeats() throws InvalidProofException {
        ProofFactory four = grownTo(4);
        ProofFactory five = grownTo(5);
        long view = five.view + 1;
        int leader = LeaderSchedule.leader(ProofFactory.PARTITION, view, 5);
        valid("leader-among-five", twoProposals(five, view, leader), four.roster, "'offence':'two-proposals'");
        int byFour = LeaderSchedule.leader(ProofFactory.PARTITION, view, 4);
        invalid("follower-that-would-lead-four", twoProposals(five, view, byFour), four.roster, "honest follower");
        invalid("added-seat-left-out", twoProposals(four, view, byFour), four.roster, "a later generation");
        valid(
                "leader-among-four",
                twoProposals(five, 5, LeaderSchedule.leader(ProofFactory.PARTITION, 5, 4)),
                four.roster,
                "'offence':'two-proposals'");
        invalid(
                "follower-that-would-lead-five",
                twoProposals(five, 5, LeaderSchedule.leader(ProofFactory.PARTITION, 5, 5)),
                four.roster,
                "honest follower");
        valid(
                "fork-across-an-added-seat",
                file(five, attested(five, rival), five.votes(Phase.ATTEST, view, first, 3)),
                four.roster,
                "'offence':'fork'");
        valid(
                "fifth-member",
                file(five, five.votes(Phase.PREPARE, view, rival, 4), five.votes(Phase.COMMIT, view, first, 4)),
                four.roster,
                "'name':'joiner-4','retired':false");

        ProofFactory shrunk = grownTo(5).without(1);
        long later = shrunk.view + 4;
        int place = LeaderSchedule.leader(ProofFactory.PARTITION, later, 4);
        valid(
                "leader-beyond-a-vacant-seat",
                twoProposals(shrunk, later, place + 1),
                four.roster,
                "'offence':'two-proposals'");
        invalid(
                "follower-that-would-lead-without-it",
                twoProposals(shrunk, later, place),
                four.roster,
                "honest follower");
        valid(
                "former-member",
                file(shrunk, five.votes(Phase.PREPARE, view, rival, 1), five.votes(Phase.COMMIT, view, first, 1)),
                four.roster,
                "'name':'north-port','retired':true");
    }

    private byte[] twoProposals(ProofFactory exchange, long view, int signer) {
        return file(
                exchange,
                exchange.votes(Phase.PREPARE, view, rival, signer),
                exchange.votes(Phase.ATTEST, view, first, signer));
    }

    private static QuorumProof attested(ProofFactory exchange, Batch batch) {
        return exchange.votes(Phase.ATTEST, 0, batch, 3);
    }

    private byte[] pair(Phase phase, Phase otherPhase, long otherView, int signer) {
        return file(
                proofFactory,
                proofFactory.votes(phase, VIEW, rival, signer),
                proofFactory.votes(otherPhase, otherView, first, signer));
    }

    private static byte[] file(ProofFactory exchange, QuorumProof one, QuorumProof other, Batch... link) {
        var evidence = new Evidence(
                exchange.group, one, other, Stream.of(link).map(Batch::header).toList());
        return new ProvenOffence(evidence, Offence.FORK, List.of()).toFile(exchange.roster);
    }
}
