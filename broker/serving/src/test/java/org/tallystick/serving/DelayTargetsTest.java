package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayTargetsTest {
    private static final long SECOND = 1_000_000;

    @Test
    void onceSyncsTakeASecondRatesAreMeasuredOverMoreThanOneClumpOfCertificates() {
        var targets = new DelayTargets();
        targets.add(5_000, 0, 0);

        targets.add(SECOND, 0, SECOND);
        targets.add(SECOND, 0, 2 * SECOND);

        assertThat(targets.usualMicros()).isEqualTo(5_000);
        assertThat(targets.memoryMicros()).isGreaterThan(SECOND);
    }
}
