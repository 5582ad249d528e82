package org.tallystick.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.Bookmarks;
import org.tallystick.client.model.Bookmarks.Bookmark;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.ledger.log.Limits;

class GroupTableTest {
    private GroupTable table = GroupTable.decode(null);

    private static Bookmarks at(long offset) {
        return Bookmarks.NONE.with(Map.of(new TopicPartition("orders", 0), new Bookmark(offset, null, "")));
    }

    private void certifyOnDay(int day) {
        table = GroupTable.following(
                new Register.Version(1, 0, Duration.ofDays(day).toMillis(), 0, table.encode()));
    }

    @Test
    void aGroupIsKeptForThirtyDaysAfterItsOwnLastCommit() {
        table.put("throwaway", at(1));
        table.put("billing", at(1));
        certifyOnDay(100);
        table.put("billing", at(2));
        certifyOnDay(130);
        assertThat(table.get("throwaway")).isEqualTo(at(1));

        certifyOnDay(131);

        assertThat(table.groups()).containsExactly("billing");
        assertThat(table.get("billing")).isEqualTo(at(2));
    }

    @Test
    void aFullTableKeepsItsGroupsAndRefusesNewOnesUntilTimeMakesRoom() {
        table.put("billing", at(1));
        int runs = 0;
        while (runs < Limits.MIB && table.put("run-" + runs, at(1))) {
            runs++;
        }
        assertThat(table.encode().length).isBetween(Limits.MIB - 100, Limits.MIB);
        certifyOnDay(100);

        assertThat(table.put("run-" + runs, at(1))).isFalse();
        assertThat(table.put("billing", at(2))).isTrue();
        assertThat(table.groups()).hasSize(runs + 1);

        certifyOnDay(131);
        assertThat(table.put("run-" + runs, at(1))).isTrue();
    }
}
