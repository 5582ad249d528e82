package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.MemoryExchange.Node;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.crypto.SigningKey;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Bundle;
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
 * A lying leader has had two honest members prepare a rival of what the others certified. A key that leaks after its change is complete
 * makes a lock of that. All that is left at a recovery is one honest member's backup from before the change, which must be kept (P1).
 */
class RivalLockInAReportTest {
    private static final int GROUP = 1;
    private static final int PARTITION = 2;
    private static final long PLACED_AT = 2;
    private static final int LYING_LEADER = 2;
    private static final int ROTATED = 0;
    private static final int RESTORED = 3;
    private static final int NOBODY = -1;
    private static final List<Integer> DECEIVED = List.of(4, 5);

    private final MemoryExchange exchange = new MemoryExchange(2);
    private final Roster founding = exchange.roster;
    private final CertifiedRange backup;

    RivalLockInAReportTest() {
        exchange.govern(new CreateTopic("topic", 2, Retention.DEFAULT, false, 2));
        exchange.network = (_, to, message) -> !(DECEIVED.contains(to) && message instanceof Proposal);
        exchange.node(GROUP, RESTORED).submit(message("acknowledged", 0));
        exchange.runUntil(() -> exchange.node(GROUP, RESTORED).height(PARTITION) == 1);
        backup = exchange.node(GROUP, RESTORED).log(PARTITION).getLast();
        exchange.network = (_, _, _) -> true;
    }

    @Test
    void itDoesNotTakeThePlaceOfACertifiedBatch() throws InvalidProofException {
        RecoveryPlanner planner = plannerWith(new NodeReport.Claim(PARTITION, CertifiedHeader.of(backup, 0), null));
        planner.addSupplied(RESTORED, new SuppliedRange(null, backup));

        assertThat(planner.plan().bases().of(PARTITION))
                .isEqualTo(RecoveryBases.Base.of(backup.certificate().leaf()));
    }

    @Test
    void norOfALockedOneUnlessTheAuthoritiesChooseThat() throws InvalidProofException {
        RecoveryPlanner planner = plannerWith(acknowledgedBatchOnlyLocked());

        assertThatThrownBy(planner::plan).hasMessageContaining("member-2 and member-3 hold rival locks");
    }

    private NodeReport.Claim acknowledgedBatchOnlyLocked() {
        QuorumProof prepared = exchange.node(GROUP, RESTORED).journal().stream()
                .flatMap(record -> record instanceof JournalRecord.Proven proven
                        ? proven.indexes().stream().mapToObj(proven.quorum()::proofOf)
                        : Stream.empty())
                .filter(proof -> proof.phase() == Phase.PREPARE)
                .findFirst()
                .orElseThrow();
        return new NodeReport.Claim(PARTITION, null, new LockChain(prepared, backup.batches()));
    }

    /** Nothing refutes the lock, so it is the base. The liars have kept the certificate of its shorter rival, which is lost (P2). */
    @Test
    void whereItIsKeptTheLostRivalIsCertifiedNowhere() throws InvalidProofException {
        LockChain forged = rivalLock(exchange.rotate(GROUP, ROTATED));
        RecoveryPlanner planner = plannerWith(new NodeReport.Claim(PARTITION, null, null), forged);
        RecoveryBases bases = planner.plan().bases();
        exchange.network = (_, _, sent) -> !(sent instanceof Proposal);
        for (int member = 0; member < MEMBERS; member++) {
            long counter =
                    Statement.Progress.counterAt(exchange.roster.keyNumber(GROUP, member), exchange.wallMillis() + 1);
            var journal = new ArrayList<JournalRecord>();
            journal.add(exchange.enacted(GROUP, counter, bases));
            journal.add(new JournalRecord.Counter(counter));
            forged.batches().forEach(batch -> journal.add(new JournalRecord.Held(batch)));
            journal.add(new JournalRecord.Adopted(forged.proof()));
            exchange.start(GROUP, member, journal);
        }
        Node deceived = exchange.node(GROUP, RESTORED);
        exchange.runFor(MemoryExchange.SECOND);
        exchange.node(GROUP, LYING_LEADER)
                .deliver(RESTORED, new HistoryReply(HistoryQuery.Purpose.CATCH_UP, 0, List.of(backup)));
        exchange.runFor(MemoryExchange.SECOND / 100);
        assertThat(deceived.log(PARTITION))
                .as("what is certified of the lost branch")
                .isEmpty();
        exchange.network = (_, _, _) -> true;

        Submission next = message("later", 0);
        Node other = exchange.node(GROUP, 1);
        other.submit(next);
        exchange.runUntil(() -> other.timesLogged(next) == 1 && deceived.height(PARTITION) > 0);
        assertThat(deceived.log(PARTITION).getFirst().first().hash())
                .as("the first batch at two honest members")
                .isEqualTo(other.log(PARTITION).getFirst().first().hash());
        assertThat(Objects.requireNonNull(bases.keptOf(PARTITION))
                        .givesUp(backup.certificate().leaf()))
                .as("a reader refuses the rival")
                .isTrue();
    }

    /** KB-5. Every disk that held the certificate is lost or a liar's, and the two reports would be the same if the other one lied. */
    @ParameterizedTest
    @ValueSource(ints = {LYING_LEADER, RESTORED})
    void ofTwoRivalLocksThePlanKeepsTheOneWhoseReportTheAuthoritiesLeaveIn(int leftOut) throws InvalidProofException {
        NodeReport.Claim restored = acknowledgedBatchOnlyLocked();
        LockChain forged = rivalLock(exchange.rotate(GROUP, ROTATED));
        assertThatThrownBy(plannerWith(restored, forged)::plan).hasMessageContaining("hold rival locks");

        RecoveryBases bases = plannerWith(restored, forged, leftOut).plan().bases();

        assertThat(bases.of(PARTITION).leaf())
                .isEqualTo(
                        leftOut == RESTORED
                                ? forged.proof().leaf()
                                : backup.certificate().leaf());
    }

    private RecoveryPlanner plannerWith(NodeReport.Claim restored) throws InvalidProofException {
        return plannerWith(restored, rivalLock(exchange.rotate(GROUP, ROTATED)));
    }

    private RecoveryPlanner plannerWith(NodeReport.Claim restored, LockChain forged) throws InvalidProofException {
        return plannerWith(restored, forged, NOBODY);
    }

    private RecoveryPlanner plannerWith(NodeReport.Claim restored, LockChain forged, int leftOut)
            throws InvalidProofException {
        var rival = new NodeReport.Claim(PARTITION, null, forged);
        Map<Integer, List<NodeReport.Claim>> claims = Map.of(RESTORED, List.of(restored), LYING_LEADER, List.of(rival));
        var planner = new RecoveryPlanner(exchange.roster, GROUP, 1);
        for (int member = 0; member < MEMBERS; member++) {
            if (member == leftOut) {
                continue;
            }
            var report =
                    new NodeReport(GROUP, member, 1, 1, claims.getOrDefault(member, List.of()), RecoveryBases.NONE);
            planner.addReport(member, report.signedBy(exchange.signingKeyOf(GROUP, member), founding.exchange()));
        }
        return planner;
    }

    private LockChain rivalLock(SigningKey leaked) {
        Batch first = batchAfter(ChainHead.genesis(founding.exchange(), PARTITION));
        Batch second = batchAfter(first.head());
        Leaf leaf = Leaf.of(0, second);
        var bundle = new Bundle(List.of(leaf));
        List<Statement> vote = List.of(new Statement.Vote(Phase.PREPARE, bundle.id(), LeafSet.ALL));
        var keys = new TreeMap<>(Map.of(ROTATED, leaked));
        List.of(LYING_LEADER, 4, 5, 6).forEach(member -> keys.put(member, exchange.signingKeyOf(GROUP, member)));
        List<SignedVote> votes = keys.entrySet().stream()
                .map(key -> Envelope.sign(founding, GROUP, key.getKey(), key.getValue(), vote))
                .map(envelope -> new SignedVote(LeafSet.ALL, envelope.proofOf(0)))
                .toList();
        return new LockChain(new QuorumProof(Phase.PREPARE, leaf, bundle.pathOf(0), votes), List.of(first, second));
    }

    private Batch batchAfter(ChainHead head) {
        return Batch.after(
                head,
                GROUP,
                0,
                exchange.wallMillis(),
                PLACED_AT,
                List.of(message("rival", head.nextOffset()).slice()));
    }

    private Submission message(String app, long sequence) {
        return exchange.slice(GROUP, PARTITION, exchange.app(0, app), 0, sequence, new byte[1]);
    }
}
