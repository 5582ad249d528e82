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

/** Large batches are written once: their journal segments become history. */
class KeptSegmentsTest {
    private static final int LARGE_BYTES = 70 * Limits.KIB;
    private static final StoreOptions OPTIONS = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);

    private final Machine machine = new Machine(1);

    KeptSegmentsTest() {
        machine.options = OPTIONS;
    }

    @Test
    void largeBatchesAreWrittenOnceAndOutliveTheJournal() {
        List<List<JournalRecord>> script = script(new Traffic(), 100, LARGE_BYTES, 1000);

        machine.run(script);
        machine.losePower();
        machine.index.clear();

        assertThat(machine.disk.bytesWritten).isLessThan(120L * LARGE_BYTES);
        assertThat(machine.files("journal-")).hasSizeLessThan(10);
        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    @Test
    void smallBatchesAreSortedOnlyWhenTheDiskHasTimeAndACrashMeanwhileLosesNothing() {
        List<List<JournalRecord>> script = script(new Traffic(), 500, 4 * Limits.KIB, 10);
        int crashes = 0;
        for (int step = 0; step == crashes; step++) {
            var slow = new Machine(step);
            slow.options = OPTIONS.with(Keeping.onDisk(1));
            Store store = slow.start();
            for (int i = 0; i < script.size(); i++) {
                store.appendAndSync(script.get(i));
                passSeconds(slow, store, i % 100 == 99 ? 1 : 0);
                slow.runBackground();
            }
            assertThat(store.locate(7, 100).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");

            slow.power.cutAfter(step);
            try {
                passSeconds(slow, store, 60);
            } catch (Power.Cut cut) {
                crashes++;
            }
            slow.power.restore();
            slow.losePower();
            Store restarted = slow.start();
            passSeconds(slow, restarted, 20);

            assertThat(slow.files("history-")).isNotEmpty().allMatch(file -> file.matches("history-[0-9]+"));
            assertThat(Machine.scrubAll(restarted)).isEmpty();
            assertThat(restarted.read(7, 0, 2 * Limits.MIB).orElseThrow().batches())
                    .hasSize(250);
        }
        assertThat(crashes).isGreaterThan(8);
    }

    @Test
    void aBatchThatWasUnderWayAtOneCheckpointStaysInPlaceAtTheNext() {
        List<List<JournalRecord>> whole = script(new Traffic(), 60, LARGE_BYTES, 1000);
        var script = new ArrayList<List<JournalRecord>>();
        var certificates = List.<JournalRecord>of();
        for (List<JournalRecord> records : whole) {
            script.add(Stream.concat(certificates.stream(), Stream.of(records.getFirst()))
                    .toList());
            certificates = records.subList(1, records.size());
        }

        Store store = machine.run(script);

        for (int height = 1; height <= 15; height++) {
            assertThat(store.locate(7, height).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");
            assertThat(store.locate(8, height).orElseThrow().file()).matches("history-[0-9]+\\.[0-9]");
        }
        machine.losePower();
        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    /** Found by the simulator. The older state file's last frame filled its segment, which was then reused. */
    @Test
    void aStartFromTheOlderStateFileNeedsNoSegmentThatItCovers() throws IOException {
        List<List<JournalRecord>> script = script(new Traffic(), 14, 4 * LARGE_BYTES, 1000);
        machine.run(script.subList(0, 1)).close();
        machine.run(script.subList(1, 2)).close();
        Store store = machine.start();
        for (List<JournalRecord> records : script.subList(2, 5)) {
            store.appendAndSync(records);
            machine.runOnly("segments");
        }
        machine.losePower();
        machine.disk.flipBit(machine.files("state-").getLast(), 70);

        store = machine.run(script.subList(5, 14));

        Model.of(script).assertHistory(store, machine.random);
    }

    @Test
    void keptSegmentsExpireAndAreWrittenOver() {
        var traffic = new Traffic(_ -> new Retention(30_000, Retention.UNLIMITED));
        Store store = machine.run(List.of(traffic.createTopics(1, 8)));
        for (int second = 0; second < 400; second++) {
            traffic.clockMillis += 1000;
            traffic.checkpointIfDue(7).ifPresent(batch -> store.appendAndSync(traffic.certified(List.of(batch))));
            store.appendAndSync(traffic.certified(List.of(traffic.batch(7, 0, new byte[2 * LARGE_BYTES]))));
            store.diskSpace();
            machine.runBackground();
        }

        assertThat(machine.files("history-")).anyMatch(file -> file.endsWith(".0"));
        assertThat(machine.disk.createdSegments)
                .as("segments that were not reused")
                .isLessThan(40);
        assertThat(machine.disk.usedBytes()).isLessThan(60L * 2 * LARGE_BYTES);
        assertThat(Machine.scrubAll(store)).isEmpty();
    }

    @Property(tries = 8, shrinking = ShrinkingMode.OFF)
    void rotOrALostSegmentIsFoundAndRepaired(@ForAll long seed) throws IOException {
        List<List<JournalRecord>> script = script(new Traffic(), 40, LARGE_BYTES, 1000);
        var own = new Machine(seed);
        own.options = OPTIONS;
        Store peer = new Machine(2).run(script);
        Store store = own.run(script);
        BatchLocation place = store.locate(7, 1 + own.random.nextInt(10)).orElseThrow();
        assertThat(place.file()).matches("history-[0-9]+\\.[0-9]+");
        if (own.random.nextBoolean()) {
            own.disk.delete(place.file());
        } else {
            own.disk.flipBit(place.file(), place.position() + own.random.nextInt(place.length()));
        }

        assertThat(Machine.scrubAll(store)).isNotEmpty();
        for (int round = 0; round < 20 && !store.damage().isEmpty(); round++) {
            Height after = store.damage().getFirst();
            store.repair(peer.read(after.partition(), after.height(), 1).orElseThrow(), null);
        }

        assertThat(Machine.scrubAll(store)).isEmpty();
        Model.of(script).assertHistory(store, own.random);
    }

    private static void passSeconds(Machine machine, Store store, int seconds) {
        for (int i = 0; i < seconds; i++) {
            store.diskSpace();
            machine.runBackground();
        }
    }

    private static List<List<JournalRecord>> script(Traffic traffic, int batches, int bytes, int gapMillis) {
        var random = new Random(1);
        var script = new ArrayList<List<JournalRecord>>();
        for (int i = 0; i < batches; i++) {
            traffic.clockMillis += gapMillis;
            script.add(traffic.certified(List.of(traffic.batch(7 + i % 2, 0, Samples.bytes(bytes, random)))));
        }
        return script;
    }
}
