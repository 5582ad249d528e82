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

class FolderViewTest {
    @TempDir
    Path temporary;

    private final List<List<JournalRecord>> script = Script.of(5, 150);
    private final List<String> notes = new ArrayList<>();

    @Test
    void itShowsWhatACrashedNodeWouldRecoverAndChangesNothing() throws IOException {
        Path folder = crashedFolder();
        Map<Path, String> before = contentsOf(folder);
        try (FolderView view = view(folder, Samples.ROSTER)) {
            assertThat(view.seat()).isEqualTo(Samples.SEAT);
            Model.of(script).assertHistory((Store) view.history(), new Random(1));
        }
        assertThat(notes).isEmpty();
        assertThat(contentsOf(folder)).isEqualTo(before);
    }

    @Test
    void itShowsBatchesThatAreOnlyInAStateFile() throws IOException {
        Path folder = temporary.resolve("crashed");
        var traffic = new Traffic();
        var appends = new ArrayList<>(traffic.messages(7, 1));
        appends.addAll(traffic.messages(8, 100));
        try (Disk disk = FileDisk.open(folder);
                KeyValueStore index = RocksStore.open(temporary.resolve("index"), notes::add)) {
            Store store =
                    Store.open(disk, index, Samples.SEAT, StoreOptions.TINY, Runnable::run, new Random(1), notes::add);
            appends.forEach(store::appendAndSync);
            assertThat(store.locate(7, 1)).isEmpty();
        }

        try (FolderView view = view(folder, Samples.ROSTER)) {
            assertThat(view.partitions()).contains(7);
            Model.of(appends).assertHistory((Store) view.history(), new Random(1));
        }
    }

    @Test
    void rotThatRecoveryWouldCutAwayIsReportedAndLeftAsItIs() throws IOException {
        Path folder = crashedFolder();
        try (var journal = FileChannel.open(folder.resolve(Segments.name(0)), StandardOpenOption.WRITE)) {
            journal.write(ByteBuffer.wrap(Samples.bytes(600, new Random(1))), 8192);
        }
        Map<Path, String> before = contentsOf(folder);
        view(folder, Samples.ROSTER).close();

        assertThat(notes).anyMatch(note -> note.contains("has lost data"));
        assertThat(contentsOf(folder)).isEqualTo(before);
    }

    @Test
    void aRunningNodesFolderAndAnotherExchangesAreRefused() {
        Path folder = temporary.resolve("data");
        try (Store _ = DataFolder.open(folder, Samples.SEAT, notes::add)) {
            assertThatThrownBy(() -> view(folder, Samples.ROSTER)).hasMessageContaining("in use by a running node");
        }
        assertThatThrownBy(() -> view(folder, Samples.roster("other"))).hasMessageContaining("fingerprint");
    }

    /** Its store is never closed and does no chores, so all is still in the journal. */
    private Path crashedFolder() throws IOException {
        Path folder = temporary.resolve("crashed");
        try (Disk disk = FileDisk.open(folder);
                KeyValueStore index = RocksStore.open(temporary.resolve("index"), notes::add)) {
            Store store =
                    Store.open(disk, index, Samples.SEAT, StoreOptions.DEFAULT, _ -> {}, new Random(1), notes::add);
            script.forEach(store::appendAndSync);
        }
        return folder;
    }

    private FolderView view(Path folder, Roster roster) throws IOException {
        return new FolderView(folder, roster, Files.createTempDirectory(temporary, "scratch"), notes::add);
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
