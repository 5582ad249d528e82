package org.tallystick.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.EnvelopeSigner;
import org.tallystick.ledger.crypto.PrivateKeys;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Snapshot;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Amendment;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.roster.Member;
import org.tallystick.ledger.roster.NodeEntry;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.ledger.roster.SeatChange;

/** Five members certify anew a batch from the time when they were four, and the other way round. */
class ReattestationTest {
    private static final int NEWCOMER = 4;

    private final Random random = new Random(1);
    private final List<PrivateKeys> keys =
            Stream.generate(() -> PrivateKeys.generate(random)).limit(5).toList();
    private final Roster roster = grown();
    private final Snapshot empty = Snapshot.empty(ChainHead.genesis(roster.exchange(), 1));
    private final Batch batch =
            Batch.checkpointAfter(empty.head(), 0, 0, 1_000, 0, new Checkpoint(empty, empty, Retention.DEFAULT));
    private final Reattestation.AttestRequest request =
            new Reattestation.AttestRequest(new CertifiedHeader(List.of(batch.header()), attestedBy(1, 2, 3)), null);
    private final Reattestation supplier = new Reattestation(new Seat(roster, 0, 0), signerOf(0));

    @Test
    void aNewcomersVoteNeitherCountsNorSpoilsTheCertificate() throws InvalidProofException {
        supplier.addVote(attestedBy(NEWCOMER));
        supplier.addVote(attestedBy(1));
        assertThat(supplier.certify(request)).isEmpty();

        supplier.addVote(attestedBy(2));
        QuorumProof made = supplier.certify(request).orElseThrow();

        assertThat(made.votes()).hasSize(3);
        RecoveryPlanner.verifierFor(roster, 0).verify(new CertifiedHeader(List.of(batch.header()), made));
    }

    @Test
    void afterALeaveItTakesTheLargerQuorumOfTheBatchsOwnGeneration() throws InvalidProofException {
        Roster shrunk = roster.with(new Amendment(SeatChange.leaving(2, 3), 2, null));
        long view = roster.generation().firstView(0);
        Batch later =
                Batch.checkpointAfter(batch.head(), 0, 0, 2_000, 0, new Checkpoint(empty, empty, Retention.DEFAULT));
        var ofFive = new Reattestation.AttestRequest(
                new CertifiedHeader(List.of(later.header()), attestedBy(Leaf.of(view, later), 0, 1, 2, 3)),
                attestedBy(Leaf.of(view, batch), 0, 1, 2, 3));
        var staying = new Reattestation(new Seat(shrunk, 0, 0), signerOf(0));
        IntStream.of(1, 2, 3).forEach(seat -> staying.addVote(attestedBy(Leaf.of(view, later), seat)));
        assertThat(staying.certify(ofFive)).as("with the leaver's vote").isEmpty();

        staying.addVote(attestedBy(Leaf.of(view, later), NEWCOMER));

        RecoveryPlanner.verifierFor(shrunk, 0)
                .verify(new CertifiedHeader(
                        List.of(later.header()), staying.certify(ofFive).orElseThrow()));
    }

    private Roster grown() {
        Roster founding = Roster.founding(
                "test",
                IntStream.range(0, NEWCOMER).mapToObj(this::memberIn).toList(),
                List.of(new Group(
                        IntStream.range(0, NEWCOMER).mapToObj(this::nodeOf).toList())));
        var change = new SeatChange(
                1, NEWCOMER, memberIn(NEWCOMER), false, List.of(new SeatChange.Node(0, nodeOf(NEWCOMER))));
        return founding.with(new Amendment(change, 1, null));
    }

    private Member memberIn(int seat) {
        return new Member("member-" + seat, SigningKey.generate(random).verifyingKey());
    }

    private NodeEntry nodeOf(int seat) {
        var address = new Address("localhost", 1 + seat);
        return new NodeEntry(keys.get(seat).publicKeys(), address, address);
    }

    private EnvelopeSigner signerOf(int seat) {
        return new EnvelopeSigner(new Seat(roster, 0, seat), keys.get(seat).signing(), _ -> {});
    }

    private QuorumProof attestedBy(int... seats) {
        return attestedBy(Leaf.of(0, batch), seats);
    }

    private QuorumProof attestedBy(Leaf leaf, int... seats) {
        var bundle = new Bundle(List.of(leaf));
        return new QuorumProof(
                Phase.ATTEST,
                bundle.leaf(0),
                bundle.pathOf(0),
                IntStream.of(seats)
                        .mapToObj(seat -> signerOf(seat).attestAgain(bundle.id()))
                        .toList());
    }
}
