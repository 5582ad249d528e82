package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.KeepPolicy;

/** Under steady traffic every file expires whole, a little after its retention. To move its last blocks first is wasted work. */
class SteadyExpiryTest {
    private static final int PARTITIONS = 40;
    private static final int STEPS_PER_RETENTION = 100;

    @ParameterizedTest
    @ValueSource(longs = {10_000, 20_000, 40_000, 600_000, 3_600_000})
    void nothingIsMovedJustBeforeItExpires(long retentionMillis) {
        var source = new BatchSource(_ -> new Retention(retentionMillis, Retention.UNLIMITED));
        var testStore = new TestStore(1);
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 512 * Limits.KIB, KeepPolicy.OFTEN);
        Store store = testStore.run(List.of(source.createTopics(1, PARTITIONS)));
        int freed = 0;

        for (int step = 0; step < 4 * STEPS_PER_RETENTION; step++) {
            source.clockMillis += retentionMillis / STEPS_PER_RETENTION;
            var batches = new ArrayList<Batch>();
            // The partitions begin one after another, so that their checkpoints do not fall together.
            for (int partition = 1; partition <= Math.min(PARTITIONS, step + 1); partition++) {
                source.checkpointIfDue(partition).ifPresent(batches::add);
                batches.add(source.batch(partition, 0, new byte[1000]));
            }
            store.appendAndSync(source.certified(batches));
            var _ = store.diskSpace(1);
            testStore.runOnly("segments");
            testStore.runOnly("archiving");
            List<String> before = testStore.files("history-");
            testStore.runOnly("reclaiming");

            assertThat(before).containsAll(testStore.files("history-"));
            freed += before.size() - testStore.files("history-").size();
        }

        assertThat(freed).isPositive();
    }
}
