package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.roster.LeaderSchedule;

class SuccessionTest {
    @Test
    void anyFullTurnOfViewsVisitsEachMemberOnce() {
        for (int size : List.of(4, 5, 7, 10, 31)) {
            for (int partition = 0; partition < 2000; partition++) {
                var leaders = new HashSet<Integer>();
                for (long view = 3; view < 3 + size; view++) {
                    leaders.add(LeaderSchedule.leader(partition, view, size));
                }
                assertThat(leaders).hasSize(size).allMatch(leader -> leader >= 0 && leader < size);
            }
        }
    }

    @Test
    void aFailedMembersPartitionsSpreadEvenlyOverTheRest() {
        int[] inherited = new int[7];
        IntStream.range(0, 6000)
                .filter(partition -> LeaderSchedule.leader(partition, 0, 7) == 4)
                .forEach(partition -> inherited[LeaderSchedule.leader(partition, 1, 7)]++);
        assertThat(inherited[4]).isZero();
        assertThat(Arrays.stream(inherited).filter(count -> count >= 140 && count <= 145))
                .hasSize(6);
    }
}
