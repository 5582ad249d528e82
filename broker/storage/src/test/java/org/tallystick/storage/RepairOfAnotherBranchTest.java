package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.governance.RecoveryBases;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.journal.Segments;

/**
 * The batches that a recovery gave up keep their certificates, so a liar's answer to a query for repairs passes the inspector
 * with them. A repair must put back what the node's own chain had there, and nothing else.
 */
class RepairOfAnotherBranchTest {
    private static final int PARTITION = 9;

    private final TestStore testStore = new TestStore(1);
    private final List<List<JournalRecord>> kept = logWithEnding("kept");

    RepairOfAnotherBranchTest() {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, Limits.MIB);
    }

    @Test
    void aLostBranchIsNotTakenAsARepair() throws IOException {
        Store store = damagedStore();

        store.repair(wholeOf(logWithEnding("lost")), null);
        store.repair(wholeOf(kept), null);

        assertServesTheKeptLog(store);
    }

    /** The node has no hash of its own at height 8, so only the recovery tells the branches apart. */
    @Test
    void norIsAPartOfItThatEndsInsideTheDamage() throws IOException {
        Store store = damagedStore();
        var base = RecoveryBases.Base.of(Leaf.of(0, wholeOf(kept).batches().get(4)));
        store.appendAndSync(List.of(new JournalRecord.RecoveryStatus(1, 0, new RecoveryBases(1, List.of(base)))));

        assertThat(store.repair(firstEightOf(logWithEnding("lost"), 0), null)).isFalse();
        assertThat(store.repair(firstEightOf(kept, LeaderSchedule.firstViewOf(1, SampleRecords.SEAT.size())), null))
                .isTrue();
    }

    /** Group 0 certifies the governance log, so in any other group the recovery's number and bases say nothing of it. */
    @Test
    void theGovernanceLogIsRepairedInAGroupThatHasHadARecoveryOfItsOwn() throws IOException {
        List<List<JournalRecord>> governance = new BatchSource().messages(0, 10);
        List<List<JournalRecord>> other = logWithEnding(0, "lost");
        testStore.run(governance).close();
        Store store = testStore.start();
        store.appendAndSync(List.of(new JournalRecord.RecoveryStatus(1, 0, new RecoveryBases(1, List.of()))));
        BatchLocation place = store.locate(0, 2).orElseThrow();
        testStore.disk.flipBit(place.file(), place.position());
        assertThat(TestStore.scrubAll(store)).isNotEmpty();

        assertThat(store.repair(
                        new TestStore(2)
                                .run(other.subList(0, 8))
                                .read(0, 0, Limits.MIB)
                                .orElseThrow(),
                        null))
                .isFalse();
        assertThat(store.repair(
                        new TestStore(2).run(governance).read(0, 0, Limits.MIB).orElseThrow(), null))
                .isTrue();
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    /** The node forgets its last batches, a recovery gives them up, and the log grows past their heights again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesALostBranchComeBackFromTheNodesOwnFiles(boolean isIndexLost) throws IOException {
        testStore.options = new StoreOptions(512, Limits.KIB, 0, Limits.MIB);
        testStore.run(logWithEnding("lost").subList(0, 10)).close();
        testStore.disk.flipBit(testStore.files("state-").getLast(), 70);
        testStore.disk.truncate(Segments.name(0), 0);
        Store store = testStore.start();
        assertThat(store.recovered().hasAmnesia()).isTrue();
        assertThat(store.height(PARTITION)).isZero();

        kept.forEach(store::appendAndSync);
        store.close();
        if (isIndexLost) {
            testStore.index.clear();
        }

        assertServesTheKeptLog(testStore.start());
    }

    /** The file with the lost branch also has another partition's block, which the node still remembers. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 0})
    void norFromAFileWithOtherBlocksWhateverRoomIsLeftOrWhenThePowerFails(long freeBytes) throws IOException {
        List<List<JournalRecord>> neighbour = new BatchSource().messages(PARTITION + 1, 10);
        boolean isCutShort = true;
        for (int steps = 0; isCutShort; steps++) {
            var machine = new TestStore(steps);
            machine.options = testStore.options;
            Store first = machine.run(neighbour);
            logWithEnding("lost").subList(0, 10).forEach(first::appendAndSync);
            BatchLocation firstLost = first.locate(PARTITION, 6).orElseThrow();
            first.close();
            machine.disk.flipBit(machine.files("state-").getLast(), 70);
            machine.disk.flipBit(firstLost.file(), firstLost.position() + 20);
            machine.disk.freeBytes = freeBytes;

            machine.testPower.cutAfter(steps);
            try {
                machine.start();
                isCutShort = false;
            } catch (TestPower.Cut expected) {
                // The next start goes on from there.
            }
            machine.testPower.restore();
            machine.losePower();
            Store store = machine.start();
            assertThat(store.recovered().hasAmnesia()).isTrue();
            assertThat(store.height(PARTITION)).isEqualTo(5);
            kept.subList(5, kept.size()).forEach(store::appendAndSync);
            store.close();

            Store restarted = machine.start();
            assertServesTheKeptLog(restarted);
            assertThat(restarted.readBatch(PARTITION + 1, 10)).isPresent();
        }
    }

    private CertifiedRange firstEightOf(List<List<JournalRecord>> log, long view) {
        List<Batch> batches = wholeOf(log).batches().subList(0, 8);
        List<Leaf> leaves = List.of(Leaf.of(view, batches.getLast()));
        return new CertifiedRange(
                batches,
                SampleRecords.quorum(Phase.ATTEST, leaves, testStore.random).proofOf(0));
    }

    /** The control. */
    @Test
    void theNodesOwnBranchIs() throws IOException {
        Store store = damagedStore();

        store.repair(wholeOf(kept), null);

        assertServesTheKeptLog(store);
    }

    private void assertServesTheKeptLog(Store store) {
        assertThat(TestStore.scrubAll(store)).isEmpty();
        assertThat(store.readBatch(PARTITION, 8).orElseThrow().batch().hash())
                .as("the batch at height 8, once the scrub finds nothing wrong")
                .isEqualTo(wholeOf(kept).batches().get(7).hash());
    }

    /** Heights 1 to 10 are in one block, which has rotted. The log has gone on since. */
    private Store damagedStore() throws IOException {
        testStore.run(kept.subList(0, 10)).close();
        Store store = testStore.run(kept.subList(10, kept.size()));
        BatchLocation place = store.locate(PARTITION, 2).orElseThrow();
        testStore.disk.flipBit(place.file(), place.position());
        assertThat(TestStore.scrubAll(store)).isNotEmpty();
        return store;
    }

    private static CertifiedRange wholeOf(List<List<JournalRecord>> log) {
        return new TestStore(2)
                .run(log.subList(0, 10))
                .read(PARTITION, 0, Limits.MIB)
                .orElseThrow();
    }

    /** Both branches have the same first five batches. */
    private static List<List<JournalRecord>> logWithEnding(String branch) {
        return logWithEnding(PARTITION, branch);
    }

    private static List<List<JournalRecord>> logWithEnding(int partition, String branch) {
        var batchSource = new BatchSource();
        var log = new ArrayList<>(batchSource.messages(partition, 5));
        for (int i = 0; i < 10; i++) {
            byte[] value = branch.getBytes(StandardCharsets.UTF_8);
            log.add(batchSource.certified(List.of(batchSource.batch(partition, 0, value))));
        }
        return log;
    }
}
