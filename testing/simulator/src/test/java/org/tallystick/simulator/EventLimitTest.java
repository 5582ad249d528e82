package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallystick.simulator.world.World;

/** NEW-SIM-16. The limit on a run's events is what catches a flood of messages, so it grows only for the largest exchanges. */
class EventLimitTest {
    @ParameterizedTest
    @CsvSource({"4, 5000000", "20, 5000000", "30, 7500000"})
    void aFloodEndsTheRun(int nodes, long events) {
        var world = new World(1, null);
        world.allowEventsFor(nodes);
        long[] run = {0};
        world.repeat(1, () -> true, () -> run[0]++);

        assertThatThrownBy(() -> world.runFor(1_000 * World.SECOND)).hasMessageContaining("out of hand");

        assertThat(run[0]).isEqualTo(events);
    }
}
