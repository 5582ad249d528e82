package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.InclusionProof;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Anchor;
import org.tallystick.ledger.proof.Bundle;
import org.tallystick.ledger.proof.CertifiedCheckpoint;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.Roster;

/**
 * With leaked keys, liars certify the log's true first batch again, in the view of a later checkpoint that anchors it. All that is
 * left at a recovery is one honest member's backup from an earlier view. It is longer, and must be kept (P1).
 */
class ForgedViewInAReportTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final int LYING_LEADER = 2;
    private static final int RESTORED = 4;

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Roster founding = exchange.roster;
    private final Map<Integer, SigningKey> heldKeys = new TreeMap<>();
    private final List<CertifiedRange> backup;
    private final CertifiedRange forged;

    ForgedViewInAReportTest() {
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        publish(0);
        heldKeys.put(6, exchange.signingKeyOf(GROUP, 6));
        List.of(0, 1, 3).forEach(this::rotate);
        publish(1);
        backup = List.copyOf(log());
        // The leader's restart brings a new view.
        rotate(LYING_LEADER);
        forged = firstBatchInTheViewOf(log().getLast());
        assertThat(forged.certificate()
                        .leaf()
                        .outranks(backup.getLast().certificate().leaf()))
                .isTrue();
    }

    @Test
    void suchAHeadDoesNotCutTheLogShort() throws InvalidProofException {
        assertThatTheBackupIsKept(List.of(new NodeReport.Claim(PARTITION, CertifiedHeader.of(forged, 0), null)));
    }

    @Test
    void norDoesSuchARangeThatIsOnlySupplied() throws InvalidProofException {
        assertThatTheBackupIsKept(List.of());
    }

    /** Enacting passes over a certificate that outranks the base, so no node would ever hold a base that only this leads to. */
    @Test
    void andNoBaseLiesBehindSuchARange() throws InvalidProofException {
        RecoveryPlanner planner = plannerWith(Map.of(LYING_LEADER, List.of(headOfTheBackup())));
        planner.addSupplied(LYING_LEADER, new SuppliedRange(null, forged));
        supplyTheBackup(planner, LYING_LEADER);

        RecoveryPlanner.Outcome outcome = planner.plan();
        assertThat(outcome.bases().of(PARTITION).height()).isZero();
        assertThat(outcome.unsupplied()).containsExactly(LYING_LEADER);
    }

    private void assertThatTheBackupIsKept(List<NodeReport.Claim> ofTheLiar) throws InvalidProofException {
        RecoveryPlanner planner = plannerWith(Map.of(RESTORED, List.of(headOfTheBackup()), LYING_LEADER, ofTheLiar));
        planner.addSupplied(LYING_LEADER, new SuppliedRange(null, forged));
        supplyTheBackup(planner, RESTORED);

        RecoveryPlanner.Outcome outcome = planner.plan();
        assertThat(outcome.bases().of(PARTITION))
                .isEqualTo(RecoveryBases.Base.of(backup.getLast().certificate().leaf()));
        assertThat(outcome.strayed()).isEmpty();
    }

    private NodeReport.Claim headOfTheBackup() {
        return new NodeReport.Claim(PARTITION, CertifiedHeader.of(backup.getLast(), 0), null);
    }

    private RecoveryPlanner plannerWith(Map<Integer, List<NodeReport.Claim>> claims) throws InvalidProofException {
        var planner = new RecoveryPlanner(exchange.roster, GROUP, 1);
        for (int member = 0; member < MEMBERS; member++) {
            var report =
                    new NodeReport(GROUP, member, 1, 1, claims.getOrDefault(member, List.of()), RecoveryBases.NONE);
            planner.addReport(member, report.signedBy(exchange.signingKeyOf(GROUP, member), founding.exchange()));
        }
        return planner;
    }

    private void supplyTheBackup(RecoveryPlanner planner, int member) throws InvalidProofException {
        for (CertifiedRange range : backup) {
            planner.addSupplied(member, new SuppliedRange(null, anchored(range, backup.get(backup.size() - 2))));
        }
    }

    private CertifiedRange firstBatchInTheViewOf(CertifiedRange checkpoint) {
        Batch first = log().getFirst().first();
        Leaf leaf = Leaf.of(checkpoint.certificate().leaf().view(), first);
        var bundle = new Bundle(List.of(leaf));
        List<Statement> vote = List.of(new Statement.Vote(Phase.ATTEST, bundle.id(), LeafSet.ALL));
        List<SignedVote> votes = heldKeys.entrySet().stream()
                .map(key -> Envelope.sign(founding, GROUP, key.getKey(), key.getValue(), vote))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        var certificate = new QuorumProof(Phase.ATTEST, leaf, bundle.pathOf(0), votes);
        return anchored(new CertifiedRange(List.of(first), certificate), checkpoint);
    }

    private CertifiedRange anchored(CertifiedRange range, CertifiedRange checkpoint) {
        long size = checkpoint.last().height() - 1;
        if (range.last().height() > size) {
            return range;
        }
        List<Batch> batches =
                log().stream().flatMap(each -> each.batches().stream()).toList();
        InclusionProof path = InclusionProof.of(
                range.last().height() - 1,
                size,
                (level, i) -> level == 0 ? batches.get((int) i).hash() : null);
        var anchor = new Anchor(path, CertifiedCheckpoint.of(checkpoint, 0));
        return new CertifiedRange(range.batches(), range.certificate().with(anchor));
    }

    private void rotate(int member) {
        heldKeys.put(member, exchange.rotate(GROUP, member));
        exchange.runUntil(() -> log().getLast().last().header().epoch() == exchange.roster.epoch());
        exchange.runFor(MemoryExchange.SECOND);
    }

    private void publish(long sequence) {
        Submission message = exchange.slice(GROUP, PARTITION, exchange.app(0, "desk"), 0, sequence, new byte[1]);
        exchange.node(GROUP, RESTORED).submit(message);
        exchange.runUntil(() -> exchange.node(GROUP, RESTORED).timesLogged(message) == 1);
    }

    private List<CertifiedRange> log() {
        return exchange.node(GROUP, RESTORED).log(PARTITION);
    }
}
