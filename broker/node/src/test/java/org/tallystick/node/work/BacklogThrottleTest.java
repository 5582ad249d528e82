package org.tallystick.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.log.Limits;

class BacklogThrottleTest {
    private final BacklogThrottle pace = new BacklogThrottle(32, 0);
    private long nowNanos;

    /** Tries to read 512 MiB in one second, while live batches of 1 KiB come at the given rate. */
    private long mibReadInASecond(int liveBatchesPerTick) {
        long bytes = 0;
        for (int tick = 0; tick < 1024; tick++) {
            nowNanos += 1_000_000_000 / 1024;
            pace.onLive(liveBatchesPerTick, (long) liveBatchesPerTick * Limits.KIB);
            if (pace.mayRead(nowNanos)) {
                pace.onRead(512 * Limits.KIB);
                bytes += 512 * Limits.KIB;
            }
        }
        return bytes / Limits.MIB;
    }

    @Test
    void catchUpIsHeldBackOnlyWhileThereIsLiveTrafficAndAlwaysOutrunsIt() {
        assertThat(mibReadInASecond(0)).isEqualTo(512);

        mibReadInASecond(20);
        assertThat(mibReadInASecond(20)).isBetween(32 + 2 * 20 - 1L, 32 + 2 * 20 + 1L);

        mibReadInASecond(0);
        assertThat(mibReadInASecond(0)).isEqualTo(512);
    }
}
