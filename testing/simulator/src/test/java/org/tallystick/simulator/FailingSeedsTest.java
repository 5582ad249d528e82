package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

/** Seeds that fail, and are not yet stories. A seed changes its meaning with the code, so one that begins to pass shows no fix. */
class FailingSeedsTest {
    @Test
    @KnownBug("NEW-PROGRESS-14")
    void noHonestMemberIsAccusedAfterTheStorm() {
        assertThat(Simulation.run(8_100_041, 1, null).violation()).isNull();
    }

    @Test
    @KnownBug("NEW-SIM-11")
    void questionsThatWaitThroughALongOutageCostLittle() {
        assertThat(Simulation.run(8_100_481, 1, null).violation()).isNull();
    }

    @Test
    @KnownBug("NEW-SIM-12")
    void aRecoveryAmongChangesOfTheRosterCanBeEnacted() {
        var variants = Set.of(Variant.RECOVERIES, Variant.AMNESIA, Variant.ROSTERS);

        assertThat(Simulation.run(8_300_263, 2, variants, null).violation()).isNull();
    }
}
