package org.tallystick.gateway.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CheckedClockTest {
    private long nowMillis = TimeUnit.DAYS.toMillis(1);
    private final CheckedClock clock = new CheckedClock(() -> nowMillis, this::nanos);

    @Test
    void itSoonBelievesItsMachineAgainOnceTheMembersClocksAreCorrected() {
        clock.onWritten(nowMillis - TimeUnit.HOURS.toMillis(2), nanos());
        assertThat(clock.needsAWrite()).isFalse();
        nowMillis += 3000;
        assertThat(clock.needsAWrite()).isTrue();

        clock.onWritten(nowMillis, nanos());
        nowMillis += TimeUnit.HOURS.toMillis(1);

        assertThat(clock.millisForTimestamps()).isEqualTo(nowMillis);
        assertThat(clock.needsAWrite()).isFalse();
    }

    private long nanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }
}
