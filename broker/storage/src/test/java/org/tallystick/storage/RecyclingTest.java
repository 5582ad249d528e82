package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.crypto.Digest;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.KeepPolicy;

/** Readers on real files, while those files are linked, mapped, written past the page cache, expired and written over. */
class RecyclingTest {
    private static final StoreOptions OPTIONS = new StoreOptions(
            4096, 512 * Limits.KIB, 0, 2 * Limits.MIB, new KeepPolicy(16 * Limits.KIB, 1000L * Limits.MIB, 70, 70));
    private static final int PARTITIONS = 4;
    private static final int SECONDS_PER_PHASE = 50;

    @TempDir
    Path folder;

    private final BatchSource batchSource = new BatchSource(_ -> new Retention(30_000, Retention.UNLIMITED));
    private final Map<Height, Digest> written = new ConcurrentHashMap<>();
    private final Set<String> filesOfOldest = new HashSet<>();
    private final List<String> notes = new ArrayList<>();
    private volatile boolean isWriting;

    @Test
    void readersGetTheRightBatchOrATrimPointAndNeverDamage() {
        for (int start = 0; start < 2; start++) {
            try (Store store =
                    DataFolder.open(folder, SampleRecords.SEAT, OPTIONS, UnaryOperator.identity(), notes::add)) {
                if (start == 0) {
                    store.appendAndSync(batchSource.createTopics(1, PARTITIONS));
                }
                isWriting = true;
                var readers = IntStream.range(0, 2)
                        .mapToObj(seed -> CompletableFuture.runAsync(
                                () -> readAtRandom(store, new Random(seed)), Thread.ofPlatform()::start))
                        .toList();
                try {
                    write(store, 1, 70 * Limits.KIB);
                    write(store, 32, Limits.KIB);
                } finally {
                    isWriting = false;
                }
                readers.forEach(CompletableFuture::join);

                assertThat(store.startHeight(1)).isPositive();
                assertThat(TestStore.scrubAll(store)).isEmpty();
            }
        }
        assertThat(filesOfOldest)
                .anyMatch(file -> file.matches("history-[0-9]+"))
                .anyMatch(file -> file.matches("history-[0-9]+\\.[0-9]+"));
        assertThat(notes).isEmpty();
    }

    private void write(Store store, int batchesPerSecond, int bytes) {
        for (int second = 0; second < SECONDS_PER_PHASE; second++) {
            batchSource.clockMillis += 1000;
            var batches = new ArrayList<Batch>();
            for (int partition = 1; partition <= PARTITIONS; partition++) {
                batchSource.checkpointIfDue(partition).ifPresent(batches::add);
                for (int i = 0; i < batchesPerSecond; i++) {
                    batches.add(batchSource.batch(partition, 0, new byte[bytes]));
                }
            }
            batches.forEach(batch -> written.put(new Height(batch.partition(), batch.height()), batch.hash()));
            store.appendAndSync(batchSource.certified(batches));
            store.locate(1, store.startHeight(1) + 1).ifPresent(place -> filesOfOldest.add(place.file()));
            if (second % 2 == 0) {
                store.diskSpace(1000);
            }
        }
    }

    private void readAtRandom(Store store, Random random) {
        while (isWriting) {
            int partition = 1 + random.nextInt(PARTITIONS);
            long start = store.startHeight(partition);
            long head = store.height(partition);
            if (head <= start) {
                continue;
            }
            // Half of the reads are at the trim point, where files go.
            long after = random.nextBoolean() ? start : random.nextLong(start, head);
            CertifiedRange range =
                    store.read(partition, after, 256 * Limits.KIB).orElse(null);
            if (range == null) {
                assertThat(store.startHeight(partition)).isGreaterThan(after);
                continue;
            }
            for (Batch batch : range.batches()) {
                assertThat(batch.hash()).isEqualTo(written.get(new Height(partition, ++after)));
            }
        }
    }
}
