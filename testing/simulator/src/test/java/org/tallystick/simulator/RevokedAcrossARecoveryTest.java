package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** This is the seed that found CLIENT-1401. {@link RevokedBeforeARecoveryTest} has the story. */
@Tag("slow")
class RevokedAcrossARecoveryTest {
    @Test
    void itsMessagesGetAnOutcome() {
        Set<Variant> variants =
                Set.of(Variant.POLITICS, Variant.CLOCKS_APART, Variant.EXPIRING_IDS, Variant.RECOVERIES, Variant.COLD);

        assertThat(Simulation.run(58_000_068, 1, variants, null).violation()).isNull();
    }
}
