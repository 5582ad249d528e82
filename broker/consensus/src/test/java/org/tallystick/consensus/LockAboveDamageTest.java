package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallystick.consensus.MemoryExchange.MEMBERS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.History;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.recovery.NodeReport;
import org.tallystick.consensus.recovery.RecoveryPlanner;
import org.tallystick.consensus.recovery.StoppedReplica;
import org.tallystick.consensus.recovery.SuppliedRange;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.RecoveryPlan;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.CertifiedHeader;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.roster.Seat;

/** One disk is left that has a partition's third batch, under a lock. Its copy of the second has rotted (P1). */
class LockAboveDamageTest {
    private static final int PARTITION = 1;
    private static final int DAMAGED = 6;

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final List<CertifiedRange> log;
    private final QuorumProof lock;
    private boolean isStoreAway;

    LockAboveDamageTest() {
        exchange.govern(new CreateTopic("topic", 1));
        MemoryExchange.Node node = exchange.node(0, DAMAGED);
        for (int sequence : List.of(0, 1, 2)) {
            node.submit(exchange.slice(0, PARTITION, exchange.app(0, "app"), 0, sequence, new byte[1]));
            exchange.runUntil(() -> node.height(PARTITION) > sequence);
        }
        log = node.log(PARTITION);
        lock = node.journal().stream()
                .flatMap(record -> record instanceof JournalRecord.Proven proven
                        ? proven.indexes().stream().mapToObj(proven.quorum()::proofOf)
                        : Stream.empty())
                .filter(proof -> proof.phase() == Phase.PREPARE
                        && proof.leaf().equals(log.get(2).certificate().leaf()))
                .findFirst()
                .orElseThrow();
    }

    /** Three holders are a floor, and nothing is supplied then. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itIsKeptIfOthersHoldTheDamagedBatch(int holders) throws InvalidProofException {
        RecoveryPlanner.Outcome outcome = planWith(holders);

        assertThat(outcome.bases().of(PARTITION).leaf()).isEqualTo(lock.leaf());
        assertThat(outcome.losses()).isEmpty();
    }

    /** KB-4. Every copy of the second batch is gone, and a log has no gaps (P2). */
    @Test
    void anIntactBatchBehindOneThatNobodyHoldsIsGivenUpAndShownAsALoss() throws InvalidProofException {
        RecoveryPlanner.Outcome outcome = planWith(0);

        assertThat(outcome.losses()).containsExactly(new RecoveryPlan.Loss(PARTITION, 1, 3));
        assertThat(outcome.unproven()).isEmpty();
        assertThat(outcome.bases().givesUp(lock.leaf())).isTrue();
        assertThat(outcome.bases().givesUp(log.getFirst().certificate().leaf())).isFalse();
    }

    /** OPS-1403. */
    @Test
    void aStoreThatIsAwayIsNoDamageAndFailsTheStep() {
        isStoreAway = true;

        assertThatThrownBy(() -> damagedDisk().supply(new RecoveryPlanner(exchange.roster, 0, 1), _ -> {}))
                .hasMessage("The store is away");
        assertThatThrownBy(() -> planWith(0)).hasMessage("The store is away");
    }

    private RecoveryPlanner.Outcome planWith(int holders) throws InvalidProofException {
        CertifiedRange governance =
                exchange.node(0, 0).log(Catalog.GOVERNANCE_PARTITION).getLast();
        List<NodeReport.Claim> claims = Stream.of(governance, log.get(1))
                .map(range -> new NodeReport.Claim(
                        range.partition(),
                        CertifiedHeader.of(range, range.batches().size() - 1),
                        null))
                .toList();
        var planner = new RecoveryPlanner(exchange.roster, 0, 1);
        for (int member = 0; member < MEMBERS - 1; member++) {
            var report =
                    new NodeReport(0, member, 1, 1, claims.subList(0, member < holders ? 2 : 1), RecoveryBases.NONE);
            planner.addReport(member, report.signedBy(exchange.signingKeyOf(0, member), exchange.roster.exchange()));
        }
        planner.addReport(DAMAGED, damagedDisk().report(1, exchange.signingKeyOf(0, DAMAGED), exchange.wallMillis()));
        var supplied = new ArrayList<SuppliedRange>();
        damagedDisk().supply(planner, (_, _) -> Optional.of(log.get(1)).filter(_ -> holders > 0), supplied::add);
        for (SuppliedRange range : supplied) {
            planner.addSupplied(DAMAGED, range);
        }
        return planner.plan();
    }

    private StoppedReplica damagedDisk() {
        InvocationHandler answers = (_, method, arguments) -> switch (method.getName()) {
            case "height" -> 2L;
            case "startHeight" -> 0L;
            case "holes" -> Map.of();
            case "salvageBatches" -> List.of();
            default -> {
                if (isStoreAway) {
                    throw DamagedHistoryException.outage("The store is away", new IOException());
                }
                yield Optional.of(log.getFirst()).filter(_ -> (long) arguments[1] == 0);
            }
        };
        var history = (History)
                Proxy.newProxyInstance(History.class.getClassLoader(), new Class<?>[] {History.class}, answers);
        var stored = new RecoveredPartition(
                PARTITION,
                0,
                0,
                log.get(1).last().head(),
                new SequenceTable(List.of()),
                log.get(2).batches(),
                null,
                null,
                lock,
                null);
        var state = new RecoveredState(
                1,
                false,
                List.of(),
                List.of(),
                List.of(stored),
                JournalRecord.RecoveryStatus.NONE,
                JournalRecord.Starts.NONE);
        return new StoppedReplica(new Seat(exchange.roster, 0, DAMAGED), state, _ -> {}, history);
    }
}
