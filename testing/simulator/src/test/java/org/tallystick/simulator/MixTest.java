package org.tallystick.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MixTest {
    @Test
    void aFewHundredSeedsTryEveryPairOfVariantsAndAlwaysDrawTheSame() {
        List<Mix> mixes = drawnFrom(new Mix(1, Set.of()));

        for (Variant one : Variant.values()) {
            for (Variant other : Variant.values()) {
                assertThat(mixes).anyMatch(mix -> mix.variants().containsAll(List.of(one, other)));
            }
        }
        assertThat(mixes).extracting(Mix::groups).containsOnly(1, 2, 3);
        assertThat(drawnFrom(new Mix(1, Set.of()))).isEqualTo(mixes);
    }

    @Test
    void whatWasChosenStays() {
        assertThat(drawnFrom(new Mix(4, Set.of(Variant.LINKS))))
                .allMatch(mix -> mix.groups() == 4 && mix.variants().contains(Variant.LINKS));
    }

    private static List<Mix> drawnFrom(Mix chosen) {
        return LongStream.rangeClosed(1, 300).mapToObj(chosen::withMoreDrawnBy).toList();
    }
}
