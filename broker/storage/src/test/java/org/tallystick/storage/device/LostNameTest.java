package org.tallystick.storage.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OUT-10: another program takes the name of a file that the disk holds open. */
class LostNameTest {
    private static final String FILE = "journal";

    private final Path root;
    private final Path folder;
    private final FileDisk disk;

    LostNameTest(@TempDir Path root) throws IOException {
        this.root = root;
        folder = root.resolve("data");
        disk = FileDisk.open(folder);
        disk.create(FILE);
        disk.write(FILE, 0, ByteBuffer.wrap(new byte[] {1}));
        disk.sync(FILE);
    }

    @AfterEach
    void close() throws IOException {
        disk.close();
    }

    @Test
    void aFileThatACopyHasReplacedIsNotSyncedLinkedOrRenamed() throws IOException {
        replaceByACopy(FILE);
        disk.write(FILE, 1, ByteBuffer.wrap(new byte[] {2}));

        assertThatThrownBy(() -> disk.sync(FILE)).isInstanceOf(LostNameException.class);
        assertThatThrownBy(() -> disk.link(FILE, "history")).isInstanceOf(LostNameException.class);
        assertThatThrownBy(() -> disk.rename(FILE, "state")).isInstanceOf(LostNameException.class);
        assertThatThrownBy(disk::checkOpenFiles).isInstanceOf(LostNameException.class);
    }

    @Test
    void aFileThatStillHasAnotherNameIsNotSyncedEither() throws IOException {
        Files.move(folder.resolve(FILE), root.resolve("elsewhere"));

        assertThatThrownBy(() -> disk.sync(FILE)).isInstanceOf(LostNameException.class);
    }

    @Test
    void noSyncSucceedsInAFolderThatACopyHasReplaced() throws IOException {
        Path moved = Files.move(folder, root.resolve("moved"));
        Files.copy(moved.resolve(FILE), Files.createDirectory(folder).resolve(FILE));

        assertThatThrownBy(() -> disk.sync(FILE)).isInstanceOf(LostNameException.class);
    }

    @Test
    void aLockThatWouldLetASecondNodeInIsFound() throws IOException {
        replaceByACopy(FolderLock.FILE);

        assertThatThrownBy(disk::checkOpenFiles).hasMessageContaining(FolderLock.FILE);
    }

    @Test
    void aFileThatIsOnlyReadIsThenReadAsARestartWouldFindIt() throws IOException {
        disk.rename(FILE, "history");
        assertThat(firstByteOf("history")).isEqualTo(1);

        Files.delete(folder.resolve("history"));
        Files.write(folder.resolve("history"), new byte[] {7});
        disk.checkOpenFiles();
        assertThat(firstByteOf("history")).isEqualTo(7);

        Files.delete(folder.resolve("history"));
        disk.checkOpenFiles();
        assertThatThrownBy(() -> firstByteOf("history")).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void aBackupOfHardLinksAndTheDisksOwnRenamingTakeNoName() throws Exception {
        Files.createLink(root.resolve("backup"), folder.resolve(FILE));
        var renaming = new FutureTask<>(() -> {
            for (int i = 0; i < 5000; i++) {
                disk.create("draft");
                disk.write("draft", 0, ByteBuffer.allocate(0));
                disk.rename("draft", "state");
            }
            return true;
        });
        Thread.ofPlatform().start(renaming);

        while (!renaming.isDone()) {
            disk.checkOpenFiles();
        }

        assertThat(renaming.get()).isTrue();
        disk.sync(FILE);
    }

    private int firstByteOf(String file) throws IOException {
        var bytes = ByteBuffer.allocate(1);
        disk.read(file, 0, bytes);
        return bytes.get(0);
    }

    private void replaceByACopy(String file) throws IOException {
        Path copy = Files.copy(folder.resolve(file), root.resolve("copy"));
        Files.move(copy, folder.resolve(file), StandardCopyOption.ATOMIC_MOVE);
    }
}
