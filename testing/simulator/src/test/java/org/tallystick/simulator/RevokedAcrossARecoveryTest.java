package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

/** This is the seed that found the bug. A change of timing can make it pass without a fix, and it then needs a story. */
@Tag("slow")
class RevokedAcrossARecoveryTest {
    @Test
    @KnownBug("CLIENT-1401")
    void itsMessagesGetAnOutcome() {
        Set<Variant> variants =
                Set.of(Variant.POLITICS, Variant.CLOCKS_APART, Variant.EXPIRING_IDS, Variant.RECOVERIES, Variant.COLD);

        assertThat(Simulation.run(58_000_068, 1, variants, null).violation()).isNull();
    }
}
