package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.HistoryServer;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;

/** A range fetched under one certificate is one block. Here the trim point stops inside it, just after a large batch. */
class LongRangeTest {
    private static final int PARTITION = 2;
    private static final int LARGE_BYTES = 200 * Limits.KIB;

    private final Traffic traffic = new Traffic();
    private final List<List<JournalRecord>> script = new ArrayList<>();
    private final List<Batch> range = new ArrayList<>();
    private final Model model;

    LongRangeTest() {
        script.add(traffic.createTopics());
        script.add(traffic.certified(List.of(traffic.batch(PARTITION, 3, new byte[10]))));
        // Publisher 3 writes before the range, 2 only in its trimmed part, 1 on both sides, and 0 only in the rest.
        add(2, 10);
        add(1, LARGE_BYTES);
        for (int i = 0; i < 12; i++) {
            add(i < 10 ? 1 : 0, 100);
        }
        var records = new ArrayList<JournalRecord>();
        range.forEach(batch -> records.add(new JournalRecord.Held(batch)));
        records.add(new JournalRecord.Adopted(
                Samples.quorum(Phase.ATTEST, List.of(Leaf.of(0, range.getLast())), new Random(1))
                        .proofOf(0)));
        script.add(records);
        model = Model.of(script);
    }

    @Test
    void theTrimmedPartIsFreedAndTheRestIsServedAsBefore() throws IOException {
        var machine = new Machine(1);
        Store store = archived(machine);
        assertThat(store.startHeight(PARTITION)).isBetween(4L, store.height(PARTITION) - 3);

        reclaim(machine, store);

        assertThat(machine.bytesIn("history-")).isLessThan(LARGE_BYTES / 10);
        model.assertHistory(store, machine.random);
        List<String> files = machine.files("history-");
        machine.index.clear();
        Store rebuilt = machine.start();
        reclaim(machine, rebuilt);
        assertThat(machine.files("history-")).isEqualTo(files);
        assertThat(Machine.scrubAll(rebuilt)).isEmpty();
        model.assertHistory(rebuilt, machine.random);
    }

    @Test
    void aCrashAtAnyStepOfTheCutLosesNothing() throws IOException {
        int crashes = 0;
        for (int step = 0; step == crashes; step++) {
            var machine = new Machine(step);
            Store store = archived(machine);
            machine.power.cutAfter(step);
            try {
                reclaim(machine, store);
            } catch (Power.Cut cut) {
                crashes++;
            }
            machine.power.restore();
            machine.losePower();

            Store restarted = machine.start();
            model.assertHistory(restarted, machine.random);
            reclaim(machine, restarted);
            model.assertHistory(restarted, machine.random);
            assertThat(machine.bytesIn("history-")).isLessThan(LARGE_BYTES / 10);
        }
        assertThat(crashes).isGreaterThan(3);
    }

    @Test
    void readersAreServedDuringTheCut() {
        var machine = new Machine(1);
        Store store = archived(machine);
        var looks = new ArrayList<BatchLocation>();
        machine.index.beforeWrite = () -> {
            model.assertHistory(store, machine.random);
            looks.add(lastBatchIn(store));
        };

        reclaim(machine, store);

        assertThat(looks.getFirst()).isNotEqualTo(looks.getLast());
    }

    @Test
    void aSuffixThatRotsIsRepaired() throws IOException {
        var machine = new Machine(1);
        Store store = archived(machine);
        reclaim(machine, store);
        rot(machine, store);

        repair(store);

        model.assertHistory(store, machine.random);
    }

    @Test
    void aDamagedBlockIsNeitherCutNorMovedAgainAndAgain() throws IOException {
        var machine = new Machine(1);
        Store store = archived(machine);
        BatchLocation place = rot(machine, store);

        reclaim(machine, store);

        assertThat(machine.files("history-")).contains(place.file());
        repair(store);
        reclaim(machine, store);
        model.assertHistory(store, machine.random);
    }

    private void add(int publisher, int bytes) {
        traffic.clockMillis += 1000;
        range.add(traffic.batch(PARTITION, publisher, new byte[bytes]));
        traffic.checkpointIfDue(PARTITION).ifPresent(range::add);
    }

    /** A store that has the whole range in a history file, and has freed nothing yet. */
    private Store archived(Machine machine) {
        machine.options = new StoreOptions(512, 64 * Limits.KIB, 0, 4 * Limits.MIB);
        Store first = machine.start();
        script.forEach(first::appendAndSync);
        first.close();
        return machine.start();
    }

    private static void reclaim(Machine machine, Store store) {
        store.diskSpace();
        machine.runBackground();
    }

    private static BatchLocation lastBatchIn(Store store) {
        return store.locate(PARTITION, store.height(PARTITION)).orElseThrow();
    }

    private static BatchLocation rot(Machine machine, Store store) throws IOException {
        BatchLocation place = lastBatchIn(store);
        machine.disk.flipBit(place.file(), place.position() + 50);
        return place;
    }

    private void repair(Store store) {
        assertThat(Machine.scrubAll(store)).hasSize(1);
        HistoryReply reply = new HistoryServer(archived(new Machine(2)), Samples.SEAT::roster, _ -> {})
                .answer(new HistoryQuery(1, store.damage()));
        assertThat(store.repair(
                        reply.ranges().getFirst(),
                        reply.starts().stream().findFirst().orElse(null)))
                .isTrue();
        assertThat(store.damage()).isEmpty();
    }
}
