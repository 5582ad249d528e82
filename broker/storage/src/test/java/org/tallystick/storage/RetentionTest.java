package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.catchup.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryQuery.Purpose;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.storage.archive.BatchLocation;
import org.tallystick.storage.history.ScrubProgress;

class RetentionTest {
    private static final int BRIEF = 1;
    private static final int LASTING = 2;

    private final TestStore testStore = new TestStore(1);

    RetentionTest() {
        testStore.options = new StoreOptions(512, 64 * Limits.KIB, 0, 256 * Limits.KIB);
    }

    @Test
    void diskUseStaysFlatOverManyRetentionCycles() throws IOException {
        var batchSource = new BatchSource(_ -> new Retention(30_000, Retention.UNLIMITED));
        Store store = testStore.run(List.of(batchSource.createTopics(2, 1)));
        var used = new ArrayList<Long>();
        for (int cycle = 0; cycle < 12; cycle++) {
            flow(store, batchSource, 30, 25, 25);
            used.add(testStore.bytesIn(""));
        }
        long keptPayload = 1024 * (keptMessages(store, BRIEF) + keptMessages(store, LASTING));

        assertThat(testStore.bytesIn("history-")).isLessThan((long) (1.6 * keptPayload));
        assertThat(testStore.bytesIn("journal-")).isLessThan(3L * testStore.options.archivePassBytes());
        assertThat(Collections.max(used.subList(7, 12))).isLessThan(Collections.max(used.subList(2, 7)) * 11 / 10);
        assertThat(testStore.index.size()).isLessThan(300);
    }

    @Test
    void aTopicKeptForEverDoesNotPinTheSpaceOfABriefOne() throws IOException {
        var batchSource = new BatchSource(
                partition -> partition == BRIEF ? new Retention(2000, Retention.UNLIMITED) : Retention.FOREVER);
        Store store = testStore.run(List.of(batchSource.createTopics(2, 1)));
        flow(store, batchSource, 4, 25, 25);
        BatchLocation archived = store.locate(LASTING, 1).orElseThrow();
        flow(store, batchSource, 56, 25, 25);
        flow(store, batchSource, 20, 0, 0);

        assertThat(archived.file()).startsWith("history-");
        assertThat(store.locate(LASTING, 1)).as("it never had to be moved").contains(archived);
        assertThat(keptMessages(store, BRIEF)).isZero();
        assertThat(keptMessages(store, LASTING)).isEqualTo(1500);
        assertThat(testStore.bytesIn("history-")).isLessThan(1500 * 1500);
    }

    @Test
    void aQuietPartitionUnderASizeLimitDoesNotPinItsBusyNeighboursSpace() throws IOException {
        var batchSource = new BatchSource(_ -> new Retention(Retention.UNLIMITED, 400 * Limits.KIB));
        Store store = testStore.run(List.of(batchSource.createTopics(1, 2)));
        flow(store, batchSource, 100, 60, 1);

        assertThat(store.read(LASTING, 0, Limits.MIB).orElseThrow().first().height())
                .isEqualTo(1);
        assertThat(keptMessages(store, LASTING)).isEqualTo(100);
        assertThat(testStore.bytesIn("history-")).isLessThan(1200 * Limits.KIB);
        testStore.index.clear();
        assertThat(TestStore.scrubAll(testStore.start())).isEmpty();
    }

    @Test
    void afterAJumpThePeersCheckpointProvesTheTrimPointUntilTheLogReachesIt() {
        List<JournalRecord> jump = JournalScript.of(11, 200).stream()
                .filter(records -> records.getFirst() instanceof JournalRecord.Skipped skipped
                        && skipped.start().trim().batch().header().height()
                                > skipped.start().snapshot().height() + 1)
                .findFirst()
                .orElseThrow();
        int firstProof = IntStream.range(0, jump.size())
                .filter(i -> jump.get(i) instanceof JournalRecord.Adopted)
                .findFirst()
                .orElseThrow();
        List<List<JournalRecord>> script = List.of(new BatchSource().createTopics(), jump.subList(0, firstProof + 1));
        testStore.run(script).close();

        ModelStore.of(script).assertHistory(testStore.start(), testStore.random);
    }

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void anyDamageToTheArchiveIsFoundByTheScrubAndMendedFromAPeer(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = JournalScript.of(seed, 80);
        var own = new TestStore(seed);
        var other = new TestStore(seed);
        other.options = StoreOptions.TINY;
        own.options = new StoreOptions(512, 8192, 0, 30_000);
        own.run(script).close();
        Store peer = other.run(script);
        for (String file : own.files("history-")) {
            switch (own.random.nextInt(4)) {
                case 0 -> own.disk.delete(file);
                case 1 -> own.disk.flipBit(file, own.disk.size(file) - 1);
                default -> own.disk.flipBit(file, own.random.nextLong(own.disk.size(file)));
            }
        }
        if (own.random.nextBoolean()) {
            own.index.clear();
        }

        Store store = own.start();
        TestStore.scrubAll(store);
        for (int round = 0; round < 200 && !store.damage().isEmpty(); round++) {
            HistoryReply reply = new HistoryServer(peer, SampleRecords.SEAT::roster, _ -> {})
                    .answer(new HistoryQuery(Purpose.CATCH_UP, 1, store.damage().subList(0, 1)));
            store.repair(
                    reply.ranges().getFirst(),
                    reply.starts().stream().findFirst().orElse(null));
        }

        assertThat(store.damage()).isEmpty();
        own.losePower();
        Store restarted = own.start();
        ModelStore.of(script).assertRecovered(restarted.recovered());
        ModelStore.of(script).assertHistory(restarted, own.random);
    }

    @Test
    void aRepairFromShortRangesWorksItsWayThroughABlock() throws IOException {
        var batchSource = new BatchSource();
        List<List<JournalRecord>> script = batchSource.messages(9, 30);
        Store peer = new TestStore(2).run(script);
        testStore.run(script).close();
        testStore.disk.flipBit(testStore.files("history-").getFirst(), 5000);
        Store store = testStore.start();
        assertThat(TestStore.scrubAll(store)).containsExactly(new Height(9, 0));

        for (int round = 0; round < 30 && !store.damage().isEmpty(); round++) {
            assertThat(store.repair(
                            peer.read(9, store.damage().getFirst().height(), 1).orElseThrow(), null))
                    .isTrue();
        }

        assertThat(store.repair(peer.read(9, 0, 1).orElseThrow(), null)).isFalse();
        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    @Test
    void rotInTheJournalIsCarriedIntoTheArchiveAsDamageAndMendedThere() throws IOException {
        List<List<JournalRecord>> script = new BatchSource().messages(9, 5);
        Store first = testStore.run(script);
        CertifiedRange good = first.read(9, 0, Limits.MIB).orElseThrow();
        BatchLocation place = first.locate(9, 3).orElseThrow();
        testStore.disk.flipBit(place.file(), place.position() + 150);
        first.close();

        Store store = testStore.start();

        assertThat(TestStore.scrubAll(store)).containsExactly(new Height(9, 0));
        assertThat(store.repair(good, null)).isTrue();
        ModelStore.of(script).assertHistory(store, testStore.random);
    }

    @Test
    void theScrubGoesOnWhereItWasAfterARestart() {
        testStore.options = TestStore.SMALL;
        var batchSource = new BatchSource();
        Store store = testStore.run(Stream.of(7, 8, 9)
                .flatMap(partition -> batchSource.messages(partition, 20).stream())
                .toList());
        ScrubProgress before = store.scrub(12_000);

        ScrubProgress after = testStore.start().scrub(1);

        assertThat(before.partitionsDone()).isEqualTo(1);
        assertThat(after.partitionsDone()).isEqualTo(1);
        assertThat(after.bytesChecked()).isGreaterThan(before.bytesChecked());
    }

    @Test
    void theStoreSaysHowMuchRoomIsLeft() {
        Store store = testStore.start();
        long reserve = testStore.options.reserveBytes();
        Map.of(reserve - 1, DiskSpace.EXHAUSTED, reserve, DiskSpace.LOW, 2 * reserve, DiskSpace.ENOUGH)
                .forEach((free, expected) -> {
                    testStore.disk.freeBytes = free;
                    assertThat(store.diskSpace(1000)).isEqualTo(expected);
                });
    }

    /** Sends messages of 1 KiB to the two partitions at these rates a second. */
    private void flow(Store store, BatchSource batchSource, int seconds, int... rates) {
        for (int second = 0; second < seconds; second++) {
            batchSource.clockMillis += 1000;
            var batches = new ArrayList<Batch>();
            for (int partition : List.of(BRIEF, LASTING)) {
                batchSource.checkpointIfDue(partition).ifPresent(batches::add);
                IntStream.range(0, rates[partition - 1])
                        .forEach(i -> batches.add(batchSource.batch(partition, i % 4, new byte[1024])));
            }
            store.appendAndSync(batchSource.certified(batches));
            store.diskSpace(1000);
            testStore.runBackground();
        }
    }

    private static long keptMessages(Store store, int partition) {
        long first = store.read(partition, store.startHeight(partition), 1)
                .orElseThrow()
                .first()
                .header()
                .firstOffset();
        return store.read(partition, store.height(partition) - 1, 1)
                        .orElseThrow()
                        .last()
                        .header()
                        .nextOffset()
                - first;
    }
}
