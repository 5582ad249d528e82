package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Records;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.storage.device.Disk;
import org.tallystick.storage.device.FileDisk;
import org.tallystick.storage.device.KeyValueStore;
import org.tallystick.storage.device.RocksStore;
import org.tallystick.storage.journal.Segments;

class ReadOnlyStoreTest {
    @TempDir
    Path temporary;

    private final List<List<JournalRecord>> script = JournalScript.of(5, 150);
    private final List<String> notes = new ArrayList<>();

    @Test
    void itShowsWhatACrashedNodeWouldRecoverAndChangesNothing() throws IOException {
        Path folder = crashedFolder();
        Map<Path, String> before = contentsOf(folder);
        try (ReadOnlyStore view = view(folder, SampleRecords.ROSTER)) {
            assertThat(view.seat()).isEqualTo(SampleRecords.SEAT);
            ModelStore.of(script).assertHistory((Store) view.history(), new Random(1));
        }
        assertThat(notes).isEmpty();
        assertThat(contentsOf(folder)).isEqualTo(before);
    }

    @Test
    void itShowsBatchesThatAreOnlyInAStateFile() throws IOException {
        Path folder = temporary.resolve("crashed");
        var batchSource = new BatchSource();
        var appends = new ArrayList<>(batchSource.messages(7, 1));
        appends.addAll(batchSource.messages(8, 100));
        try (Disk disk = FileDisk.open(folder);
                KeyValueStore index = RocksStore.open(temporary.resolve("index"), notes::add)) {
            Store store = Store.open(
                    disk, index, SampleRecords.SEAT, StoreOptions.TINY, Runnable::run, new Random(1), notes::add);
            appends.forEach(store::appendAndSync);
            assertThat(store.locate(7, 1)).isEmpty();
        }

        try (ReadOnlyStore view = view(folder, SampleRecords.ROSTER)) {
            assertThat(view.partitions()).contains(7);
            ModelStore.of(appends).assertHistory((Store) view.history(), new Random(1));
        }
    }

    @Test
    void rotThatRecoveryWouldCutAwayIsReportedAndLeftAsItIs() throws IOException {
        Path folder = crashedFolder();
        try (var journal = FileChannel.open(folder.resolve(Segments.name(0)), StandardOpenOption.WRITE)) {
            journal.write(ByteBuffer.wrap(SampleRecords.bytes(600, new Random(1))), 8192);
        }
        Map<Path, String> before = contentsOf(folder);
        view(folder, SampleRecords.ROSTER).close();

        assertThat(notes).anyMatch(note -> note.contains("has lost data"));
        assertThat(contentsOf(folder)).isEqualTo(before);
    }

    @Test
    void aRunningNodesFolderAndAnotherExchangesAreRefused() {
        Path folder = temporary.resolve("data");
        try (Store _ = DataFolder.open(folder, SampleRecords.SEAT, notes::add)) {
            assertThatThrownBy(() -> view(folder, SampleRecords.ROSTER))
                    .hasMessageContaining("in use by a running node");
        }
        assertThatThrownBy(() -> view(folder, SampleRecords.roster("other"))).hasMessageContaining("fingerprint");
    }

    /** Its store is never closed and does no background work, so all is still in the journal. */
    private Path crashedFolder() throws IOException {
        Path folder = temporary.resolve("crashed");
        try (Disk disk = FileDisk.open(folder);
                KeyValueStore index = RocksStore.open(temporary.resolve("index"), notes::add)) {
            Store store = Store.open(
                    disk, index, SampleRecords.SEAT, StoreOptions.DEFAULT, _ -> {}, new Random(1), notes::add);
            script.forEach(store::appendAndSync);
        }
        return folder;
    }

    private ReadOnlyStore view(Path folder, Roster roster) throws IOException {
        return new ReadOnlyStore(folder, roster, Files.createTempDirectory(temporary, "scratch"), notes::add);
    }

    private static Map<Path, String> contentsOf(Path folder) throws IOException {
        var contents = new TreeMap<Path, String>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                contents.put(file, Files.getLastModifiedTime(file) + " " + Records.hashOf(Files.readAllBytes(file)));
            }
        }
        return contents;
    }
}
