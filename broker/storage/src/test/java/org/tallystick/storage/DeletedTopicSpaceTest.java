package org.tallystick.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Retention;

/** With every disk full the members can delete topics. The nodes then trim, free the space, and take publishes again. */
class DeletedTopicSpaceTest {
    private static final int TOPICS = 48;

    private final TestStore testStore = new TestStore(1);
    private final Set<Integer> deleted = new HashSet<>();

    /** A deleted topic has the shortest retention. */
    private final BatchSource batchSource =
            new BatchSource(partition -> deleted.contains(partition) ? Retention.SHORTEST : Retention.DEFAULT);

    private long capacityBytes = Long.MAX_VALUE;

    DeletedTopicSpaceTest() {
        testStore.options = new StoreOptions(512, 256 * Limits.KIB, 0, Limits.MIB);
    }

    @Test
    void deletingAThirdOfAllDataMakesRoomOnAFullDisk() throws IOException {
        assertDeletingMakesRoom(topic -> topic % 3 == 0);
    }

    /** It has one block in 48 of each file. */
    @Test
    void deletingOneTopicFreesItsPart() throws IOException {
        Store store = fill();
        long bytesWhenFull = testStore.bytesIn("history-");

        deleted.add(7);
        for (int second = 0; second < 600; second++) {
            passSecond(store, false);
        }

        assertThat(bytesWhenFull - testStore.bytesIn("history-")).isGreaterThan(bytesWhenFull / (TOPICS + 2));
    }

    /** The control. */
    @Test
    void deletingTwoThirdsDoes() throws IOException {
        assertDeletingMakesRoom(topic -> topic % 3 != 0);
    }

    private Store fill() {
        capacityBytes = 30 * Limits.MIB;
        Store store = testStore.run(List.of(batchSource.createTopics(TOPICS, 1)));
        while (passSecond(store, true) == DiskSpace.ENOUGH) {}
        return store;
    }

    private void assertDeletingMakesRoom(IntPredicate isDeleted) throws IOException {
        Store store = fill();
        long bytesWhenFull = testStore.bytesIn("history-");

        IntStream.rangeClosed(1, TOPICS).filter(isDeleted).forEach(deleted::add);
        DiskSpace space = DiskSpace.LOW;
        for (int second = 0; second < 600; second++) {
            space = passSecond(store, false);
        }

        assertThat(deleted).allMatch(partition -> store.startHeight(partition) == store.height(partition) - 1);
        assertThat(space)
                .as(
                        "ten minutes after %d of %d topics were deleted, with history going from %d to %d bytes",
                        deleted.size(), TOPICS, bytesWhenFull, testStore.bytesIn("history-"))
                .isEqualTo(DiskSpace.ENOUGH);
    }

    private DiskSpace passSecond(Store store, boolean hasTraffic) {
        batchSource.clockMillis += 1000;
        var batches = new ArrayList<Batch>();
        for (int partition = 1; partition <= TOPICS; partition++) {
            batchSource.checkpointIfDue(partition).ifPresent(batches::add);
            if (hasTraffic) {
                batches.add(batchSource.batch(partition, 0, new byte[4000]));
            }
        }
        store.appendAndSync(batchSource.certified(batches));
        testStore.runBackground();
        testStore.disk.freeBytes = capacityBytes - testStore.disk.usedBytes();
        DiskSpace space = store.diskSpace(1000);
        testStore.runBackground();
        return space;
    }
}
