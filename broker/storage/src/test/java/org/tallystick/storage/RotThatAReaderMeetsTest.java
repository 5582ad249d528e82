package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.storage.device.FileDisk;
import org.tallystick.storage.device.RocksStore;
import org.tallystick.storage.device.StorageException;

/** A real index has rot in a part that neither a start nor the background work reads. */
class RotThatAReaderMeetsTest {
    private static final List<Integer> PARTITIONS =
            IntStream.range(7, 107).boxed().toList();

    @TempDir
    Path folder;

    @Test
    void theStoreStopsAndServesEverythingAfterARestart() throws IOException {
        try (Store store = open()) {
            var batchSource = new BatchSource();
            PARTITIONS.forEach(partition -> batchSource.messages(partition, 20).forEach(store::appendAndSync));
        }
        flipABitInTheIndex();

        try (Store store = open()) {
            var _ = store.diskSpace(0);
            assertThatThrownBy(() -> readAll(store)).isInstanceOf(DamagedHistoryException.class);

            assertThatThrownBy(() -> store.diskSpace(0))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("Start the node again, and it rebuilds the index");
        }

        try (Store store = open()) {
            readAll(store);
            var _ = store.diskSpace(0);
        }
    }

    private static void readAll(Store store) {
        for (int partition : PARTITIONS) {
            for (long height = 1; height <= store.height(partition); height++) {
                assertThat(store.readBatch(partition, height)).isPresent();
            }
        }
    }

    private void flipABitInTheIndex() throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(DataFolder.INDEX))) {
            Path table = files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted()
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length / 8] ^= 1;
            Files.write(table, bytes);
        }
    }

    private Store open() throws IOException {
        return Store.open(
                FileDisk.open(folder),
                RocksStore.open(folder.resolve(DataFolder.INDEX), _ -> {}),
                SampleRecords.SEAT,
                StoreOptions.DEFAULT,
                Runnable::run,
                new Random(1),
                _ -> {});
    }
}
