package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** This is the seed that found the bug. A change of timing can make it pass without a fix, and it then needs a story. */
@Tag("slow")
class FencedResendTest {
    @Test
    void aLoggedMessageIsNotCalledUnpublished() {
        Set<Variant> variants = Set.of(Variant.CLOCKS_APART, Variant.RECOVERIES, Variant.LOSSES, Variant.GROWTH);

        assertThat(Simulation.run(61_000_927, 1, variants, null).violation()).isNull();
    }
}
