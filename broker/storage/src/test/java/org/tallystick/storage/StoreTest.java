package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FolderStamp;

class StoreTest {
    private final TestStore testStore = new TestStore(1);
    private final BatchSource batchSource = new BatchSource();

    @Test
    void anAppendIsOneSync() {
        testStore.options = new StoreOptions(512, 8192, 8192, Limits.MIB);
        Store store = testStore.start();
        int before = testStore.disk.syncs;
        batchSource.messages(1, 50).forEach(store::appendAndSync);
        assertThat(testStore.disk.syncs - before).isEqualTo(50);
    }

    @Test
    void aRestartReadsABoundedTailEvenIfCheckpointsRanOnlyWhenTheStoreWasFull() {
        Store store = testStore.start();
        for (List<JournalRecord> records : batchSource.messages(1, 1000)) {
            if (store.isFull()) {
                testStore.runBackground();
            }
            store.appendAndSync(records);
            testStore.runOnly("segments");
        }
        testStore.losePower();
        testStore.disk.bytesRead = 0;

        assertThat(testStore.start().height(1)).isEqualTo(1000);
        assertThat(testStore.disk.bytesRead).isLessThan(60_000);
    }

    @Test
    void aFrameMayBeDecodedAheadOfTheOneThatNumbersItsPublisher() {
        testStore.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var value = new byte[32 * Limits.KIB];
        List<Batch> batches = IntStream.range(0, 20)
                .mapToObj(i -> batchSource.batch(1, i / 4, value))
                .toList();
        testStore.run(batches.stream()
                .map(batch -> batchSource.certified(List.of(batch)))
                .toList());
        testStore.losePower();

        Store eager = Store.open(
                testStore.disk,
                testStore.index,
                SampleRecords.SEAT,
                testStore.options,
                Runnable::run,
                testStore.random,
                _ -> {});

        assertThat(eager.read(1, 19, 1).orElseThrow().last().hash())
                .isEqualTo(batches.getLast().hash());
    }

    @Test
    void longRunsAndManyPublishersSpanIndexEntries() {
        testStore.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var random = new Random(1);
        List<List<JournalRecord>> script = IntStream.range(0, 8)
                .mapToObj(_ -> batchSource.certified(IntStream.range(0, 100)
                        .mapToObj(
                                _ -> batchSource.batch(1, random.nextBoolean() ? 0 : random.nextInt(150), new byte[1]))
                        .toList()))
                .toList();
        testStore.run(script.subList(0, 7)).close();
        testStore.run(script.subList(7, 8)).close();

        Store store = testStore.start();

        ModelStore.of(script).assertRecovered(store.recovered());
        ModelStore.of(script).assertHistory(store, random);
        assertThat(store.read(1, 0, Integer.MAX_VALUE).orElseThrow().batches())
                .hasSizeBetween(Limits.MAX_RANGE_BATCHES / 2, Limits.MAX_RANGE_BATCHES);
    }

    @Test
    void aRangeStaysWithinTheSizeThatAReaderAccepts() {
        testStore.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        Store store = testStore.run(IntStream.range(0, 17)
                .mapToObj(_ -> batchSource.certified(List.of(batchSource.batch(1, 0, new byte[Limits.MIB]))))
                .toList());

        assertThat(store.read(1, 0, Integer.MAX_VALUE).orElseThrow().batches()).hasSize(15);
    }

    @Test
    void aFrameThatIsWrittenInPiecesSurvivesAPowerCut() {
        testStore.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var script = new ArrayList<>(batchSource.messages(1, 2));
        script.add(batchSource.certified(IntStream.range(0, 11)
                .mapToObj(_ -> batchSource.batch(1, 0, new byte[700_001]))
                .toList()));
        script.addAll(batchSource.messages(1, 2));
        script.forEach(testStore.start()::appendAndSync);
        testStore.losePower();

        Store store = testStore.start();

        ModelStore.of(script).assertRecovered(store.recovered());
        ModelStore.of(script).assertHistory(store, new Random(1));
    }

    @Test
    void questionsFromOutsideTheLogFindNothing() {
        Store store = testStore.run(batchSource.messages(1, 9));
        for (int partition : new int[] {-1, 1, 2}) {
            for (long number : new long[] {-1, 9, Long.MAX_VALUE, Long.MIN_VALUE}) {
                assertThat(store.read(partition, number, 0)).isEmpty();
                assertThat(store.heightOfOffset(partition, number)).isEmpty();
                assertThat(store.heightOfSequence(partition, SampleRecords.publisher(0), number))
                        .isEmpty();
            }
        }
    }

    @Test
    void aFullDiskStopsTheStoreAndLosesNothing() {
        Store store = testStore.run(batchSource.messages(1, 9));
        testStore.disk.isFull = true;

        assertThatThrownBy(() -> store.appendAndSync(batchSource.messages(1, 1).getFirst()))
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll("No space left", "Free some space");

        testStore.disk.isFull = false;
        Store restarted = testStore.start();
        assertThat(restarted.recovered().hasAmnesia()).isFalse();
        assertThat(restarted.height(1)).isEqualTo(9);
    }

    @Test
    void aFailedSyncIsNeverRetriedNorBuiltUpon() {
        Store store = testStore.run(batchSource.messages(1, 3));
        List<JournalRecord> next = batchSource.messages(1, 1).getFirst();
        testStore.disk.failsSyncs = true;
        assertThatThrownBy(() -> store.appendAndSync(next)).isInstanceOf(StorageException.class);
        testStore.disk.failsSyncs = false;
        int syncs = testStore.disk.syncs;

        assertThatThrownBy(() -> store.appendAndSync(next)).hasMessageContaining("Input/output error");
        store.close();

        assertThat(testStore.disk.syncs).isEqualTo(syncs);
        assertThat(testStore.start().height(1)).isEqualTo(3);
    }

    @Test
    void aCheckpointThatFailsInTheBackgroundStopsTheNextAppend() {
        Store store = testStore.start();
        while (testStore.background.isEmpty()) {
            store.appendAndSync(batchSource.messages(1, 1).getFirst());
        }
        long height = store.height(1);
        testStore.index.failsWrites = true;
        testStore.runBackground();
        testStore.index.failsWrites = false;

        assertThatThrownBy(() -> store.appendAndSync(List.of(new JournalRecord.Counter(1))))
                .hasMessageContaining("the index");
        store.close();
        assertThat(testStore.start().read(1, 0, Limits.MIB).orElseThrow().last().height())
                .isEqualTo(height);
    }

    @Test
    void anotherFormatIsRefused() throws IOException {
        testStore.start();
        var stamp = ByteBuffer.allocate(512);
        testStore.disk.read(FolderStamp.FILE, 0, stamp);
        stamp.putShort(8, (short) 99).putInt(124, Checksums.of(stamp.array(), 0, 124));
        testStore.disk.write(FolderStamp.FILE, 0, stamp.flip());

        assertThatThrownBy(testStore::start)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("in format 99");
    }
}
