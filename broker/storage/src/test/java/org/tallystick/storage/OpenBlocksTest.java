package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.ResumePoint;
import org.tallystick.consensus.durable.RetainedBytes;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.archive.KeepPolicy;

/** Partitions that get less between two of the store's archive passes than a block of history costs. */
class OpenBlocksTest {
    private static final int QUIET = 1;
    private static final int FILLER = 1000;
    private static final int PARTITIONS = 40;
    private static final int ROWS = 128;

    private final TestStore testStore = new TestStore(1);
    private final List<List<JournalRecord>> script = new ArrayList<>();
    private BatchSource batchSource = new BatchSource(_ -> Retention.FOREVER);

    OpenBlocksTest() {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 256 * Limits.KIB).with(KeepPolicy.NEVER);
    }

    @Test
    void tinyBatchesInManyPartitionsTakeAboutTwiceTheirCharge() throws IOException {
        Store store = testStore.start();
        for (int publisher = 0; publisher < ROWS; publisher++) {
            sendToEach(store, publisher);
        }
        archiveRound(store);
        long before = testStore.bytesIn("history-") + testStore.index.bytes();
        long charged = 0;
        long largestState = 0;
        for (int round = 0; round < 100; round++) {
            charged += sendToEach(store, round);
            archiveRound(store);
            largestState = Math.max(
                    largestState, testStore.disk.size(testStore.files("state-").getLast()));
        }
        long taken = testStore.bytesIn("history-") + testStore.index.bytes() - before;

        assertThat((double) taken / charged).isLessThan(2.1);
        assertThat(largestState / PARTITIONS).isLessThan(32 * Limits.KIB);
        testStore.losePower();
        Store restarted = testStore.start();
        assertThat(TestStore.scrubAll(restarted)).isEmpty();
        assertThat(restarted.height(PARTITIONS)).isEqualTo(ROWS + 100);
    }

    /** Here the open blocks are hundreds of times as large as the journal between two passes. */
    @Test
    void soDoTheyHoweverMuchTheOpenBlocksTake() throws IOException {
        Store store = testStore.start();
        for (int publisher = 0; publisher < ROWS; publisher++) {
            sendToEach(store, publisher);
        }
        store.close();
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, Limits.KIB).with(KeepPolicy.NEVER);
        store = testStore.start();
        long before = testStore.bytesIn("history-") + testStore.index.bytes();

        long charged = 0;
        for (int round = 0; round < 100; round++) {
            charged += sendToEach(store, round);
        }

        long taken = testStore.bytesIn("history-") + testStore.index.bytes() - before;
        assertThat((double) taken / charged).isLessThan(2.1);
    }

    /** The shares add up to half of the disk, and files that expire unevenly may need the other half. */
    @Test
    @KnownBug("KB-24")
    void tinyBatchesAreChargedWhatTheyTake() throws IOException {
        Store store = testStore.start();
        long charged = 0;
        for (int round = 0; round < 100; round++) {
            charged += sendToEach(store, 0);
            archiveRound(store);
        }

        assertThat(testStore.bytesIn("history-") + testStore.index.bytes()).isLessThanOrEqualTo(charged);
    }

    @Test
    void anOpenBlockIsServedFromTheStateFileOnceTheJournalIsWrittenOver() {
        Store store = testStore.start();
        // With this many rows, a block costs more than all the messages below.
        IntStream.range(0, ROWS)
                .forEach(publisher ->
                        script.add(batchSource.certified(List.of(batchSource.batch(QUIET, publisher, new byte[0])))));
        script.forEach(store::appendAndSync);
        archiveRound(store);
        List<String> archived = testStore.files("history-");
        for (int round = 0; round < 5; round++) {
            send(store, "message " + round);
            archiveRound(store);
            archiveRound(store);
            ModelStore.of(script).assertHistory(store, testStore.random);
            testStore.losePower();
            store = testStore.start();
            ModelStore.of(script).assertHistory(store, testStore.random);
        }

        assertThat(testStore.files("history-")).isEqualTo(archived);
        assertThat(store.locate(QUIET, ROWS + 5)).isEmpty();
        assertThat(TestStore.scrubAll(store)).isEmpty();
    }

    @Test
    void theOlderStateFileServesWhetherOrNotItsOpenBlockHasBeenArchivedSince() throws IOException {
        for (int round = 0; round < 8; round++) {
            Store store = testStore.start();
            send(store, "message " + round);
            archiveRound(store);
            send(store, "x".repeat(round % 2 * 400));
            archiveRound(store);
            testStore.disk.flipBit(testStore.files("state-").getLast(), 70);

            Store restarted = testStore.start();

            assertThat(restarted.recovered().hasAmnesia()).isFalse();
            ModelStore.of(script).assertHistory(restarted, testStore.random);
        }
        assertThat(testStore.files("history-")).isNotEmpty();
    }

    @Test
    void trimmedBatchesLeaveAnOpenBlockAndTheDisk() throws IOException {
        batchSource = new BatchSource();
        Store store = testStore.start();
        append(store, batchSource.createTopics());
        send(store, "kept for a second");
        archiveRound(store);
        assertThat(filesWith("kept for a second")).anyMatch(file -> file.startsWith("state-"));

        for (int i = 0; i < 3; i++) {
            batchSource.clockMillis += 60_000;
            append(
                    store,
                    batchSource.certified(
                            batchSource.checkpointIfDue(QUIET).stream().toList()));
        }
        for (int round = 0; round < 6; round++) {
            archiveRound(store);
        }

        assertThat(store.startHeight(QUIET)).isPositive();
        assertThat(filesWith("kept for a second")).isEmpty();
        ModelStore.of(script).assertHistory(testStore.start(), testStore.random);
    }

    @Test
    void rotInTheJournalClosesTheBlockAsDamageThatAPeerMends() throws IOException {
        Store store = testStore.start();
        send(store, "first");
        archiveRound(store);
        send(store, "second");
        var good = store.read(QUIET, 0, Limits.MIB).orElseThrow();
        BatchLocation place = store.locate(QUIET, 2).orElseThrow();
        testStore.disk.flipBit(place.file(), place.position() + 150);
        archiveRound(store);

        assertThat(TestStore.scrubAll(store)).hasSize(1);
        assertThat(store.repair(good, null)).isTrue();
        ModelStore.of(script).assertHistory(testStore.start(), testStore.random);
    }

    @Test
    void anOpenBlockIsNotJoinedToMoreBatchesThanARangeHolds() {
        testStore.options = new StoreOptions(512, Limits.MIB, 0, 4 * Limits.MIB);
        Store store = testStore.start();
        send(store, "first");
        archiveRound(store);
        append(
                store,
                batchSource.certified(IntStream.range(0, Limits.MAX_RANGE_BATCHES)
                        .mapToObj(_ -> batchSource.batch(QUIET, 0, new byte[0]))
                        .toList()));
        archiveRound(store);

        assertThat(store.locate(QUIET, 1).orElseThrow().file()).startsWith("history-");
        assertThat(TestStore.scrubAll(testStore.start())).isEmpty();
    }

    /** The sizing guide allows 5 KB for each, and 168 bytes for each row. */
    @Test
    void everyOpenBlockIsBoundedByItsRows() {
        Store store = testStore.start();
        int largestBytes = 0;
        for (int round = 0; round < 4 * ROWS; round++) {
            append(store, batchSource.certified(List.of(batchSource.batch(QUIET, round % ROWS, new byte[0]))));
            archiveRound(store);
            int openBytes = 0;
            for (long height = round + 1L;
                    height > 0 && store.locate(QUIET, height).isEmpty();
                    height--) {
                openBytes +=
                        store.readBatch(QUIET, height).orElseThrow().batch().sizeBytes();
            }
            int rows = Math.min(ROWS, round + 1);
            // The block's start has the other 56.
            assertThat(openBytes).isLessThan(3000 + 112 * rows);
            largestBytes = Math.max(largestBytes, openBytes);
        }
        assertThat(largestBytes).isGreaterThan(100 * ROWS);
    }

    /** A pass hands readers the new open block before the state file has it. */
    @Test
    void aCrashAnywhereInAPassLosesNoOpenBlock() {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, Limits.KIB);
        Store store = testStore.start();
        for (int steps = 0; steps < 30; steps++) {
            List<JournalRecord> records = batchSource.certified(IntStream.rangeClosed(1, 10)
                    .mapToObj(partition -> batchSource.batch(partition, 0, new byte[0]))
                    .toList());
            script.add(records);
            store.appendAndSync(records);
            testStore.testPower.cutAfter(steps);
            try {
                testStore.runBackground();
            } catch (TestPower.Cut expected) {
                // Readers may still be at work.
            }
            testStore.testPower.restore();
            ModelStore.of(script).assertHistory(store, testStore.random);
            testStore.losePower();
            store = testStore.start();
            ModelStore.of(script).assertHistory(store, testStore.random);
        }
    }

    /** Unlike a jump to a trim point, this one leaves the open block above the log's start. */
    @Test
    void aPassThatAJumpToAResumePointOvertakesLosesNoLaterBatch() {
        resumeDuringAPass(0);
    }

    /** After so many rows, the batches from before and after the jump would fit one open block, and so go to the state file. */
    @Test
    void aPassThatAJumpToAResumePointOvertakesSpoilsNoStateFile() {
        resumeDuringAPass(ROWS / 2);
    }

    private void resumeDuringAPass(int archivedHeight) {
        Store store = testStore.start();
        var log = new ModelLog(QUIET);
        IntStream.range(0, ROWS)
                .forEach(publisher -> log.batches.add(batchSource.batch(QUIET, publisher, new byte[0])));
        var point =
                new ResumePoint(log.head(), log.summaryAt(ROWS), log.entriesAt(ROWS), Collections.nCopies(ROWS, 0L));
        Batch checkpoint = log.checkpointAt(0);
        append(store, batchSource.certified(log.batches.subList(0, archivedHeight)));
        archiveRound(store);
        append(store, batchSource.certified(List.of(log.batches.get(archivedHeight))));
        append(store, batchSource.certified(List.of(batchSource.batch(QUIET + 1, 0, new byte[16 * Limits.KIB]))));
        testStore.index.beforeWrite = () -> {
            testStore.index.beforeWrite = () -> {};
            store.appendAndSync(List.of(new JournalRecord.Resumed(point)));
            store.appendAndSync(batchSource.certified(List.of(checkpoint)));
            assertThat(store.height(QUIET)).isEqualTo(checkpoint.height());
        };

        IntStream.range(0, 3).forEach(_ -> archiveRound(store));

        assertAll(
                () -> assertThatThrownBy(() -> store.readEncoded(QUIET, ROWS - 1, Long.MAX_VALUE, 1))
                        .as("a height that only cold history has")
                        .isInstanceOf(DamagedHistoryException.class),
                () -> {
                    testStore.losePower();
                    Store restarted = testStore.start();
                    assertThat(restarted.recovered().hasAmnesia()).as("amnesia").isFalse();
                    assertThat(restarted.checkpoint(QUIET).orElseThrow().batch().header())
                            .isEqualTo(checkpoint.header());
                });
    }

    private void send(Store store, String value) {
        append(
                store,
                batchSource.certified(List.of(batchSource.batch(QUIET, 0, value.getBytes(StandardCharsets.UTF_8)))));
    }

    /** Sends an empty message to each partition, and returns what they are charged. */
    private long sendToEach(Store store, int publisher) {
        List<Batch> batches = IntStream.rangeClosed(1, PARTITIONS)
                .mapToObj(partition -> batchSource.batch(partition, publisher, new byte[0]))
                .toList();
        append(store, batchSource.certified(batches));
        return batches.stream()
                .mapToLong(batch -> RetainedBytes.costOf(batch.slices().getFirst()))
                .sum();
    }

    private void append(Store store, List<JournalRecord> records) {
        script.add(records);
        store.appendAndSync(records);
        testStore.runBackground();
    }

    /**
     * Fills the journal until the store makes an archive pass, with batches that are never certified and so leave no
     * history.
     */
    private void archiveRound(Store store) {
        List<String> states = testStore.files("state-");
        Batch filler = new BatchSource().batch(FILLER, 0, new byte[16 * Limits.KIB]);
        while (testStore.files("state-").equals(states)) {
            append(store, List.of(new JournalRecord.Held(filler), new JournalRecord.Released(FILLER, filler.hash())));
        }
    }

    private List<String> filesWith(String value) throws IOException {
        var found = new ArrayList<String>();
        for (String file : testStore.disk.list()) {
            var content = ByteBuffer.allocate(Math.toIntExact(testStore.disk.size(file)));
            testStore.disk.read(file, 0, content);
            if (new String(content.array(), StandardCharsets.ISO_8859_1).contains(value)) {
                found.add(file);
            }
        }
        return found;
    }
}
