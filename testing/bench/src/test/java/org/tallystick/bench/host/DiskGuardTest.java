package org.tallystick.bench.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskGuardTest {
    private static final long GB = 1L << 30;

    private long free = 60 * GB;
    private final DiskGuard guard = new DiskGuard(() -> free);

    private long freeWhenItStops(long bytesPerSecond) {
        for (long micros = 0; guard.check(micros) == DiskGuard.State.ROOMY; micros += 250_000) {
            free -= bytesPerSecond / 4;
        }
        return free;
    }

    @Test
    void aSlowRunMayUseNearlyAllOfTheDisk() {
        assertThat(freeWhenItStops(GB / 100)).isBetween(GB, 4 * GB);
    }

    @Test
    void aFastRunIsStoppedWithRoomLeftForWhatIsOnItsWay() {
        assertThat(freeWhenItStops(2 * GB)).isBetween(9 * GB, 15 * GB);
    }

    @Test
    void theLastMegabytesAreNeverUsed() {
        free = GB / 10;
        assertThat(guard.check(0)).isEqualTo(DiskGuard.State.FULL);
    }
}
