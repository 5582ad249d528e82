package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.time.Scheduler;

class RequestPacerTest {
    private final RequestPacer requestPacer = new RequestPacer();

    private void acknowledge(int times, long tookMillis) {
        for (int i = 0; i < times; i++) {
            requestPacer.onAcknowledged(tookMillis * Scheduler.MILLIS);
        }
    }

    @Test
    void itFollowsSlowAcknowledgementsUpToALimit() {
        acknowledge(1, 10);
        acknowledge(100, 46);
        assertThat(requestPacer.micros()).isBetween(2_900L, 3_000L);
        acknowledge(100, 10_000);
        assertThat(requestPacer.micros()).isBetween(3_900L, RequestPacer.MAX_MICROS);
    }

    @Test
    void distanceAloneDoesNotSlowItDown() {
        acknowledge(100, 200);
        assertThat(requestPacer.micros()).isEqualTo(RequestPacer.MIN_MICROS);
    }

    @Test
    void oneLateLeaderDoesNotSlowItDown() {
        for (int i = 0; i < 100; i++) {
            acknowledge(1, 2_000);
            assertThat(requestPacer.micros()).isLessThan(2 * RequestPacer.MIN_MICROS);
            acknowledge(1, 10);
        }
    }
}
