package org.tallystick.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private final Pace pace = new Pace();

    private void acknowledge(int times, long tookMillis) {
        for (int i = 0; i < times; i++) {
            pace.onAcknowledged(tookMillis * Agenda.MILLIS);
        }
    }

    @Test
    void itFollowsSlowAcknowledgementsUpToALimit() {
        acknowledge(1, 10);
        acknowledge(100, 46);
        assertThat(pace.micros()).isBetween(2_900L, 3_000L);
        acknowledge(100, 10_000);
        assertThat(pace.micros()).isBetween(3_900L, Pace.MAX_MICROS);
    }

    @Test
    void distanceAloneDoesNotSlowItDown() {
        acknowledge(100, 200);
        assertThat(pace.micros()).isEqualTo(Pace.MIN_MICROS);
    }

    @Test
    void oneLateLeaderDoesNotSlowItDown() {
        for (int i = 0; i < 100; i++) {
            acknowledge(1, 2_000);
            assertThat(pace.micros()).isLessThan(2 * Pace.MIN_MICROS);
            acknowledge(1, 10);
        }
    }
}
