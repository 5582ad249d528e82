package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.device.StorageException;
import org.tallystick.storage.journal.AppNumbers;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.PackedBatch;

/** The store on real files and RocksDB. */
class DataFolderTest {
    @TempDir
    Path folder;

    private final List<String> notes = new ArrayList<>();
    private final List<List<JournalRecord>> script = JournalScript.of(5, 150);

    @Test
    void everythingComesBackAfterARestart() {
        writeScript();
        assertRecoversScript();
        assertThat(notes).isEmpty();
    }

    @Test
    void aDeletedIndexIsRebuilt() throws IOException {
        writeScript();
        for (Path file : indexFiles()) {
            Files.delete(file);
        }
        assertRecoversScript();
    }

    /** OUT-10. RocksDB goes on writing to the files that it has open, so the next start finds an older index. */
    @Test
    void nothingIsLostWithAnIndexWhoseFilesWereReplacedWhileItWasOpen() throws IOException {
        try (Store store = open(SampleRecords.SEAT)) {
            script.subList(0, 50).forEach(store::appendAndSync);
            for (Path file : indexFiles()) {
                if (file.getFileName().toString().matches("MANIFEST.*|LOCK|.*\\.log")) {
                    Files.move(Files.copy(file, folder.resolve("copy")), file, StandardCopyOption.ATOMIC_MOVE);
                }
            }
            script.subList(50, script.size()).forEach(store::appendAndSync);
        }
        assertRecoversScript();
    }

    @Test
    void anIndexWithAnyOneFileSpoiltIsRebuilt() throws IOException {
        writeScript();
        for (String kind : List.of("CURRENT", "MANIFEST", ".sst")) {
            notes.clear();
            Path file = indexFiles().stream()
                    .filter(path -> path.getFileName().toString().contains(kind))
                    .findFirst()
                    .orElseThrow();
            Files.write(file, SampleRecords.bytes((int) Files.size(file), new Random(1)));
            assertRecoversScript();
            assertThat(notes).anyMatch(note -> note.contains("rebuilt"));
        }
    }

    @Test
    void rotThatTheIndexShowsOnlyInUseIsCuredByARestart() throws IOException {
        var large = new StoreOptions(4096, Limits.MIB, 0, 64 * Limits.MIB);
        var batchSource = new BatchSource();
        try (Store store = DataFolder.open(folder, SampleRecords.SEAT, large, UnaryOperator.identity(), notes::add)) {
            store.appendAndSync(batchSource.certified(IntStream.range(3, 900)
                    .mapToObj(partition -> batchSource.batch(partition, 0, new byte[1]))
                    .toList()));
        }
        Path table = indexFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[100] ^= 1;
        Files.write(table, bytes);

        try (Store store = open(SampleRecords.SEAT)) {
            assertThatThrownBy(() -> store.read(3, 0, 1))
                    .isInstanceOf(DamagedHistoryException.class)
                    .hasMessageContaining("the index in");
        }
        try (Store store = open(SampleRecords.SEAT)) {
            assertThat(TestStore.scrubAll(store)).isEmpty();
        }
    }

    @Test
    void aFolderInUseOrOfAnotherNodeIsRefused() {
        try (Store _ = open(SampleRecords.SEAT)) {
            assertThatThrownBy(() -> open(SampleRecords.SEAT))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("in use");
        }
        assertThatThrownBy(() -> open(new Seat(SampleRecords.ROSTER, 0, 2)))
                .hasMessageContaining("belongs to member 1");
        assertThatThrownBy(() -> open(new Seat(SampleRecords.ROSTER, 1, 1))).hasMessageContaining("in group 0");
        assertThatThrownBy(() -> open(new Seat(SampleRecords.roster("other"), 0, 1)))
                .hasMessageContaining(SampleRecords.ROSTER.exchange().toString());
        open(SampleRecords.SEAT).close();
    }

    @Test
    void aBatchLiesWhereTheStoreSays() throws IOException {
        try (Store store = open(SampleRecords.SEAT)) {
            new BatchSource().messages(1, 3).forEach(store::appendAndSync);
            BatchLocation place = store.locate(1, 2).orElseThrow();
            byte[] file = Files.readAllBytes(folder.resolve(place.file()));
            byte[] record = Arrays.copyOfRange(
                    file, (int) place.position(), (int) place.position() + place.length() + Checksums.BYTES);
            var numbers = new AppNumbers();
            numbers.assign(SampleRecords.appOf(SampleRecords.publisher(0)));
            assertThat(PackedBatch.lengthOf(record, numbers)).isEqualTo(place.length());
            assertThat(PackedBatch.unpack(record, record.length, numbers))
                    .isEqualTo(ByteBuffer.wrap(
                            store.read(1, 1, 1).orElseThrow().first().encode()));
        }
    }

    @Test
    void aReaderKeepsUpWithTheWriterThroughCheckpoints() {
        try (Store store = open(SampleRecords.SEAT)) {
            var writer = CompletableFuture.runAsync(
                    () -> new BatchSource().messages(1, 600).forEach(store::appendAndSync));
            for (long height = 0; height < 600 && !writer.isCompletedExceptionally(); ) {
                long reached = store.read(1, height, 1)
                        .map(range -> range.last().height())
                        .orElse(height);
                if (reached > 0) {
                    assertThat(store.heightOfLatest(1, SampleRecords.publisher(0))
                                    .orElseThrow())
                            .isGreaterThanOrEqualTo(reached);
                    assertThat(store.heightOfSequence(1, SampleRecords.publisher(0), reached / 2))
                            .contains(reached / 2 + 1);
                }
                height = reached;
            }
            writer.join();
        }
    }

    @Test
    void anInterruptedReaderHarmsNobodyElse() {
        try (Store store = open(SampleRecords.SEAT)) {
            var batchSource = new BatchSource();
            batchSource.messages(1, 1).forEach(store::appendAndSync);
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> store.read(1, 0, 1)).isInstanceOf(DamagedHistoryException.class);
            assertThat(Thread.interrupted()).isTrue();

            batchSource.messages(1, 1).forEach(store::appendAndSync);
            assertThat(store.read(1, 0, Limits.MIB).orElseThrow().batches()).hasSize(2);
        }
    }

    private Store open(Seat seat) {
        return DataFolder.open(folder, seat, StoreOptions.TINY, UnaryOperator.identity(), notes::add);
    }

    private void writeScript() {
        try (Store store = open(SampleRecords.SEAT)) {
            script.forEach(store::appendAndSync);
        }
    }

    private void assertRecoversScript() {
        try (Store store = open(SampleRecords.SEAT)) {
            ModelStore.of(script).assertRecovered(store.recovered());
            ModelStore.of(script).assertHistory(store, new Random(1));
        }
    }

    private List<Path> indexFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(DataFolder.INDEX))) {
            return files.sorted().toList();
        }
    }
}
