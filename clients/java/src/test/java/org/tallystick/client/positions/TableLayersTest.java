package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.client.positions.StoredValue.Version;

class TableLayersTest {
    private static final long NOW = 4711;

    private final Random random = new Random(1);
    private final List<byte[]> log = new ArrayList<>();
    private GroupTable table = GroupTable.EMPTY;
    private TableLayers layers = TableLayers.NONE;
    private int trimmedBelow;
    private int fetches;

    private static TopicPartition moves(int index) {
        return new TopicPartition("moves", index);
    }

    private Bookmark anywhere() {
        return new Bookmark(random.nextInt(100_000_000), null, "");
    }

    private int write(GroupTable next, long timeMillis, long recovery) {
        table = next;
        TableLayers.NextLayer layer = layers.next(table, 1);
        log.add(layer.value);
        layers = layer.writtenAs(new Version(log.size(), log.size() - 1, timeMillis, recovery, layer.value));
        return layer.value.length;
    }

    private int commit(String group, Map<TopicPartition, Optional<Bookmark>> changes) {
        return write(
                new GroupPositions(group, table, GroupTable.EMPTY)
                        .afterCommit(changes, 1)
                        .orElseThrow(),
                1,
                0);
    }

    private int commitOne(int partition) {
        return commit("billing", Map.of(moves(partition), Optional.of(anywhere())));
    }

    private int commitAThousand() {
        var all = new HashMap<TopicPartition, Optional<Bookmark>>();
        for (int index = 0; index < 1000; index++) {
            all.put(moves(index), Optional.of(anywhere()));
        }
        return commit("billing", all);
    }

    private GroupTable read() {
        byte[] last = log.get(log.size() - 1);
        fetches = 0;
        return TableLayers.read(
                        last,
                        new Version(log.size(), log.size() - 1, 1, 0, last),
                        offset -> {
                            fetches++;
                            return CompletableFuture.completedFuture(
                                    Optional.of(log.get((int) offset)).filter(any -> offset >= trimmedBelow));
                        },
                        NOW)
                .join()
                .table();
    }

    @Test
    void aCommitOfOnePartitionCostsAboutTheSameInALargeGroup() {
        int alone = commitOne(0);
        assertThat(commitAThousand()).isGreaterThan(50 * alone);

        for (int commit = 0; commit < 500; commit++) {
            assertThat(commitOne(0)).isLessThan(3 * alone / 2);
        }
    }

    @Test
    void commitsAllOverALargeGroupStayCheapAndQuickToRead() {
        int alone = commitOne(0);
        commitAThousand();
        long bytes = 0;
        for (int commit = 0; commit < 1000; commit++) {
            bytes += commitOne(commit);
            if (commit % 37 == 0) {
                assertThat(read().row("billing")).isEqualTo(table.row("billing"));
                assertThat(fetches).isLessThan(10);
            }
        }

        assertThat(bytes / 1000).isLessThan(4L * alone);
    }

    @Test
    void whateverIsCommittedOrClearedIsReadBack() {
        for (int commit = 0; commit < 2000; commit++) {
            var changes = new HashMap<TopicPartition, Optional<Bookmark>>();
            for (int count = 1 << random.nextInt(6); count > 0; count--) {
                changes.put(moves(random.nextInt(60)), Optional.of(anywhere()).filter(any -> random.nextInt(3) > 0));
            }
            commit("group-" + random.nextInt(5), changes);

            assertThat(read().changesSince(GroupTable.EMPTY)).isEqualTo(table.changesSince(GroupTable.EMPTY));
        }
    }

    @Test
    void soIsWhichSaveOfANativeReaderSetEachPosition() {
        for (int save = 0; save < 500; save++) {
            write(
                    new GroupPositions("billing", GroupTable.EMPTY, table)
                            .afterSave(
                                    Map.of(moves(random.nextInt(200)), anywhere()),
                                    Map.of(moves(random.nextInt(200)), anywhere()))
                            .orElseThrow(),
                    1,
                    0);

            assertThat(read().row("")).isEqualTo(table.row(""));
        }
    }

    @Test
    void aLayerThatHasExpiredIsALossAndTheLaterOnesStillCount() {
        commitAThousand();
        commitOne(7);
        trimmedBelow = 1;

        assertThat(read().lostAtMillis()).isEqualTo(NOW);
        assertThat(read().get("billing").byPartition()).containsOnlyKeys(moves(7));
    }

    @Test
    void soIsOneWhoseOffsetARecoveryHasGivenToAnotherWrite() {
        commitAThousand();
        commitAThousand();
        commitOne(7);
        log.set(1, log.get(0));

        assertThat(read().lostAtMillis()).isEqualTo(NOW);
        assertThat(read().get("billing").byPartition()).containsOnlyKeys(moves(7));
    }

    @Test
    void aWriteMayNotRestOnAnOldLayerOrOneFromBeforeARecovery() {
        commitAThousand();
        write(table, 101, 0);
        assertThat(layers.isSound(100)).isTrue();
        write(table, 102, 0);
        assertThat(layers.isSound(100)).isFalse();
        write(table, 102, 1);
        assertThat(layers.isSound(1000)).isFalse();
    }
}
