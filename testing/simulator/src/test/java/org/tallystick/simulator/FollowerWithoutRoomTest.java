package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

/** This is the seed that found the bug. A change of timing can make it pass without a fix, and it then needs a story. */
@Tag("slow")
class FollowerWithoutRoomTest {
    @Test
    @KnownBug("NEW-PROGRESS-22")
    void itDoesNotAccuseTheLeaderOverASliceThatWasProposed() {
        Set<Variant> variants = Set.of(Variant.AMNESIA, Variant.CLOCKS_APART, Variant.RECOVERIES);

        assertThat(Simulation.run(23_001_290, 1, variants, null).violation()).isNull();
    }
}
