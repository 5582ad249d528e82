package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EscalationsTest {
    private final Escalations escalations = new Escalations(2);

    private long grantedAfterLatenessOf(int... leaders) {
        IntStream.of(leaders).forEach(escalations::onLate);
        escalations.onSweep();
        escalations.onStep();
        return IntStream.range(0, 1000).filter(_ -> escalations.tryTake()).count();
    }

    @Test
    void onlyLatenessThatLiarsAloneCannotCauseIsRationed() {
        assertThat(grantedAfterLatenessOf(1, 6, 6)).isEqualTo(1000);
        assertThat(grantedAfterLatenessOf(1, 2, 6)).isBetween(1L, 10L);
        assertThat(grantedAfterLatenessOf(2)).isEqualTo(1000);
    }
}
