package org.tallystick.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendIntervalTest {
    private final SendInterval sendInterval = new SendInterval(8_000);
    private long now;

    @Test
    void itLengthensWhileTurnsBeginLateAndThenRecovers() {
        takeTurns(500, 500);
        assertThat(sendInterval.micros()).isEqualTo(8_000);

        takeTurns(500, 900);
        assertThat(sendInterval.micros()).isEqualTo(14_000);

        takeTurns(500, 50_000);
        assertThat(sendInterval.micros()).isEqualTo(24_000);

        takeTurns(500, 0);
        assertThat(sendInterval.micros()).isEqualTo(8_000);
    }

    @Test
    void oneLongPauseDoesNotLengthenIt() {
        takeTurns(1, 2_000_000);
        assertThat(sendInterval.micros()).isEqualTo(8_000);
    }

    @Test
    void aBurstOfHalfASecondLengthensItLittle() {
        takeTurns(100, 4_000);
        assertThat(sendInterval.micros()).isEqualTo(12_000);
    }

    private void takeTurns(int count, long lateMicros) {
        for (int i = 0; i < count; i++) {
            sendInterval.onTurnEnded(now + 1_000);
            now += 1_000 + lateMicros;
            sendInterval.onTurnBegun(now);
        }
    }
}
