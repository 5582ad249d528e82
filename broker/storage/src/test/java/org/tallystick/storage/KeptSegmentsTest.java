package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.KeepPolicy;

/** Large batches are written once: their journal segments become history. */
class KeptSegmentsTest {
    private static final int LARGE_BYTES = 70 * Limits.KIB;
    private static final int SMALL_BYTES = 8 * Limits.KIB;
    private static final StoreOptions OPTIONS = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);

    /** {@link #publishFor} takes a fifth of it. */
    private static final StoreOptions ON_A_BUSY_DISK =
            OPTIONS.with(new KeepPolicy(64 * Limits.KIB, 220 * Limits.KIB, 70, 50));

    private final TestStore testStore = new TestStore(1);

    KeptSegmentsTest() {
        testStore.options = OPTIONS;
    }

    @Test
    void largeBatchesAreWrittenOnceAndOutliveTheJournal() {
        List<List<JournalRecord>> script = script(new BatchSource(), 100, LARGE_BYTES, 1000);

        testStore.run(script);
        testStore.losePower();
        testStore.index.clear();

        assertThat(testStore.disk.bytesWritten).isLessThan(120L * LARGE_BYTES);
        assertThat(testStore.files("journal-")).hasSizeLessThan(10);
        ModelStore.of(script).assertHistory(testStore.start(), testStore.random);
    }

    @Test
    void smallBatchesAreSortedOnlyWhenTheDiskHasTimeAndACrashMeanwhileLosesNothing() {
        List<List<JournalRecord>> script = script(new BatchSource(), 500, 4 * Limits.KIB, 10);
        int crashes = 0;
        for (int step = 0; step == crashes; step++) {
            var slow = new TestStore(step);
            slow.options = OPTIONS.with(KeepPolicy.onDisk(1));
            Store store = slow.start();
            for (int i = 0; i < script.size(); i++) {
                store.appendAndSync(script.get(i));
                passSeconds(slow, store, i % 100 == 99 ? 1 : 0);
                slow.runBackground();
            }
            assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");

            slow.testPower.cutAfter(step);
            try {
                passSeconds(slow, store, 60);
            } catch (TestPower.Cut cut) {
                crashes++;
            }
            slow.testPower.restore();
            slow.losePower();
            Store restarted = slow.start();
            passSeconds(slow, restarted, 20);

            assertThat(slow.files("history-")).isNotEmpty().allMatch(file -> file.matches("history-[0-9]+"));
            assertThat(TestStore.scrubAll(restarted)).isEmpty();
            assertThat(restarted.read(7, 0, 2 * Limits.MIB).orElseThrow().batches())
                    .hasSize(250);
        }
        assertThat(crashes).isGreaterThan(8);
    }

    @Test
    void aBatchThatWasUnderWayAtOneCheckpointStaysInPlaceAtTheNext() {
        List<List<JournalRecord>> whole = script(new BatchSource(), 60, LARGE_BYTES, 1000);
        var script = new ArrayList<List<JournalRecord>>();
        var certificates = List.<JournalRecord>of();
        for (List<JournalRecord> records : whole) {
            script.add(Stream.concat(certificates.stream(), Stream.of(records.getFirst()))
                    .toList());
            certificates = records.subList(1, records.size());
        }

        Store store = testStore.run(script);

        for (int height = 1; height <= 15; height++) {
            assertThat(store.locate(7, height).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");
            assertThat(store.locate(8, height).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");
        }
        testStore.losePower();
        ModelStore.of(script).assertHistory(testStore.start(), testStore.random);
    }

    /** Found by the simulator. The older state file's last frame filled its segment, which was then reused. */
    @Test
    void aStartFromTheOlderStateFileNeedsNoSegmentThatItCovers() throws IOException {
        List<List<JournalRecord>> script = script(new BatchSource(), 14, 4 * LARGE_BYTES, 1000);
        testStore.run(script.subList(0, 1)).close();
        testStore.run(script.subList(1, 2)).close();
        Store store = testStore.start();
        for (List<JournalRecord> records : script.subList(2, 5)) {
            store.appendAndSync(records);
            testStore.runOnly("segments");
        }
        testStore.losePower();
        testStore.disk.flipBit(testStore.files("state-").getLast(), 70);

        store = testStore.run(script.subList(5, 14));

        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    @Test
    void keptSegmentsExpireAndAreWrittenOver() {
        var batchSource = new BatchSource(_ -> new Retention(30_000, Retention.UNLIMITED));
        Store store = testStore.run(List.of(batchSource.createTopics(1, 8)));
        for (int second = 0; second < 400; second++) {
            batchSource.clockMillis += 1000;
            batchSource
                    .checkpointIfDue(7)
                    .ifPresent(batch -> store.appendAndSync(batchSource.certified(List.of(batch))));
            store.appendAndSync(batchSource.certified(List.of(batchSource.batch(7, 0, new byte[2 * LARGE_BYTES]))));
            store.diskSpace(1000);
            testStore.runBackground();
        }

        assertThat(testStore.files("history-")).anyMatch(file -> file.endsWith(".0"));
        assertThat(testStore.disk.createdSegments)
                .as("segments that were not reused")
                .isLessThan(40);
        assertThat(testStore.disk.usedBytes()).isLessThan(60L * 2 * LARGE_BYTES);
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    @Test
    void smallBatchesThatExpireWithinMinutesAreWrittenOnceOverExpiredSegments() {
        testStore.options = ON_A_BUSY_DISK;
        var batchSource = new BatchSource(_ -> new Retention(60_000, Retention.UNLIMITED));
        Store store = testStore.run(List.of(batchSource.createTopics(1, 8)));

        int batches = publishFor(600, store, batchSource);

        assertThat(testStore.disk.bytesWritten).isLessThan(13L * batches * SMALL_BYTES / 10);
        assertThat(testStore.disk.createdSegments)
                .as("segments that were not reused, of about 100")
                .isLessThan(30);
        assertThat(store.startHeight(7)).isGreaterThan(batches * 3L / 4);
        testStore.losePower();
        assertThat(TestStore.scrubAll(testStore.start())).isEmpty();
    }

    @Test
    void briefBatchesThatOutliveTheirRetentionAreSortedAfterAll() {
        testStore.options = ON_A_BUSY_DISK;
        var batchSource = new BatchSource(_ -> new Retention(60_000, Retention.UNLIMITED));
        Store store = testStore.run(List.of(batchSource.createTopics(1, 8)));
        publishFor(5, store, batchSource);
        // This partition gets no checkpoint, so it is never trimmed.
        for (int i = 0; i < 300; i++) {
            store.appendAndSync(batchSource.certified(List.of(batchSource.batch(8, 0, new byte[SMALL_BYTES]))));
            testStore.runBackground();
        }
        publishFor(30, store, batchSource);
        assertThat(store.locate(8, 50).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");

        publishFor(150, store, batchSource);

        assertThat(store.locate(8, 50).orElseThrow().file()).matches("history-[0-9]+");
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    /** Returns how many batches went to partition 7. */
    private int publishFor(int seconds, Store store, BatchSource batchSource) {
        int batchesPerSecond = 5;
        for (int second = 0; second < seconds; second++) {
            batchSource.clockMillis += 1000;
            batchSource
                    .checkpointIfDue(7)
                    .ifPresent(batch -> store.appendAndSync(batchSource.certified(List.of(batch))));
            for (int i = 0; i < batchesPerSecond; i++) {
                store.appendAndSync(batchSource.certified(List.of(batchSource.batch(7, 0, new byte[SMALL_BYTES]))));
            }
            passSeconds(testStore, store, 1);
        }
        return seconds * batchesPerSecond;
    }

    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void rotOrALostSegmentIsFoundAndRepaired(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = script(new BatchSource(), 40, LARGE_BYTES, 1000);
        var own = new TestStore(seed);
        own.options = OPTIONS;
        Store peer = new TestStore(2).run(script);
        Store store = own.run(script);
        BatchLocation place = store.locate(7, 1 + own.random.nextInt(10)).orElseThrow();
        assertThat(place.file()).matches("history-[0-9]+\\.[0-9]+");
        if (own.random.nextBoolean()) {
            own.disk.delete(place.file());
        } else {
            own.disk.flipBit(place.file(), place.position() + own.random.nextInt(place.length()));
        }

        assertThat(TestStore.scrubAll(store)).isNotEmpty();
        for (int round = 0; round < 20 && !store.damage().isEmpty(); round++) {
            Height after = store.damage().getFirst();
            store.repair(peer.read(after.partition(), after.height(), 1).orElseThrow(), null);
        }

        assertThat(TestStore.scrubAll(store)).isEmpty();
        ModelStore.of(script).assertHistory(store, own.random);
    }

    private static void passSeconds(TestStore testStore, Store store, int seconds) {
        for (int i = 0; i < seconds; i++) {
            store.diskSpace(1000);
            testStore.runBackground();
        }
    }

    private static List<List<JournalRecord>> script(BatchSource batchSource, int batches, int bytes, int gapMillis) {
        var random = new Random(1);
        var script = new ArrayList<List<JournalRecord>>();
        for (int i = 0; i < batches; i++) {
            batchSource.clockMillis += gapMillis;
            script.add(batchSource.certified(
                    List.of(batchSource.batch(7 + i % 2, 0, SampleRecords.bytes(bytes, random)))));
        }
        return script;
    }
}
