package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The seed that found NEW-PROGRESS-22. A change of timing can make it pass without a fix, so a story has the mark. */
@Tag("slow")
class FollowerWithoutRoomTest {
    @Test
    void itDoesNotAccuseTheLeaderOverASliceThatWasProposed() {
        Set<Variant> variants = Set.of(Variant.AMNESIA, Variant.CLOCKS_APART, Variant.RECOVERIES);

        assertThat(Simulation.run(23_001_290, 1, variants, null).violation()).isNull();
    }
}
