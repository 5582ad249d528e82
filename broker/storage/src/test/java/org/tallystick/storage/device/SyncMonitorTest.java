package org.tallystick.storage.device;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SyncMonitorTest {
    private static final long MILLIS = 1_000_000;

    private long now = -7_000 * MILLIS;
    private final SyncMonitor watch = new SyncMonitor(now);

    @Test
    void aDiskThatSlowsDownIsStrainedUntilWellAfterItRecovers() {
        sync(100, MILLIS / 2);
        assertThat(watch.isStrained(now)).isFalse();
        sync(20, 15 * MILLIS);
        assertThat(watch.areSyncsSlow(now)).isTrue();

        sync(3000, MILLIS / 2);
        assertThat(watch.areSyncsSlow(now)).isFalse();
        assertThat(watch.isStrained(now)).isTrue();
        assertThat(watch.isStrained(now + SyncMonitor.STRAIN_NANOS)).isFalse();
    }

    @Test
    void onePauseIsNoStrain() {
        sync(100, MILLIS / 2);
        sync(1, 10_000 * MILLIS);

        assertThat(watch.isStrained(now)).isFalse();
    }

    @Test
    void aDiskThatIsAlwaysSlowIsNotStrained() {
        sync(100, 15 * MILLIS);

        assertThat(watch.isStrained(now)).isFalse();
    }

    @Test
    void aDiskThatHasChangedForGoodIsForgiven() {
        sync(100, MILLIS / 2);
        sync(3 * SyncMonitor.PERIOD_NANOS / (15 * MILLIS), 15 * MILLIS);

        assertThat(watch.isStrained(now)).isFalse();
    }

    private void sync(long times, long nanos) {
        for (long i = 0; i < times; i++) {
            watch.onSynced(now, now + nanos);
            now += nanos;
        }
    }
}
