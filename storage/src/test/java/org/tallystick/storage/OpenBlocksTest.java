package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.durable.RetainedBytes;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** Partitions that get less between two of the store's checkpoints than a block of history costs. */
class OpenBlocksTest {
    private static final int QUIET = 1;
    private static final int FILLER = 1000;
    private static final int PARTITIONS = 40;
    private static final int ROWS = 128;

    private final Machine machine = new Machine(1);
    private final List<List<JournalRecord>> script = new ArrayList<>();
    private Traffic traffic = new Traffic(_ -> Retention.FOREVER);

    OpenBlocksTest() {
        machine.options = new StoreOptions(512, 64 * Limits.KIB, 0, 256 * Limits.KIB).with(Keeping.NEVER);
    }

    @Test
    void tinyBatchesInManyPartitionsTakeAboutTwiceTheirCharge() throws IOException {
        Store store = machine.start();
        for (int publisher = 0; publisher < ROWS; publisher++) {
            sendToEach(store, publisher);
        }
        archiveRound(store);
        long before = machine.bytesIn("history-") + machine.index.bytes();
        long charged = 0;
        long largestState = 0;
        for (int round = 0; round < 100; round++) {
            charged += sendToEach(store, round);
            archiveRound(store);
            largestState = Math.max(
                    largestState, machine.disk.size(machine.files("state-").getLast()));
        }
        long taken = machine.bytesIn("history-") + machine.index.bytes() - before;

        assertThat((double) taken / charged).isLessThan(2.1);
        assertThat(largestState / PARTITIONS).isLessThan(32 * Limits.KIB);
        machine.losePower();
        Store restarted = machine.start();
        assertThat(Machine.scrubAll(restarted)).isEmpty();
        assertThat(restarted.height(PARTITIONS)).isEqualTo(ROWS + 100);
    }

    @Test
    void anOpenBlockIsServedFromTheStateFileOnceTheJournalIsWrittenOver() {
        Store store = machine.start();
        // With this many rows, a block costs more than all the messages below.
        IntStream.range(0, ROWS)
                .forEach(publisher ->
                        script.add(traffic.certified(List.of(traffic.batch(QUIET, publisher, new byte[0])))));
        script.forEach(store::appendAndSync);
        archiveRound(store);
        List<String> archived = machine.files("history-");
        for (int round = 0; round < 5; round++) {
            send(store, "message " + round);
            archiveRound(store);
            archiveRound(store);
            Model.of(script).assertHistory(store, machine.random);
            machine.losePower();
            store = machine.start();
            Model.of(script).assertHistory(store, machine.random);
        }

        assertThat(machine.files("history-")).isEqualTo(archived);
        assertThat(store.locate(QUIET, ROWS + 5)).isEmpty();
        assertThat(Machine.scrubAll(store)).isEmpty();
    }

    @Test
    void theOlderStateFileServesWhetherOrNotItsOpenBlockHasBeenArchivedSince() throws IOException {
        for (int round = 0; round < 8; round++) {
            Store store = machine.start();
            send(store, "message " + round);
            archiveRound(store);
            send(store, "x".repeat(round % 2 * 400));
            archiveRound(store);
            machine.disk.flipBit(machine.files("state-").getLast(), 70);

            Store restarted = machine.start();

            assertThat(restarted.recovered().hasAmnesia()).isFalse();
            Model.of(script).assertHistory(restarted, machine.random);
        }
        assertThat(machine.files("history-")).isNotEmpty();
    }

    @Test
    void trimmedBatchesLeaveAnOpenBlockAndTheDisk() throws IOException {
        traffic = new Traffic();
        Store store = machine.start();
        append(store, traffic.createTopics());
        send(store, "kept for a second");
        archiveRound(store);
        assertThat(filesWith("kept for a second")).anyMatch(file -> file.startsWith("state-"));

        for (int i = 0; i < 3; i++) {
            traffic.clockMillis += 60_000;
            append(
                    store,
                    traffic.certified(traffic.checkpointIfDue(QUIET).stream().toList()));
        }
        for (int round = 0; round < 6; round++) {
            archiveRound(store);
        }

        assertThat(store.startHeight(QUIET)).isPositive();
        assertThat(filesWith("kept for a second")).isEmpty();
        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    @Test
    void rotInTheJournalClosesTheBlockAsDamageThatAPeerMends() throws IOException {
        Store store = machine.start();
        send(store, "first");
        archiveRound(store);
        send(store, "second");
        var good = store.read(QUIET, 0, Limits.MIB).orElseThrow();
        BatchLocation place = store.locate(QUIET, 2).orElseThrow();
        machine.disk.flipBit(place.file(), place.position() + 150);
        archiveRound(store);

        assertThat(Machine.scrubAll(store)).hasSize(1);
        assertThat(store.repair(good, null)).isTrue();
        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    @Test
    void anOpenBlockIsNotJoinedToMoreBatchesThanARangeHolds() {
        machine.options = new StoreOptions(512, Limits.MIB, 0, 4 * Limits.MIB);
        Store store = machine.start();
        send(store, "first");
        archiveRound(store);
        append(
                store,
                traffic.certified(IntStream.range(0, Limits.MAX_RANGE_BATCHES)
                        .mapToObj(_ -> traffic.batch(QUIET, 0, new byte[0]))
                        .toList()));
        archiveRound(store);

        assertThat(store.locate(QUIET, 1).orElseThrow().file()).startsWith("history-");
        assertThat(Machine.scrubAll(machine.start())).isEmpty();
    }

    @Test
    void allOpenBlocksTogetherAreBounded() {
        machine.options = new StoreOptions(512, 64 * Limits.KIB, 0, Limits.KIB);
        Store store = machine.start();
        for (int first = 1; first <= 600; first += 10) {
            append(
                    store,
                    traffic.certified(IntStream.range(first, first + 10)
                            .mapToObj(partition -> traffic.batch(partition, 0, new byte[0]))
                            .toList()));
        }

        long openBytes = 0;
        for (int partition = 1; partition <= 600; partition++) {
            if (store.locate(partition, 1).isEmpty()) {
                openBytes += store.read(partition, 0, 1).orElseThrow().encode().length;
            }
        }
        assertThat(openBytes).isBetween(128L * Limits.KIB, 256L * Limits.KIB);
        Model.of(script).assertHistory(machine.start(), machine.random);
    }

    private void send(Store store, String value) {
        append(store, traffic.certified(List.of(traffic.batch(QUIET, 0, value.getBytes(StandardCharsets.UTF_8)))));
    }

    /** Sends an empty message to each partition, and returns what they are charged. */
    private long sendToEach(Store store, int publisher) {
        List<Batch> batches = IntStream.rangeClosed(1, PARTITIONS)
                .mapToObj(partition -> traffic.batch(partition, publisher, new byte[0]))
                .toList();
        append(store, traffic.certified(batches));
        return batches.stream()
                .mapToLong(batch -> RetainedBytes.costOf(batch.slices().getFirst()))
                .sum();
    }

    private void append(Store store, List<JournalRecord> records) {
        script.add(records);
        store.appendAndSync(records);
        machine.runBackground();
    }

    /** Fills the journal until the store takes a checkpoint, with batches that are never certified and so leave no history. */
    private void archiveRound(Store store) {
        List<String> states = machine.files("state-");
        Batch filler = new Traffic().batch(FILLER, 0, new byte[16 * Limits.KIB]);
        while (machine.files("state-").equals(states)) {
            append(store, List.of(new JournalRecord.Held(filler), new JournalRecord.Released(FILLER, filler.hash())));
        }
    }

    private List<String> filesWith(String value) throws IOException {
        var found = new ArrayList<String>();
        for (String file : machine.disk.list()) {
            var content = ByteBuffer.allocate(Math.toIntExact(machine.disk.size(file)));
            machine.disk.read(file, 0, content);
            if (new String(content.array(), StandardCharsets.ISO_8859_1).contains(value)) {
                found.add(file);
            }
        }
        return found;
    }
}
