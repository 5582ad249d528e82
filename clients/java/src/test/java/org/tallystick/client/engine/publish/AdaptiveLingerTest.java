package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.time.Scheduler;

class AdaptiveLingerTest {
    private final AdaptiveLinger adaptiveLinger = new AdaptiveLinger();

    private void acknowledge(int times, long tookMillis) {
        for (int i = 0; i < times; i++) {
            adaptiveLinger.onAcknowledged(tookMillis * Scheduler.MILLIS);
        }
    }

    @Test
    void itFollowsAQueueUpToALimitAndEndsWithIt() {
        acknowledge(1, 10);
        acknowledge(100, 270);
        assertThat(adaptiveLinger.micros()).isBetween(99_000L, 100_000L);
        acknowledge(100, 10_000);
        assertThat(adaptiveLinger.micros()).isBetween(249_000L, AdaptiveLinger.MAX_MICROS);
        acknowledge(1, 30);
        assertThat(adaptiveLinger.micros()).isZero();
    }

    @Test
    void distanceIsNoQueue() {
        acknowledge(1, 200);
        acknowledge(100, 250);
        assertThat(adaptiveLinger.micros()).isZero();
    }

    @Test
    void oneLateLeaderCostsTheOthersAFewMillisecondsAtMost() {
        for (int i = 0; i < 100; i++) {
            acknowledge(1, 10);
            acknowledge(1, 2_000);
            assertThat(adaptiveLinger.micros()).isLessThan(10 * Scheduler.MILLIS);
        }
    }
}
