package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.governance.SetLevel;
import org.tallystick.ledger.governance.UnknownLevelException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.FormatLevel;
import org.tallystick.ledger.log.LevelRule;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** Group 0 starts from disks that hold batches of level 1, and later meets a level that it does not know. */
class UpgradeFromLevelOneTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = MemoryExchange.MEMBERS;
    private static final int GOVERNANCE = Catalog.GOVERNANCE_PARTITION;

    private final MemoryExchange exchange = new MemoryExchange(1);
    private final Batch old = first(GOVERNANCE, 0, slice(GOVERNANCE)).atLevel(FormatLevel.FIRST);

    @Test
    void aNewExchangeLogsNothingUnaskedAndIsAtTheLatestLevelFromItsFirstRecord() {
        exchange.runFor(30 * SECOND);
        assertThat(log(GOVERNANCE)).isEmpty();

        exchange.govern(new CreateTopic("topic", 1));

        assertThat(levels(GOVERNANCE)).containsExactly(5, 5);
    }

    @Test
    void anOldExchangeLogsItsUpgradeOnceAndUnasked() {
        restartAll(new JournalRecord.Held(old), new JournalRecord.Adopted(exchange.proof(Phase.ATTEST, old)));

        assertThat(levels(GOVERNANCE)).containsExactly(1, 4);
    }

    @Test
    void aLockOfLevelOneIsFinishedWithTheSameBytes() {
        restartAll(
                new JournalRecord.Held(old),
                new JournalRecord.Prepared(Leaf.of(0, old)),
                new JournalRecord.Adopted(exchange.proof(Phase.PREPARE, old)));
        exchange.govern(new CreateTopic("topic", 1));

        assertThat(log(GOVERNANCE).getFirst().encode()).isEqualTo(old.encode());
        assertThat(levels(GOVERNANCE)).startsWith(1, 4).containsOnlyOnce(1);
    }

    /** KN-46. Batches of level 3 would give Kafka's clients the lost offsets again. */
    @Test
    void afterARecoveryFromBackupsOfLevelThreeKafkasOffsetsJump() {
        Batch kept = old.atLevel(FormatLevel.THIRD);
        restartAll(
                new JournalRecord.Held(kept),
                new JournalRecord.Adopted(exchange.proof(Phase.ATTEST, kept)),
                new JournalRecord.RecoveryStatus(
                        1, counter(), new RecoveryBases(1, List.of(RecoveryBases.Base.of(Leaf.of(0, kept))))));

        exchange.govern(new CreateTopic("topic", 1));

        assertThat(levels(GOVERNANCE).stream().skip(1)).isNotEmpty().allMatch(LevelRule.KAFKA_OFFSETS_JUMP::holdsAt);
    }

    @Test
    void aRecoveryThatKeepsOnlyLevelOneUpgradesWithItsFirstBatch() {
        var bases = new RecoveryBases(1, List.of(new RecoveryBases.Base(GOVERNANCE, 0, 1, old.hash())));

        restartAll(
                new JournalRecord.Held(old),
                new JournalRecord.Adopted(exchange.proof(Phase.ATTEST, old)),
                new JournalRecord.RecoveryStatus(1, counter(), bases));

        assertThat(levels(GOVERNANCE)).containsExactly(1, 4);
        assertThat(log(GOVERNANCE).getLast().checkpoint())
                .extracting(Checkpoint::recovery)
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aLeaderCannotChooseTheOldRules(int level) {
        exchange.govern(new CreateTopic("topic", 1));
        Submission slice = slice(1);

        exchange.node(0, 1)
                .broadcast(new Proposal(List.of(
                        new Proposal.Entry(0, first(1, 2, slice).atLevel(level), List.of(slice.authenticator())))));
        exchange.runFor(SECOND);

        assertThat(levels(1)).isEqualTo(level == 5 ? List.of(5) : List.of());
    }

    @Test
    void aNodeStopsAtALevelThatItDoesNotKnowAndSaysWhy() {
        var group = new MemoryGroup(MEMBERS);
        group.createPartitions(1);

        assertThatThrownBy(() -> group.enact(new SetLevel(6, false)))
                .isInstanceOf(UnknownLevelException.class)
                .hasMessageContainingAll("voted in format level 6", "knows levels up to 5", "Nothing is lost");
    }

    private Submission slice(int partition) {
        return exchange.slice(0, partition, exchange.app(0, "desk"), 0, 0, new byte[1]);
    }

    private Batch first(int partition, long governanceHeight, Submission slice) {
        return Batch.after(
                ChainHead.genesis(exchange.roster.exchange(), partition),
                0,
                0,
                exchange.wallMillis(),
                governanceHeight,
                List.of(slice.slice()));
    }

    private long counter() {
        return Statement.Progress.counterAt(0, exchange.wallMillis() + 1);
    }

    private void restartAll(JournalRecord... records) {
        var disk = new ArrayList<>(List.of(records));
        disk.add(new JournalRecord.Counter(counter()));
        IntStream.range(0, MEMBERS).forEach(member -> exchange.start(0, member, disk));
        exchange.runFor(30 * SECOND);
    }

    private List<Batch> log(int partition) {
        return exchange.node(0, 3).log(partition).stream()
                .flatMap(range -> range.batches().stream())
                .toList();
    }

    private List<Integer> levels(int partition) {
        return log(partition).stream().map(batch -> batch.header().level()).toList();
    }
}
