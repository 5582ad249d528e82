package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Limits;

/**
 * Three honest clocks are 50 ms ahead of the rest. A liar gives their nodes slices whose IDs have the longest life that those clocks
 * allow. The leaders refuse each at first, and take it when it is repeated a period later. That must not lengthen the period (P8).
 */
class IdsAtTheLongestLifeTest {
    private static final long SECOND = 1_000_000;
    private static final long AHEAD_MILLIS = 50;
    private static final int LIAR = 0;
    private static final List<Integer> LEADERS = List.of(1, 2, 3);
    private static final List<Integer> AHEAD = List.of(4, 5, 6);

    private final MemoryGroup group = new MemoryGroup(7);
    private long logged;

    @Test
    void aLiarCannotDoubleThePeriodWithThem() {
        group.createPartitions(7);
        AHEAD.forEach(member -> group.hosts.get(member).clockErrorMillis = AHEAD_MILLIS);

        for (int round = 0; round < 6; round++) {
            long expiryMillis = group.wallMillis() + AHEAD_MILLIS + Limits.MAX_PUBLISHER_ID_LIFE_MILLIS;
            for (int partition : LEADERS) {
                var relay = new Relay(group.expiringSlice(LIAR, partition, expiryMillis), true);
                AHEAD.forEach(member -> group.hosts.get(LIAR).deliver(member, relay));
            }
            logged++;
            group.runUntil(() ->
                    LEADERS.stream().allMatch(partition -> group.hosts.getLast().nextOffset(partition) == logged));
            group.runFor(SECOND / 5);
        }

        assertThat(AHEAD)
                .allSatisfy(member -> assertThat(group.hosts
                                .get(member)
                                .replica
                                .gauges()
                                .leaderGauges()
                                .periodMicros())
                        .isEqualTo(Timings.LEAST_PERIOD_MICROS));
    }
}
