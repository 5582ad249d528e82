package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.storage.archive.BatchLocation;

/** A range fetched under one certificate is one block. Here the trim point stops inside it, just after a large batch. */
class LongRangeTest {
    private static final int PARTITION = 2;
    private static final int LARGE_BYTES = 200 * Limits.KIB;

    private final BatchSource batchSource = new BatchSource();
    private final List<List<JournalRecord>> script = new ArrayList<>();
    private final List<Batch> range = new ArrayList<>();
    private final ModelStore modelStore;

    LongRangeTest() {
        script.add(batchSource.createTopics());
        script.add(batchSource.certified(List.of(batchSource.batch(PARTITION, 3, new byte[10]))));
        // Publisher 3 writes before the range, 2 only in its trimmed part, 1 on both sides, and 0 only in the rest.
        add(2, 10);
        add(1, LARGE_BYTES);
        for (int i = 0; i < 12; i++) {
            add(i < 10 ? 1 : 0, 100);
        }
        var records = new ArrayList<JournalRecord>();
        range.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(
                SampleRecords.quorum(Phase.ATTEST, List.of(Leaf.of(0, range.getLast())), new Random(1))
                        .proofOf(0)));
        script.add(records);
        modelStore = ModelStore.of(script);
    }

    @Test
    void theTrimmedPartIsFreedAndTheRestIsServedAsBefore() throws IOException {
        var testStore = new TestStore(1);
        Store store = archived(testStore);
        assertThat(store.startHeight(PARTITION)).isBetween(4L, store.height(PARTITION) - 3);

        reclaim(testStore, store);

        assertThat(testStore.bytesIn("history-")).isLessThan(LARGE_BYTES / 10);
        modelStore.assertHistory(store, testStore.random);
        List<String> files = testStore.files("history-");
        testStore.index.clear();
        Store rebuilt = testStore.start();
        reclaim(testStore, rebuilt);
        assertThat(testStore.files("history-")).isEqualTo(files);
        assertThat(TestStore.scrubAll(rebuilt)).isEmpty();
        modelStore.assertHistory(rebuilt, testStore.random);
    }

    @Test
    void aCrashAtAnyStepOfTheCutLosesNothing() throws IOException {
        int crashes = 0;
        for (int step = 0; step == crashes; step++) {
            var testStore = new TestStore(step);
            Store store = archived(testStore);
            testStore.testPower.cutAfter(step);
            try {
                reclaim(testStore, store);
            } catch (TestPower.Cut cut) {
                crashes++;
            }
            testStore.testPower.restore();
            testStore.losePower();

            Store restarted = testStore.start();
            modelStore.assertHistory(restarted, testStore.random);
            reclaim(testStore, restarted);
            modelStore.assertHistory(restarted, testStore.random);
            assertThat(testStore.bytesIn("history-")).isLessThan(LARGE_BYTES / 10);
        }
        assertThat(crashes).isGreaterThan(3);
    }

    @Test
    void readersAreServedDuringTheCut() {
        var testStore = new TestStore(1);
        Store store = archived(testStore);
        var looks = new ArrayList<BatchLocation>();
        testStore.index.beforeWrite = () -> {
            modelStore.assertHistory(store, testStore.random);
            looks.add(lastBatchIn(store));
        };

        reclaim(testStore, store);

        assertThat(looks.getFirst()).isNotEqualTo(looks.getLast());
    }

    @Test
    void aSuffixThatRotsIsRepaired() throws IOException {
        var testStore = new TestStore(1);
        Store store = archived(testStore);
        reclaim(testStore, store);
        rot(testStore, store);

        repair(store);

        modelStore.assertHistory(store, testStore.random);
    }

    @Test
    void aDamagedBlockIsNeitherCutNorMovedAgainAndAgain() throws IOException {
        var testStore = new TestStore(1);
        Store store = archived(testStore);
        BatchLocation place = rot(testStore, store);

        reclaim(testStore, store);

        assertThat(testStore.files("history-")).contains(place.file());
        repair(store);
        reclaim(testStore, store);
        modelStore.assertHistory(store, testStore.random);
    }

    private void add(int publisher, int bytes) {
        batchSource.clockMillis += 1000;
        range.add(batchSource.batch(PARTITION, publisher, new byte[bytes]));
        batchSource.checkpointIfDue(PARTITION).ifPresent(range::add);
    }

    /** A store that has the whole range in a history file, and has freed nothing yet. */
    private Store archived(TestStore testStore) {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 4 * Limits.MIB);
        Store first = testStore.start();
        script.forEach(first::appendAndSync);
        first.close();
        return testStore.start();
    }

    private static void reclaim(TestStore testStore, Store store) {
        store.diskSpace(1000);
        testStore.runBackground();
    }

    private static BatchLocation lastBatchIn(Store store) {
        return store.locate(PARTITION, store.height(PARTITION)).orElseThrow();
    }

    private static BatchLocation rot(TestStore testStore, Store store) throws IOException {
        BatchLocation place = lastBatchIn(store);
        testStore.disk.flipBit(place.file(), place.position() + 50);
        return place;
    }

    private void repair(Store store) {
        assertThat(TestStore.scrubAll(store)).hasSize(1);
        HistoryReply reply = new HistoryServer(archived(new TestStore(2)), SampleRecords.SEAT::roster, _ -> {})
                .answer(new HistoryQuery(Purpose.CATCH_UP, 1, store.damage()));
        assertThat(store.repair(
                        reply.ranges().getFirst(),
                        reply.starts().stream().findFirst().orElse(null)))
                .isTrue();
        assertThat(store.damage()).isEmpty();
    }
}
