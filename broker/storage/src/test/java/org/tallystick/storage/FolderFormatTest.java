package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.roster.Seat;
import org.tallystick.storage.journal.Checksums;
import org.tallystick.storage.journal.FolderStamp;

/** The data folder's version, and what it stands for. */
class FolderFormatTest {
    /** By the version in the stamp. testing/samples/README.md says when an entry may change. */
    private static final Map<Integer, String> HASHES =
            Map.of(12, "a1e201cc5d869a54", 13, "330540bf85224019", 14, "0028d705653e9649", 15, "0be4926709733e76");

    @Test
    void theBytesOfAFolderDoNotChangeUnlessItsVersionDoes() throws Exception {
        var testStore = new TestStore(1);
        testStore.run(JournalScript.withBundles(2, 50));
        var sha256 = MessageDigest.getInstance("SHA-256");
        for (String kind : List.of(FolderStamp.FILE, "journal", "history", "state")) {
            assertThat(testStore.files(kind)).isNotEmpty();
            for (String file : testStore.files(kind).stream().sorted().toList()) {
                sha256.update(read(testStore, file));
            }
        }

        assertThat(HASHES)
                .as("see testing/samples/README.md")
                .containsEntry(versionOf(testStore), HexFormat.of().formatHex(sha256.digest(), 0, 8));
    }

    /** CORE-1403. */
    @Test
    void theReleaseOfLevelFourCanOpenANewFolderUntilThatHasALaterBatch(@TempDir Path folder) throws IOException {
        Path stamp = folder.resolve(FolderStamp.FILE);
        try (Store store = DataFolder.open(folder, new Seat(SampleRecords.ROSTER, 0, 0), _ -> {})) {
            assertThat(ByteBuffer.wrap(Files.readAllBytes(stamp)).getShort(8)).isEqualTo((short) 14);

            store.appendAndSync(new BatchSource().createTopics());

            assertThat(ByteBuffer.wrap(Files.readAllBytes(stamp)).getShort(8)).isEqualTo((short) 15);
        }
    }

    @Test
    void theStampOfLevelOneIsReplacedWhereverThePowerIsCut() throws Exception {
        List<List<JournalRecord>> script = JournalScript.of(1, 20);
        var modelStore = new ModelStore();
        script.forEach(records -> records.forEach(modelStore::apply));
        var versionsLeft = new HashSet<Integer>();

        for (int step = 0; ; step++) {
            var testStore = new TestStore(step);
            testStore.run(script);
            stampAsLevelOne(testStore);
            testStore.testPower.cutAfter(step);
            if (catchThrowableOfType(TestPower.Cut.class, testStore::start) == null) {
                break;
            }
            testStore.testPower.restore();
            testStore.losePower();
            versionsLeft.add(versionOf(testStore));

            modelStore.assertHistory(testStore.start(), testStore.random);
            assertThat(versionOf(testStore)).isEqualTo(14);
        }
        assertThat(versionsLeft).containsExactlyInAnyOrder(11, 14);
    }

    private static void stampAsLevelOne(TestStore testStore) throws IOException {
        byte[] bytes = read(testStore, FolderStamp.FILE);
        var stamp = ByteBuffer.wrap(bytes);
        for (int copy : List.of(0, 4096)) {
            stamp.putShort(copy + 8, (short) 11).putInt(copy + 124, Checksums.of(bytes, copy, 124));
        }
        testStore.disk.write(FolderStamp.FILE, 0, stamp);
        testStore.disk.sync(FolderStamp.FILE);
    }

    private static int versionOf(TestStore testStore) throws IOException {
        return ByteBuffer.wrap(read(testStore, FolderStamp.FILE)).getShort(8);
    }

    private static byte[] read(TestStore testStore, String file) throws IOException {
        var bytes = ByteBuffer.allocate((int) testStore.disk.size(file));
        testStore.disk.read(file, 0, bytes);
        return bytes.array();
    }
}
