package org.tallystick.storage.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Status;

/** Rot in a part of the index that a start does not read. */
class RottenIndexTest {
    @TempDir
    Path folder;

    @Test
    void theErrorSaysThatARestartIsEnoughAndItIs() throws IOException {
        try (RocksStore index = RocksStore.open(folder, _ -> {})) {
            var random = new Random(1);
            for (int key = 0; key < 100; key++) {
                byte[] value = new byte[1000];
                random.nextBytes(value);
                index.write(List.of(new KeyValueStore.Entry(new byte[] {(byte) key}, value)));
            }
            index.flush();
        }
        try (Stream<Path> files = Files.list(folder)) {
            Path table = files.filter(file -> file.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length / 2] ^= 1;
            Files.write(table, bytes);
        }

        try (RocksStore index = RocksStore.open(folder, _ -> {})) {
            IOException failure =
                    catchThrowableOfType(IOException.class, () -> index.scan(new byte[0], (_, _) -> true));
            assertThat(StorageException.cannotUse("data", failure))
                    .hasMessageContaining("Start the node again, and it rebuilds the index")
                    .hasMessageNotContaining("Free some space");
        }

        var notes = new ArrayList<String>();
        try (RocksStore index = RocksStore.open(folder, notes::add)) {
            index.scan(new byte[0], (_, _) -> true);
        }
        assertThat(notes).singleElement().asString().contains("being rebuilt");
    }

    @Test
    void aReadThatFailsIsDamageButAFileThatCannotBeOpenedOrWrittenIsNot() {
        assertThat(isDamage("While pread offset 4096 len 4101: index/000008.sst: Input/output error"))
                .isTrue();
        assertThat(isDamage("While open a file for random read: index/000008.sst: Too many open files"))
                .isFalse();
        assertThat(isDamage("While appending to file: index/000009.sst: No space left on device"))
                .isFalse();
    }

    private static boolean isDamage(String ioError) {
        return RocksStore.isDamage(new Status(Status.Code.IOError, Status.SubCode.None, ioError));
    }
}
