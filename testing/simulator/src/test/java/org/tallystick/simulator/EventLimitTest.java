package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.simulator.world.World;

/** NEW-SIM-16. The budget of events is what catches a flood of messages. A run must not use it up merely by being long. */
class EventLimitTest {
    private static final long MINUTE = 60 * World.SECOND;

    private final World world = new World(1, null);

    @ParameterizedTest
    @CsvSource({"4, 1, 400000", "7, 2, 2450000", "10, 2, 5000000", "10, 3, 7500000"})
    void aFloodEndsTheRun(int members, int groups, long events) {
        world.allowEventsFor(members, groups);

        assertThat(eventsOfAFlood()).isEqualTo(events);
    }

    @Test
    void aFloodEndsAStory() {
        assertThat(eventsOfAFlood()).isEqualTo(5_000_000);
    }

    /** Seed 9300039 had this size and this rate. */
    @Test
    void aSteadyRunMayBeLongAndSavesNothingUpForAFlood() {
        world.allowEventsFor(7, 2);
        world.repeat(World.SECOND / 14_000, () -> world.nowMicros() < 10 * MINUTE, () -> {});
        world.runFor(11 * MINUTE);

        assertThat(eventsOfAFlood()).isEqualTo(2_450_000);
    }

    private long eventsOfAFlood() {
        long[] run = {0};
        world.repeat(1, () -> true, () -> run[0]++);
        assertThatThrownBy(() -> world.runFor(1_000 * World.SECOND)).hasMessageContaining("out of hand");
        return run[0];
    }
}
