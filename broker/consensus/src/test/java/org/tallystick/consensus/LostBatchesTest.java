package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RecoveredPartition;
import org.tallystick.consensus.durable.RecoveredState;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.SequenceTable;
import org.tallystick.ledger.proof.Leaf;

/** What a replica does about batches that a recovery has given up. The simulator's invariants allow no such loss. */
class LostBatchesTest {
    private static final int GOVERNANCE = Catalog.GOVERNANCE_PARTITION;

    private final MemoryGroup group = new MemoryGroup(7);

    @Test
    void neitherVotesNorCertificatesOfTheOldViewsMakeItCertifyBeyondTheBase() {
        group.restartFrom(3, afterARecoveryThatKeptNothing(List.of()));
        group.runFor(1_000_000);

        group.submit(0, 0, 0, List.of(GOVERNANCE), new CreateTopic("lost", 1).encode());
        group.runFor(5_000_000);

        assertThat(group.hosts.get(2).height(GOVERNANCE)).isPositive();
        assertThat(group.hosts.get(3).height(GOVERNANCE)).isZero();
    }

    @Test
    void havingCommittedALostBatchDoesNotKeepItFromAttestingTheNewOne() {
        group.createPartitions(1);
        Batch lost = Objects.requireNonNull(group.hosts.getFirst().log.get(GOVERNANCE))
                .getFirst()
                .first();
        var committed = new RecoveredPartition(
                GOVERNANCE,
                0,
                0,
                null,
                new SequenceTable(List.of()),
                List.of(lost),
                null,
                Leaf.of(0, lost),
                null,
                null);
        group.hosts.forEach(host -> host.isUp = false);
        for (int member = 0; member < 5; member++) {
            group.restartFrom(member, afterARecoveryThatKeptNothing(List.of(committed)));
        }
        group.runFor(1_000_000);

        group.submit(0, 0, 0, List.of(GOVERNANCE), new CreateTopic("another", 1).encode());

        group.runUntil(() -> group.hosts.subList(0, 5).stream().allMatch(host -> host.height(GOVERNANCE) > 0));
    }

    private RecoveredState afterARecoveryThatKeptNothing(List<RecoveredPartition> partitions) {
        long counter = Statement.Progress.counterAt(0, group.wallMillis() + 1);
        var status = new JournalRecord.RecoveryStatus(1, counter, new RecoveryBases(1, List.of()));
        return new RecoveredState(
                counter, false, List.of(), List.of(), partitions, status, JournalRecord.Starts.settledUpTo(counter));
    }
}
