package org.tallystick.consensus.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LateSliceLimiterTest {
    private final LateSliceLimiter lateSliceLimiter = new LateSliceLimiter(2);

    private long grantedAfterLatenessOf(int... leaders) {
        IntStream.of(leaders).forEach(lateSliceLimiter::onLate);
        lateSliceLimiter.onSweep();
        lateSliceLimiter.onStep();
        return IntStream.range(0, 1000).filter(_ -> lateSliceLimiter.tryTake()).count();
    }

    @Test
    void onlyLatenessThatLiarsAloneCannotCauseIsRationed() {
        assertThat(grantedAfterLatenessOf(1, 6, 6)).isEqualTo(1000);
        assertThat(grantedAfterLatenessOf(1, 2, 6)).isBetween(1L, 10L);
        assertThat(grantedAfterLatenessOf(2)).isEqualTo(1000);
    }
}
