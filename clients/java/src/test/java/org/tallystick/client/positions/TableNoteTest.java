package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.KafkaOffsets;
import org.tallystick.client.model.TopicPartition;

class TableNoteTest {
    private static final TableNote MOVED = TableNote.ofMovedGroup("billing");

    private static TableNote firstStartOf(int group) {
        return TableNote.ofFirstStart("throwaway-" + group, "orders");
    }

    private static GroupTable crowdedTable() {
        Map<TableNote, Integer> crowd = IntStream.rangeClosed(1, TableNote.MAX_OF_A_KIND)
                .mapToObj(TableNoteTest::firstStartOf)
                .collect(Collectors.toMap(note -> note, note -> 3));
        return GroupTable.EMPTY
                .withNotes(Map.of(MOVED, 1, firstStartOf(0), 2), 1, true)
                .withNotes(crowd, 2, true);
    }

    @Test
    void onlyTheOldestOfItsOwnKindMakesWay() {
        GroupTable stored = GroupTable.EMPTY.withChanges(crowdedTable().changesSince(GroupTable.EMPTY));

        assertThat(List.of(MOVED, firstStartOf(0), firstStartOf(1)))
                .map(stored::numberOf)
                .containsExactly(1L, 0L, 3L);
        assertThat(stored.groups()).isEmpty();
    }

    /** A count of saves is cut down to the microseconds of that date, and this offset is larger. */
    @Test
    void aRunsStartAfterManyRecoveriesOutlastsAChangeOfKeys() {
        var start = TableNote.ofRunFrom("billing", new TopicPartition("orders", 0));
        long offset = KafkaOffsets.of(7, 5);
        long nowMillis = 1_800_000_000_000L;

        GroupTable table = GroupTable.EMPTY
                .withNotes(Map.of(start, offset), nowMillis, true)
                .writtenUnder(List.of(9L), nowMillis, nowMillis);

        assertThat(table.numberOf(start)).isEqualTo(offset);
    }

    @Test
    void aMonitorsQuestionChangesNothingInAFullTable() {
        GroupTable full = crowdedTable();

        assertThat(full.withNotes(Map.of(firstStartOf(0), 2), 3, false)).isSameAs(full);
    }

    @Test
    void aRunsStartOnlyFallsAndEndsWithItsGroup() {
        var start = TableNote.ofRunFrom("billing", new TopicPartition("orders", 0));
        GroupTable table = GroupTable.EMPTY
                .withNotes(Map.of(start, 8), 1, true)
                .withNotes(Map.of(start, 1), 2, true)
                .withNotes(Map.of(start, 9), 3, true);

        assertThat(table.withRunsOnlyOf(Set.of("billing")).numberOf(start)).isOne();
        assertThat(table.withRunsOnlyOf(Set.of("audit")).numberOf(start)).isZero();
    }

    @Test
    void firstStartsTakeNoRoomFromOffsets() {
        Map<TopicPartition, Bookmark> large = IntStream.range(0, 250)
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition("orders", index),
                        index -> new Bookmark(1, null, "x".repeat(4096))));

        GroupTable table = crowdedTable()
                .with("large", new GroupTable.Row(3, new Bookmarks(large, 0), Map.of()))
                .orElseThrow();

        assertThat(table.numberOf(MOVED)).isOne();
        assertThat(table.lostAtMillis()).isZero();
    }
}
