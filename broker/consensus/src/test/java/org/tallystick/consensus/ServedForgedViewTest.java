package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.THIEVES;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.Anchors;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.ProofCache;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.proof.Verifier;

/**
 * An idle partition's last checkpoint was certified in two views, as a lying leader can arrange. Thieves of three retired keys name the
 * later view for the first batch, and show that to a member which is behind. It gets the checkpoint with the earlier view's certificate.
 */
class ServedForgedViewTest {
    private static final int VICTIM = 5;

    private LeakedKeys rig = new LeakedKeys();

    /** The place in the log of the first batch that the victim is fed. */
    private int fed;

    /** One false range ends the reading of a member's supply, with all the partitions that follow it there (P1). */
    @Test
    void whatThatMemberSuppliesToARecoveryIsNotFalse() throws InvalidProofException {
        feedTheVictim();
        RecoveryPlanner planner = rig.planner(1, RecoveryBases.NONE, Map.of());
        var supplied = new SuppliedRange(null, firstRangeOfTheVictim(latestCheckpointOfTheVictim()));

        assertThatCode(() -> planner.addSupplied(VICTIM, supplied)).doesNotThrowAnyException();
    }

    @Test
    void andItHasACheckpointMadeByWhichAReaderCanTakeTheFirstBatchFromIt() {
        feedTheVictim();

        assertThatItServesTheFirstBatchInTime();
    }

    @Test
    void evenIfItRestartsFirst() {
        feedTheVictim();
        rig.exchange.runFor(SECOND);
        rig.exchange.start(rig.group, VICTIM, rig.node(VICTIM).journal());

        assertThatItServesTheFirstBatchInTime();
    }

    @Test
    @KnownBug("NEW-CORE-33")
    void andAlsoInTheGovernanceLog() {
        rig = new LeakedKeys(Retention.DEFAULT, 0, Catalog.GOVERNANCE_PARTITION);
        feedTheVictim();

        assertThatItServesTheFirstBatchInTime();
    }

    /** After a jump a node's latest checkpoint is the peer's, as that sent it. No anchor may rest on another. */
    @Test
    void aCheckpointThatCameWithAnAnchorIsNotUsedForOne() {
        rig.publish(0);
        rig.retireThreeKeys();
        CertifiedRange checkpoint =
                rig.withAMadeUpAnchor(rig.log().getLast(), rig.log().size());

        assertThatCode(() -> firstRangeOfTheVictim(CertifiedCheckpoint.of(checkpoint, 0)))
                .doesNotThrowAnyException();
    }

    /** It is the proof of a jump, and a recovery has lost it. The new log is as long, but has not been trimmed that far. */
    @Test
    void norIsOneOfAnotherBranch() {
        var lost = new LeakedKeys();
        for (LeakedKeys branch : List.of(lost, rig)) {
            branch.publish(0);
            branch.exchange.runFor(branch == lost ? SECOND : 2 * SECOND);
            branch.publish(1);
            branch.retireThreeKeys();
        }
        CertifiedRange served =
                firstRangeOfTheVictim(CertifiedCheckpoint.of(lost.log().getLast(), 0));

        assertThatExceptionOfType(InvalidProofException.class)
                .isThrownBy(() -> new Verifier(rig.exchange.roster, new ProofCache(64)).verify(served))
                .matches(InvalidProofException::isOutdated, "is too old, and not false");
    }

    private void assertThatItServesTheFirstBatchInTime() {
        long height = rig.node(VICTIM).height(rig.partition);
        rig.exchange.happensWithin(120 * SECOND, () -> rig.node(VICTIM).height(rig.partition) > height);
        CertifiedRange served = firstRangeOfTheVictim(latestCheckpointOfTheVictim());

        assertThatCode(() -> new Verifier(rig.exchange.roster, new ProofCache(64)).verify(served))
                .doesNotThrowAnyException();
    }

    private void feedTheVictim() {
        rig.exchange.network = (from, to, sent) -> from.seat.groupId() != rig.group || to != VICTIM;
        fed = (int) rig.node(VICTIM).height(rig.partition);
        rig.publish(0);
        rig.retireThreeKeys();
        CertifiedRange again = certifiedAgain(rig.log().getLast());
        long view = again.certificate().leaf().view();
        enter(view);
        Batch first = rig.log().get(fed).first();
        InclusionProof path = Objects.requireNonNull(
                        rig.anchored(rig.log().get(fed)).certificate().anchor())
                .path();
        QuorumProof forged = rig.proof(Phase.ATTEST, Leaf.of(view, first), THIEVES)
                .with(new Anchor(path, CertifiedCheckpoint.of(again, 0)));

        rig.show(VICTIM, new CertifiedRange(List.of(first), forged));
        rig.log().stream().skip(fed + 1L).forEach(range -> rig.show(VICTIM, rig.anchored(range)));
        rig.exchange.network = (_, _, _) -> true;
    }

    private void enter(long view) {
        for (int member : THIEVES) {
            rig.node(member).broadcast(rig.node(member).lie(new Statement.AskView(rig.partition, view, false)));
        }
        rig.exchange.runUntil(() -> rig.node(HOME).replica.viewOf(rig.partition) == view);
    }

    /** In the same leader's next view, under the keys in use. */
    private CertifiedRange certifiedAgain(CertifiedRange range) {
        Leaf leaf = Leaf.of(range.certificate().leaf().view() + MEMBERS, range.last());
        var bundle = new Bundle(List.of(leaf));
        var vote = new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL);
        List<SignedVote> votes = THIEVES.stream()
                .map(member -> rig.node(member).lie(vote))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new CertifiedRange(range.batches(), new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes));
    }

    private CertifiedCheckpoint latestCheckpointOfTheVictim() {
        List<CertifiedRange> log = rig.node(VICTIM).log(rig.partition);
        assertThat(log).hasSizeGreaterThan(3);
        return CertifiedCheckpoint.of(log.getLast(), 0);
    }

    /** As its node serves it, from a store that keeps no anchors. */
    private CertifiedRange firstRangeOfTheVictim(CertifiedCheckpoint latest) {
        List<CertifiedRange> log = rig.node(VICTIM).log(rig.partition);
        var history = (History) Proxy.newProxyInstance(
                History.class.getClassLoader(),
                new Class<?>[] {History.class},
                (_, method, arguments) -> Optional.of(
                        method.getName().equals("ownCheckpoint")
                                ? latest
                                : InclusionProof.of(
                                        fed,
                                        (long) arguments[2],
                                        (level, i) -> level == 0
                                                ? log.get((int) i).last().hash()
                                                : null)));
        CertifiedRange first = log.get(fed);
        return new Anchors(history, () -> rig.exchange.roster)
                .addTo(new CertifiedRange(first.batches(), first.certificate().bare()));
    }
}
