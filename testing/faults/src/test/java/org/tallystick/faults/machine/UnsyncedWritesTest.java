package org.tallystick.faults.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsyncedWritesTest {
    @TempDir
    Path folder;

    @Test
    void aPowerCutKeepsWhatWasSyncedAndNothingElse() throws IOException {
        var node = new UnsyncedWrites(folder.resolve("list"));
        node.willCreate("journal");
        node.willWrite("journal", 0, 4, 0);
        node.synced("journal");
        node.syncedFolder();
        node.willWrite("journal", 2, 1, 4);
        node.willWrite("journal", 4, 2, 4);
        Files.write(folder.resolve("journal"), new byte[] {1, 2, 3, 4, 5, 6});
        node.willCreate("nameless");
        Files.createFile(folder.resolve("nameless"));

        long lost = new UnsyncedWrites(folder.resolve("list")).cutPower(folder);

        assertThat(lost).isEqualTo(3);
        assertThat(folder.resolve("journal")).hasBinaryContent(new byte[] {1, 2, 0, 4});
        assertThat(folder.resolve("nameless")).doesNotExist();
        assertThat(new UnsyncedWrites(folder.resolve("list")).cutPower(folder)).isZero();
    }

    @Test
    void aFileThatIsWrittenInThousandsOfPiecesLosesThemAll() throws IOException {
        var node = new UnsyncedWrites(folder.resolve("list"));
        // The first piece overwrites a byte, and the rest make the file longer.
        for (int position = 1; position <= 5000; position++) {
            node.willWrite("history", position, 1, Math.max(2, position));
        }
        byte[] written = new byte[5001];
        Arrays.fill(written, (byte) 7);
        Files.write(folder.resolve("history"), written);

        long lost = new UnsyncedWrites(folder.resolve("list")).cutPower(folder);

        assertThat(lost).isEqualTo(5000);
        assertThat(folder.resolve("history")).hasBinaryContent(new byte[] {7, 0});
    }
}
