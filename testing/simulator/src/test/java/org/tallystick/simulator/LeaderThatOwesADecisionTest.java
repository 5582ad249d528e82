package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tallystick.knownbugs.KnownBug;

/** A seed changes its meaning with the code. If this one passes after another change, script its story and keep the mark. */
class LeaderThatOwesADecisionTest {
    /** The insurer has attested a decision that still lacks its certificate, and so takes no slices when it comes to lead. */
    @Test
    @KnownBug("NEW-PROGRESS-21")
    void itIsNotAccused() {
        Set<Variant> variants = Set.of(Variant.LOSSES, Variant.ROSTERS, Variant.EXPIRING_IDS, Variant.REGISTERS);

        assertThat(Simulation.run(14_700_261, 1, variants, null).violation()).isNull();
    }
}
