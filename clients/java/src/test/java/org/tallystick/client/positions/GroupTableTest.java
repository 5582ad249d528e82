package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.PositionWarning.Reason;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;

class GroupTableTest {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final String NOTE = "n".repeat(1000);

    private GroupTable table = GroupTable.EMPTY;

    private static long day(int day) {
        return Duration.ofDays(day).toMillis();
    }

    private boolean commit(String group, TopicPartition partition, long offset, int day) {
        Optional<GroupTable> after = new GroupPositions(group, table, GroupTable.EMPTY)
                .afterCommit(Map.of(partition, Optional.of(new Bookmark(offset, null, NOTE))), day(day));
        table = after.orElse(table);
        return after.isPresent();
    }

    private int fillOn(int day) {
        int runs = 0;
        while (runs < Limits.MIB && commit("run-" + runs, ORDERS, 1, day)) {
            runs++;
        }
        return runs;
    }

    @Test
    void anIdleGroupIsKeptWhileThereIsRoom() {
        commit("quarterly", ORDERS, 1, 100);
        commit("billing", ORDERS, 2, 200);

        assertThat(table.get("quarterly").byPartition()).containsEntry(ORDERS, new Bookmark(1, null, NOTE));
        assertThat(table.lostAtMillis()).isZero();
    }

    @Test
    void aFullTableKeepsItsGroupsAndRefusesNewOnesUntilTimeMakesRoom() {
        commit("billing", ORDERS, 1, 100);
        commit("quiet", ORDERS, 1, 100);
        int runs = fillOn(100);
        assertThat(runs).isBetween(Limits.MIB / 1100, Limits.MIB / 1000);

        assertThat(commit("run-" + runs, ORDERS, 1, 131)).isFalse();
        assertThat(commit("billing", ORDERS, 2, 131)).isTrue();
        assertThat(table.groups()).hasSize(runs + 2);

        table = table.withUseOf(Set.of("quiet"), day(131));
        assertThat(commit("run-" + runs, ORDERS, 1, 132)).isTrue();
        assertThat(table.groups()).containsExactly("billing", "quiet", "run-" + runs);
        assertThat(table.lostAtMillis()).as("the loss is noted").isEqualTo(day(132));
    }

    @Test
    void aCommitThatChangesNothingLeavesTheVeryTable() {
        commit("billing", ORDERS, 1, 100);
        GroupTable before = table;

        commit("billing", ORDERS, 1, 101);

        assertThat(table).isSameAs(before);
    }

    @Test
    void aPositionNamesEveryKeyThatHasHeldItUntilThePresentOneSavesIt() {
        var other = new TopicPartition("orders", 1);
        commit("billing", ORDERS, 1, 100);
        commit("billing", other, 1, 100);
        table = table.writtenUnder(List.of(7L), day(100), day(100));
        commit("billing", other, 1, 100);
        table = table.writtenUnder(List.of(8L), day(100), day(100));

        GroupTable.Row stored = GroupTable.EMPTY
                .withChanges(table.changesSince(GroupTable.EMPTY))
                .row("billing");

        assertThat(stored.formerKeysOf(ORDERS)).containsExactly(7L, 8L);
        assertThat(stored.formerKeysOf(other)).containsExactly(8L);
    }

    @Test
    void aPossibleLossCountsForThirtyDaysWhateverTimeAnotherKeyHasWritten() {
        GroupTable taken = GroupTable.EMPTY.withLossAt(day(9_000)).writtenUnder(List.of(7L), day(100), day(100));
        GroupTable stored = GroupTable.EMPTY.withChanges(taken.changesSince(GroupTable.EMPTY));
        var positions = new GroupPositions("billing", stored, GroupTable.EMPTY);

        assertThat(List.of(Reason.EXPIRED, Reason.REVOKED_KEY))
                .allMatch(reason -> positions.hasRecentLoss(reason, day(129)))
                .noneMatch(reason -> positions.hasRecentLoss(reason, day(131)));
    }

    @Test
    void aDeletedGroupGivesAllItsRoomBack() {
        commit("billing", ORDERS, 1, 100);
        for (int run = 0; run < 5000; run++) {
            String group = "r".repeat(250) + run;
            assertThat(commit(group, ORDERS, 1, 100)).as("run %d", run).isTrue();
            table = new GroupPositions(group, table, GroupTable.EMPTY)
                    .afterCommit(Map.of(ORDERS, Optional.empty()), day(100))
                    .orElseThrow();
        }

        assertThat(table.groups()).containsExactly("billing");
        assertThat(table.lostAtMillis()).isZero();
    }
}
