package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;

/** What happens when background work is late, or the disk is slow. */
class BackgroundWorkTest {
    private final TestStore testStore = new TestStore(1);
    private final BatchSource batchSource = new BatchSource();

    @ParameterizedTest
    @CsvSource({"0, 110", "1000, 43"})
    void manyTinySlicesBringAnArchivePassAboutLongBeforeTheirBytesWould(int millisApart, int appendsUntilThen)
            throws IOException {
        var tiny = new TestStore(1);
        tiny.options = StoreOptions.DEFAULT;
        var source = new BatchSource();
        Batch batch = source.batch(1, Collections.nCopies(4000, 1), new byte[0]);
        Store store = tiny.run(List.of(source.certified(List.of(batch))));

        int appends = 1;
        for (; tiny.files("state-").isEmpty(); appends++) {
            store.appendAndSync(List.of(new JournalRecord.Held(batch)));
            var _ = store.diskSpace(millisApart);
            tiny.runBackground();
        }

        // The second of four members has its first pass after 437,500 slices, or after 168,750 once 12.5 s have gone
        // by.
        assertThat(appends).isEqualTo(appendsUntilThen);
        assertThat(tiny.bytesIn("journal-")).isLessThan(StoreOptions.DEFAULT.archivePassBytes() / 4);
    }

    @Test
    void anAppendIsOneSyncAndNamesNoFileHoweverLateTheBackgroundIs() {
        Store store = testStore.start();
        List<String> files = testStore.disk.list();
        int syncs = testStore.disk.syncs;

        List<List<JournalRecord>> script = batchSource.messages(1, 300);
        script.forEach(store::appendAndSync);

        assertThat(store.isFull()).isTrue();
        assertThat(testStore.disk.syncs - syncs).isEqualTo(300);
        assertThat(testStore.disk.list()).isEqualTo(files);
        testStore.losePower();
        ModelStore.of(script).assertRecovered(testStore.start().recovered());
    }

    @Test
    void enteringASegmentTakesNoChangeToTheFolder() {
        Store store = testStore.start();
        for (List<JournalRecord> records : batchSource.messages(1, 100)) {
            List<String> files = testStore.disk.list();
            store.appendAndSync(records);
            assertThat(testStore.disk.list()).isEqualTo(files);
            testStore.runOnly("segments");
        }
        assertThat(testStore.files("journal-")).hasSizeGreaterThan(8);
    }

    @Test
    void pressureRisesToTheFullBeforeTheStoreIsFullAndEndsWithoutAnotherAppend() {
        Store store = testStore.start();
        var pressures = new ArrayList<Double>();
        while (!store.isFull()) {
            pressures.add(store.pressure());
            store.appendAndSync(batchSource.messages(1, 1).getFirst());
        }
        assertThat(pressures).isSorted().startsWith(0.0).endsWith(1.0).anyMatch(p -> p > 0 && p < 1);

        // The archive pass that runs now is as far behind again by the time that it ends.
        testStore.index.beforeWrite = () -> {
            testStore.index.beforeWrite = () -> {};
            batchSource.messages(1, 2 * pressures.size()).forEach(store::appendAndSync);
        };
        testStore.runBackground();
        assertThat(store.isFull()).isTrue();
        store.diskSpace(1000);
        testStore.runBackground();

        assertThat(store.pressure()).isZero();
    }

    @Test
    void aJournalThatGrewWhileCheckpointsWereLateShrinksAgain() {
        Store store = testStore.start();
        for (List<JournalRecord> records : batchSource.messages(1, 100)) {
            store.appendAndSync(records);
            testStore.runOnly("segments");
        }
        assertThat(testStore.files("journal-")).hasSizeGreaterThan(8);

        for (List<JournalRecord> records : batchSource.messages(1, 200)) {
            store.appendAndSync(records);
            testStore.runBackground();
        }

        assertThat(testStore.files("journal-")).hasSizeLessThanOrEqualTo(testStore.options.usualSegments());
    }

    @Test
    void aStrainedDiskGetsFewerCheckpointsOnlyIfTheyAreCostly() {
        int ofOnePartition = checkpointsOnAStrainedDisk(1);

        assertThat(ofOnePartition).isGreaterThanOrEqualTo(8);
        assertThat(checkpointsOnAStrainedDisk(200)).isBetween(3, ofOnePartition / 2);
    }

    private static int checkpointsOnAStrainedDisk(int partitions) {
        var own = new TestStore(1);
        var batchSource = new BatchSource();
        own.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
        own.disk.isStrained = true;
        Store store = own.start();
        var stateFiles = new HashSet<String>();
        for (int i = 0; i < 1500; i++) {
            store.appendAndSync(
                    batchSource.certified(List.of(batchSource.batch(1 + i % partitions, 0, new byte[8000]))));
            if (i % 50 == 0) {
                store.diskSpace(1000);
            }
            own.runBackground();
            stateFiles.addAll(own.files("state-"));
        }
        return stateFiles.size();
    }

    @Test
    void aStrainedDiskIsWrittenOnceWhateverItWasSaidToTakeAndSortedAfterwards() {
        testStore.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
        testStore.disk.isStrained = true;
        Store store = testStore.start();
        store.diskSpace(1000);
        for (int i = 0; i < 500; i++) {
            store.appendAndSync(batchSource.certified(List.of(batchSource.batch(7, 0, new byte[4 * Limits.KIB]))));
            testStore.runBackground();
        }
        assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");

        testStore.disk.isStrained = false;
        for (int second = 0; second < 5; second++) {
            store.diskSpace(1000);
            testStore.runBackground();
        }

        assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+");
    }
}
