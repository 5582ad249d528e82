package org.tallystick.client.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.client.engine.time.Scheduler;

class SendWindowTest {
    private final SendWindow window = new SendWindow();

    @Test
    void itShrinksWhileSlicesQueueAndRecoversAfterwards() {
        acknowledge(1, 10);
        acknowledge(200, 600);
        assertThat(window.bytes()).isEqualTo(SendWindow.MIN_BYTES);

        acknowledge(200, 10);
        assertThat(window.bytes()).isEqualTo(SendWindow.MAX_BYTES);
    }

    @Test
    void distanceIsNoQueue() {
        acknowledge(1, 400);
        acknowledge(200, 600);

        assertThat(window.bytes()).isEqualTo(SendWindow.MAX_BYTES);
    }

    @Test
    void twoSlowLeadersOfSevenDoNotCloseIt() {
        for (int round = 0; round < 100; round++) {
            acknowledge(2, 900);
            acknowledge(5, 10);
        }

        assertThat(window.bytes()).isEqualTo(SendWindow.MAX_BYTES);
    }

    private void acknowledge(int slices, long millis) {
        for (int i = 0; i < slices; i++) {
            window.onAcknowledged(64 * 1024, millis * Scheduler.MILLIS);
        }
    }
}
