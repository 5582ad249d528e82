package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.storage.archive.KeepPolicy;

/** Kept segments hold whatever else the journal had. History still takes at most twice its batches, even on a disk with no time to spare. */
class WastefulSegmentsTest {
    private static final int BATCH_BYTES = 16 * Limits.KIB;

    private final TestStore testStore = new TestStore(1);
    private final BatchSource batchSource = new BatchSource();
    private final Batch filler = new BatchSource().batch(1000, 0, new byte[BATCH_BYTES]);
    private long certifiedBytes;

    WastefulSegmentsTest() {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, Limits.MIB, KeepPolicy.OFTEN);
        testStore.disk.isStrained = true;
    }

    /** Found by the simulator, as seed 7935. */
    @Test
    void segmentsThatAreTwoThirdsWasteAreNotKept() throws IOException {
        Store store = testStore.start();
        while (testStore.files("state-").isEmpty()) {
            certify(store);
            waste(store);
            waste(store);
            testStore.runOnly("segments");
            testStore.runOnly("archiving");
        }

        assertTakesAtMostTwiceItsBatches(store);
    }

    /** Found by the simulator, as seed 436. */
    @Test
    void norAreThoseWhoseLastGrewAfterItWasKept() throws IOException {
        Store store = testStore.start();
        while (testStore.files("state-").isEmpty()) {
            certify(store);
            testStore.runOnly("archiving");
            if (testStore.files("state-").isEmpty()) {
                testStore.runOnly("segments");
            }
        }
        for (int i = 0; i < 100; i++) {
            waste(store);
        }

        assertTakesAtMostTwiceItsBatches(store);
    }

    private void assertTakesAtMostTwiceItsBatches(Store store) throws IOException {
        assertThat(testStore.bytesIn("history-")).isGreaterThan(2 * certifiedBytes);

        store.diskSpace(1000);
        testStore.runBackground();

        assertThat(testStore.bytesIn("history-")).isLessThan(2 * certifiedBytes);
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    private void certify(Store store) {
        Batch batch = batchSource.batch(7, 0, new byte[BATCH_BYTES]);
        certifiedBytes += batch.sizeBytes();
        store.appendAndSync(batchSource.certified(List.of(batch)));
    }

    private void waste(Store store) {
        store.appendAndSync(List.of(new JournalRecord.Held(filler), new JournalRecord.Released(1000, filler.hash())));
    }
}
