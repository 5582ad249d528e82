package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.LeakedKeys.GROUP;
import static org.tallystick.consensus.LeakedKeys.HOME;
import static org.tallystick.consensus.LeakedKeys.LASTING;
import static org.tallystick.consensus.LeakedKeys.LYING_LEADER;
import static org.tallystick.consensus.LeakedKeys.PARTITION;
import static org.tallystick.consensus.MemoryExchange.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** An anchor proves a batch, and not its certificate's view. Thieves of three retired keys can name any view up to the anchor's. */
class ForgedViewsTest {
    private static final RecoveryBases KEPT_NOTHING = new RecoveryBases(1, List.of());
    private static final int VICTIM = 5;
    private static final int OTHER_LIAR = 6;
    private static final long FAR_AHEAD = 1L << 60;

    private final LeakedKeys rig = new LeakedKeys();
    private final MemoryExchange exchange = rig.exchange;

    /** In view 0 the first batch is one that recovery 1 gave up, so enacting passes over it, and over all that follows (P8). */
    @Test
    void noBaseLiesBehindACertificateThatAnEarlierRecoveryGaveUp() throws InvalidProofException {
        writeALogAfterRecovery1();
        RecoveryPlanner planner = plannerWithTheHeadOf(LYING_LEADER);
        planner.addSupplied(LYING_LEADER, new SuppliedRange(null, rig.firstBatchIn(0)));
        supplyTheLog(planner, LYING_LEADER);

        RecoveryPlanner.Outcome outcome = planner.plan();
        assertThat(outcome.bases().of(PARTITION).height()).isZero();
        assertThat(outcome.unsupplied()).containsExactly(LYING_LEADER);
    }

    @Test
    void butTheTrueCertificatesLeadToOneThatIsThenEnacted() throws InvalidProofException {
        writeALogAfterRecovery1();
        RecoveryPlanner planner = plannerWithTheHeadOf(HOME);
        supplyTheLog(planner, HOME);

        RecoveryPlanner.Outcome outcome = planner.plan();
        assertThat(outcome.bases().of(PARTITION).leaf())
                .isEqualTo(rig.log().getLast().certificate().leaf());
        assertThat(enactedOnAnEmptyDisk(
                        outcome, rig.log().stream().map(rig::anchored).toList()))
                .hasSameSizeAs(rig.log());
    }

    /** Recovery 2 finds an old backup, which recovery 1 had to do without, and nothing of what was written since (P2). */
    @Test
    void aLostBatchDoesNotPassForAnAncestorOfTheBase() throws InvalidProofException {
        List<Batch> found = rig.rivals(2);
        var backup = new CertifiedRange(found, rig.proof(Phase.ATTEST, Leaf.of(0, found.getLast()), LASTING));
        writeALogAfterRecovery1();
        CertifiedRange lost = rig.firstBatchIn(0);
        RecoveryPlanner planner = rig.planner(
                2, KEPT_NOTHING, Map.of(HOME, new NodeReport.Claim(PARTITION, CertifiedHeader.of(backup, 1), null)));
        planner.addSupplied(HOME, new SuppliedRange(null, backup));
        RecoveryPlanner.Outcome outcome = planner.plan();

        rig.restartEmptyAfter(outcome.bases());
        rig.show(VICTIM, lost);

        assertThat(rig.node(VICTIM).log(PARTITION)).as("what a node certifies").isEmpty();
        assertThat(enactedOnAnEmptyDisk(outcome, List.of(lost, backup)))
                .as("what enacting stores")
                .containsExactly(backup.certificate().leaf());
        assertThat(Objects.requireNonNull(outcome.bases().keptOf(PARTITION)).givesUp(lost.certificate()))
                .as("a reader refuses it")
                .isTrue();
    }

    /** It would otherwise take its head for a lost one when it hears of the recovery, and never vote there again (P8). */
    @Test
    void aWipedNodeTakesNothingThatIsAnchoredInARecoveryWhichItDoesNotKnow() {
        writeALogAfterRecovery1();
        exchange.network = (from, to, sent) -> from.seat.groupId() != GROUP || to != VICTIM;
        exchange.start(GROUP, VICTIM, List.of());
        exchange.runFor(2 * SECOND);

        rig.show(VICTIM, rig.firstBatchIn(0));

        assertThat(rig.node(VICTIM).log(PARTITION)).isEmpty();
    }

    /**
     * A member that has been cut off is shown the first batch in the present view. A vote for a rival of the second would be the honest
     * one in a lock that outranks the true second batch, which is of an earlier view (P1).
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatIsBehindPreparesNothingBelowTheAnchor(boolean restarts) {
        exchange.network = (from, to, sent) -> from.seat.groupId() != GROUP || to != VICTIM;
        exchange.hearsParent = node -> node.member != VICTIM;
        rig.publish(0);
        rig.publish(1);
        exchange.start(GROUP, LYING_LEADER, rig.node(LYING_LEADER).journal());
        exchange.runFor(2 * SECOND);
        rig.retireThreeKeys();
        long view = rig.log().getLast().certificate().leaf().view();
        assertThat(view).isGreaterThan(rig.log().get(1).certificate().leaf().view());

        rig.show(VICTIM, rig.firstBatchIn(view));
        assertThat(rig.node(VICTIM).height(PARTITION)).isEqualTo(1);
        if (restarts) {
            exchange.runFor(SECOND);
            exchange.network =
                    (from, to, sent) -> from.seat.groupId() != GROUP || to != VICTIM || sent instanceof Heartbeat;
            exchange.start(GROUP, VICTIM, rig.node(VICTIM).journal());
            exchange.runFor(2 * SECOND);
        }
        Batch rival = rig.rivalAfter(rig.log().getFirst().first().head(), 0);
        rig.node(LYING_LEADER)
                .deliver(
                        VICTIM,
                        new Proposal(List.of(new Proposal.Entry(
                                view, rival, List.of(rig.message("rival", 0).authenticator())))));
        exchange.runFor(SECOND / 10);

        assertThat(rig.node(VICTIM).journal()).doesNotContain(new JournalRecord.Prepared(Leaf.of(view, rival)));
    }

    /** A stored certificate is a lock, from which a restart would start its view. Enacting does not abstain up to the anchor (P1). */
    @Test
    void aNodeThatEnactsLateStoresNothingFromThatRecoverysOwnViews() throws InvalidProofException {
        RecoveryPlanner.Outcome outcome =
                rig.planner(1, RecoveryBases.NONE, Map.of()).plan();
        rig.restartEmptyAfter(outcome.bases());
        rig.publish(0);
        rig.publish(1);
        exchange.start(GROUP, LYING_LEADER, rig.node(LYING_LEADER).journal());
        exchange.runFor(2 * SECOND);
        rig.retireThreeKeys();
        long view = rig.log().getLast().certificate().leaf().view();
        assertThat(view).isGreaterThan(rig.log().get(1).certificate().leaf().view());

        assertThat(enactedOnAnEmptyDisk(outcome, List.of(rig.firstBatchIn(view))))
                .isEmpty();
    }

    /** The member abstains for the rest of that view. The liars then fall silent, so that every batch needs its vote (P8). */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMadeUpAnchorFarAheadCostsNoMoreThanAView(boolean restarts) {
        rig.publish(0);
        rig.retireThreeKeys();
        exchange.network = (from, to, sent) -> from.seat.groupId() != GROUP || to != VICTIM;
        rig.publish(1);
        CertifiedRange missed = rig.log().getLast();
        exchange.rotate(GROUP, OTHER_LIAR);
        exchange.runUntil(() -> rig.log().getLast().last().header().epoch() == exchange.roster.epoch());

        rig.show(VICTIM, rig.withAMadeUpAnchor(missed, FAR_AHEAD));
        exchange.network = (_, _, _) -> true;
        exchange.runFor(SECOND);
        assertThat(rig.node(VICTIM).journal())
                .anyMatch(record ->
                        record instanceof JournalRecord.Prepared(Leaf leaf) && leaf.height() == FAR_AHEAD + 1);
        if (restarts) {
            exchange.start(GROUP, VICTIM, rig.node(VICTIM).journal());
            exchange.runFor(2 * SECOND);
        }
        // The leader goes on proposing, so only the stall can end its view.
        exchange.network = (from, to, sent) -> from.seat.groupId() != GROUP
                || !(sent instanceof Envelope)
                || (from.member != LYING_LEADER && from.member != OTHER_LIAR);

        rig.publish(2);
    }

    private void writeALogAfterRecovery1() {
        rig.restartEmptyAfter(KEPT_NOTHING);
        rig.publish(0);
        rig.retireThreeKeys();
    }

    private RecoveryPlanner plannerWithTheHeadOf(int member) throws InvalidProofException {
        var claim = new NodeReport.Claim(PARTITION, CertifiedHeader.of(rig.log().getLast(), 0), null);
        return rig.planner(2, KEPT_NOTHING, Map.of(member, claim));
    }

    private void supplyTheLog(RecoveryPlanner planner, int member) throws InvalidProofException {
        for (CertifiedRange range : rig.log()) {
            planner.addSupplied(member, new SuppliedRange(null, rig.anchored(range)));
        }
    }

    /** Returns what the stored certificates are for. */
    private List<Leaf> enactedOnAnEmptyDisk(RecoveryPlanner.Outcome outcome, List<CertifiedRange> supplied)
            throws InvalidProofException {
        List<JournalRecord> journal = rig.enact(
                VICTIM,
                List.of(),
                outcome,
                supplied.stream().map(range -> new SuppliedRange(null, range)).toList());
        return journal.stream()
                .filter(JournalRecord.Adopted.class::isInstance)
                .map(record -> ((JournalRecord.Adopted) record).proof().leaf())
                .toList();
    }
}
