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
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.Stamp;

class StoreTest {
    private final Machine machine = new Machine(1);
    private final Traffic traffic = new Traffic();

    @Test
    void anAppendIsOneSync() {
        machine.options = new StoreOptions(512, 8192, 8192, Limits.MIB);
        Store store = machine.start();
        int before = machine.disk.syncs;
        traffic.messages(1, 50).forEach(store::appendAndSync);
        assertThat(machine.disk.syncs - before).isEqualTo(50);
    }

    @Test
    void aRestartReadsABoundedTailEvenIfCheckpointsRanOnlyWhenTheStoreWasFull() {
        Store store = machine.start();
        for (List<JournalRecord> records : traffic.messages(1, 1000)) {
            if (store.isFull()) {
                machine.runBackground();
            }
            store.appendAndSync(records);
            machine.runOnly("segments");
        }
        machine.losePower();
        machine.disk.bytesRead = 0;

        assertThat(machine.start().height(1)).isEqualTo(1000);
        assertThat(machine.disk.bytesRead).isLessThan(60_000);
    }

    @Test
    void aFrameMayBeDecodedAheadOfTheOneThatNumbersItsPublisher() {
        machine.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var value = new byte[32 * Limits.KIB];
        List<Batch> batches = IntStream.range(0, 20)
                .mapToObj(i -> traffic.batch(1, i / 4, value))
                .toList();
        machine.run(
                batches.stream().map(batch -> traffic.certified(List.of(batch))).toList());
        machine.losePower();

        Store eager = Store.open(
                machine.disk, machine.index, Samples.SEAT, machine.options, Runnable::run, machine.random, _ -> {});

        assertThat(eager.read(1, 19, 1).orElseThrow().last().hash())
                .isEqualTo(batches.getLast().hash());
    }

    @Test
    void longRunsAndManyPublishersSpanIndexEntries() {
        machine.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var random = new Random(1);
        List<List<JournalRecord>> script = IntStream.range(0, 8)
                .mapToObj(_ -> traffic.certified(IntStream.range(0, 100)
                        .mapToObj(_ -> traffic.batch(1, random.nextBoolean() ? 0 : random.nextInt(150), new byte[1]))
                        .toList()))
                .toList();
        machine.run(script.subList(0, 7)).close();
        machine.run(script.subList(7, 8)).close();

        Store store = machine.start();

        Model.of(script).assertRecovered(store.recovered());
        Model.of(script).assertHistory(store, random);
        assertThat(store.read(1, 0, Integer.MAX_VALUE).orElseThrow().batches())
                .hasSizeBetween(Limits.MAX_RANGE_BATCHES / 2, Limits.MAX_RANGE_BATCHES);
    }

    @Test
    void aRangeStaysWithinTheSizeThatAReaderAccepts() {
        machine.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        Store store = machine.run(IntStream.range(0, 17)
                .mapToObj(_ -> traffic.certified(List.of(traffic.batch(1, 0, new byte[Limits.MIB]))))
                .toList());

        assertThat(store.read(1, 0, Integer.MAX_VALUE).orElseThrow().batches()).hasSize(15);
    }

    @Test
    void aFrameThatIsWrittenInPiecesSurvivesAPowerCut() {
        machine.options = new StoreOptions(4096, Limits.MIB, 0, 100 * Limits.MIB);
        var script = new ArrayList<>(traffic.messages(1, 2));
        script.add(traffic.certified(IntStream.range(0, 11)
                .mapToObj(_ -> traffic.batch(1, 0, new byte[700_001]))
                .toList()));
        script.addAll(traffic.messages(1, 2));
        script.forEach(machine.start()::appendAndSync);
        machine.losePower();

        Store store = machine.start();

        Model.of(script).assertRecovered(store.recovered());
        Model.of(script).assertHistory(store, new Random(1));
    }

    @Test
    void questionsFromOutsideTheLogFindNothing() {
        Store store = machine.run(traffic.messages(1, 9));
        for (int partition : new int[] {-1, 1, 2}) {
            for (long number : new long[] {-1, 9, Long.MAX_VALUE, Long.MIN_VALUE}) {
                assertThat(store.read(partition, number, 0)).isEmpty();
                assertThat(store.heightOfOffset(partition, number)).isEmpty();
                assertThat(store.heightOfSequence(partition, Samples.publisher(0), number))
                        .isEmpty();
            }
        }
    }

    @Test
    void aFullDiskStopsTheStoreAndLosesNothing() {
        Store store = machine.run(traffic.messages(1, 9));
        machine.disk.isFull = true;

        assertThatThrownBy(() -> store.appendAndSync(traffic.messages(1, 1).getFirst()))
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll("No space left", "Free some space");

        machine.disk.isFull = false;
        Store restarted = machine.start();
        assertThat(restarted.recovered().hasAmnesia()).isFalse();
        assertThat(restarted.height(1)).isEqualTo(9);
    }

    @Test
    void aFailedSyncIsNeverRetriedNorBuiltUpon() {
        Store store = machine.run(traffic.messages(1, 3));
        List<JournalRecord> next = traffic.messages(1, 1).getFirst();
        machine.disk.failsSyncs = true;
        assertThatThrownBy(() -> store.appendAndSync(next)).isInstanceOf(StorageException.class);
        machine.disk.failsSyncs = false;
        int syncs = machine.disk.syncs;

        assertThatThrownBy(() -> store.appendAndSync(next)).hasMessageContaining("Input/output error");
        store.close();

        assertThat(machine.disk.syncs).isEqualTo(syncs);
        assertThat(machine.start().height(1)).isEqualTo(3);
    }

    @Test
    void aCheckpointThatFailsInTheBackgroundStopsTheNextAppend() {
        Store store = machine.start();
        while (machine.background.isEmpty()) {
            store.appendAndSync(traffic.messages(1, 1).getFirst());
        }
        long height = store.height(1);
        machine.index.failsWrites = true;
        machine.runBackground();
        machine.index.failsWrites = false;

        assertThatThrownBy(() -> store.appendAndSync(List.of(new JournalRecord.Counter(1))))
                .hasMessageContaining("the index");
        store.close();
        assertThat(machine.start().read(1, 0, Limits.MIB).orElseThrow().last().height())
                .isEqualTo(height);
    }

    @Test
    void anotherFormatIsRefused() throws IOException {
        machine.start();
        var stamp = ByteBuffer.allocate(512);
        machine.disk.read(Stamp.FILE, 0, stamp);
        stamp.putShort(8, (short) 9).putInt(124, Checksums.of(stamp.array(), 0, 124));
        machine.disk.write(Stamp.FILE, 0, stamp.flip());

        assertThatThrownBy(machine::start).isInstanceOf(StorageException.class).hasMessageContaining("in format 9");
    }
}
