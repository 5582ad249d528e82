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
import org.tallystick.consensus.DiskSpace;
import org.tallystick.consensus.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.proof.CertifiedRange;

class RetentionTest {
    private static final int BRIEF = 1;
    private static final int LASTING = 2;

    private final Machine machine = new Machine(1);

    RetentionTest() {
        machine.options = new StoreOptions(512, 64 * Limits.KIB, 0, 256 * Limits.KIB);
    }

    @Test
    void diskUseStaysFlatOverManyRetentionCycles() throws IOException {
        var traffic = new Traffic(_ -> new Retention(30_000, Retention.UNLIMITED));
        Store store = machine.run(List.of(traffic.createTopics(2, 1)));
        var used = new ArrayList<Long>();
        for (int cycle = 0; cycle < 12; cycle++) {
            flow(store, traffic, 30, 25, 25);
            used.add(machine.bytesIn(""));
        }
        long keptPayload = 1024 * (keptMessages(store, BRIEF) + keptMessages(store, LASTING));

        assertThat(machine.bytesIn("history-")).isLessThan((long) (1.6 * keptPayload));
        assertThat(machine.bytesIn("journal-")).isLessThan(3L * machine.options.checkpointBytes());
        assertThat(Collections.max(used.subList(7, 12))).isLessThan(Collections.max(used.subList(2, 7)) * 11 / 10);
        assertThat(machine.index.size()).isLessThan(300);
    }

    @Test
    void aTopicKeptForEverDoesNotPinTheSpaceOfABriefOne() throws IOException {
        var traffic = new Traffic(
                partition -> partition == BRIEF ? new Retention(2000, Retention.UNLIMITED) : Retention.FOREVER);
        Store store = machine.run(List.of(traffic.createTopics(2, 1)));
        flow(store, traffic, 4, 25, 25);
        BatchLocation archived = store.locate(LASTING, 1).orElseThrow();
        flow(store, traffic, 56, 25, 25);
        flow(store, traffic, 20, 0, 0);

        assertThat(archived.file()).startsWith("history-");
        assertThat(store.locate(LASTING, 1)).as("it never had to be moved").contains(archived);
        assertThat(keptMessages(store, BRIEF)).isZero();
        assertThat(keptMessages(store, LASTING)).isEqualTo(1500);
        assertThat(machine.bytesIn("history-")).isLessThan(1500 * 1500);
    }

    @Test
    void aQuietPartitionUnderASizeLimitDoesNotPinItsBusyNeighboursSpace() throws IOException {
        var traffic = new Traffic(_ -> new Retention(Retention.UNLIMITED, 400 * Limits.KIB));
        Store store = machine.run(List.of(traffic.createTopics(1, 2)));
        flow(store, traffic, 100, 60, 1);

        assertThat(store.read(LASTING, 0, Limits.MIB).orElseThrow().first().height())
                .isEqualTo(1);
        assertThat(keptMessages(store, LASTING)).isEqualTo(100);
        assertThat(machine.bytesIn("history-")).isLessThan(1200 * Limits.KIB);
        machine.index.clear();
        assertThat(Machine.scrubAll(machine.start())).isEmpty();
    }

    @Test
    void afterAJumpThePeersCheckpointProvesTheTrimPointUntilTheLogReachesIt() {
        List<JournalRecord> jump = Script.of(11, 200).stream()
                .filter(records -> records.getFirst() instanceof JournalRecord.Skipped skipped
                        && skipped.start().trim().batch().header().height()
                                > skipped.start().snapshot().height() + 1)
                .findFirst()
                .orElseThrow();
        int firstProof = IntStream.range(0, jump.size())
                .filter(i -> jump.get(i) instanceof JournalRecord.Adopted)
                .findFirst()
                .orElseThrow();
        List<List<JournalRecord>> script = List.of(new Traffic().createTopics(), jump.subList(0, firstProof + 1));
        machine.run(script).close();

        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void anyDamageToTheArchiveIsFoundByTheScrubAndMendedFromAPeer(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = Script.of(seed, 80);
        var own = new Machine(seed);
        var other = new Machine(seed);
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
        Machine.scrubAll(store);
        for (int round = 0; round < 200 && !store.damage().isEmpty(); round++) {
            HistoryReply reply = new HistoryServer(peer, Samples.SEAT::roster, _ -> {})
                    .answer(new HistoryQuery(1, store.damage().subList(0, 1)));
            store.repair(
                    reply.ranges().getFirst(),
                    reply.starts().stream().findFirst().orElse(null));
        }

        assertThat(store.damage()).isEmpty();
        own.losePower();
        Store restarted = own.start();
        Model.of(script).assertRecovered(restarted.recovered());
        Model.of(script).assertHistory(restarted, own.random);
    }

    @Test
    void aRepairFromShortRangesWorksItsWayThroughABlock() throws IOException {
        var traffic = new Traffic();
        List<List<JournalRecord>> script = traffic.messages(9, 30);
        Store peer = new Machine(2).run(script);
        machine.run(script).close();
        machine.disk.flipBit(machine.files("history-").getFirst(), 5000);
        Store store = machine.start();
        assertThat(Machine.scrubAll(store)).containsExactly(new Height(9, 0));

        for (int round = 0; round < 30 && !store.damage().isEmpty(); round++) {
            assertThat(store.repair(
                            peer.read(9, store.damage().getFirst().height(), 1).orElseThrow(), null))
                    .isTrue();
        }

        assertThat(store.repair(peer.read(9, 0, 1).orElseThrow(), null)).isFalse();
        Model.of(script).assertHistory(store, machine.random);
    }

    @Test
    void rotInTheJournalIsCarriedIntoTheArchiveAsDamageAndMendedThere() throws IOException {
        List<List<JournalRecord>> script = new Traffic().messages(9, 5);
        Store first = machine.run(script);
        CertifiedRange good = first.read(9, 0, Limits.MIB).orElseThrow();
        BatchLocation place = first.locate(9, 3).orElseThrow();
        machine.disk.flipBit(place.file(), place.position() + 150);
        first.close();

        Store store = machine.start();

        assertThat(Machine.scrubAll(store)).containsExactly(new Height(9, 0));
        assertThat(store.repair(good, null)).isTrue();
        Model.of(script).assertHistory(store, machine.random);
    }

    @Test
    void theScrubGoesOnWhereItWasAfterARestart() {
        machine.options = Machine.SMALL;
        var traffic = new Traffic();
        Store store = machine.run(Stream.of(7, 8, 9)
                .flatMap(partition -> traffic.messages(partition, 20).stream())
                .toList());
        ScrubProgress before = store.scrub(12_000);

        ScrubProgress after = machine.start().scrub(1);

        assertThat(before.partitionsDone()).isEqualTo(1);
        assertThat(after.partitionsDone()).isEqualTo(1);
        assertThat(after.bytesChecked()).isGreaterThan(before.bytesChecked());
    }

    @Test
    void theStoreSaysHowMuchRoomIsLeft() {
        Store store = machine.start();
        long reserve = machine.options.reserveBytes();
        Map.of(reserve - 1, DiskSpace.EXHAUSTED, reserve, DiskSpace.LOW, 2 * reserve, DiskSpace.ENOUGH)
                .forEach((free, expected) -> {
                    machine.disk.freeBytes = free;
                    assertThat(store.diskSpace()).isEqualTo(expected);
                });
    }

    /** Sends messages of 1 KiB to the two partitions at these rates a second. */
    private void flow(Store store, Traffic traffic, int seconds, int... rates) {
        for (int second = 0; second < seconds; second++) {
            traffic.clockMillis += 1000;
            var batches = new ArrayList<Batch>();
            for (int partition : List.of(BRIEF, LASTING)) {
                traffic.checkpointIfDue(partition).ifPresent(batches::add);
                IntStream.range(0, rates[partition - 1])
                        .forEach(i -> batches.add(traffic.batch(partition, i % 4, new byte[1024])));
            }
            store.appendAndSync(traffic.certified(batches));
            store.diskSpace();
            machine.runBackground();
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
