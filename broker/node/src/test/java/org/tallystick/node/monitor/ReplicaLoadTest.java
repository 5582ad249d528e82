package org.tallystick.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class ReplicaLoadTest {
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final Counter busySeconds = meters.counter("replica.busy");
    private long nowMicros;
    private final ReplicaLoad load = new ReplicaLoad(meters, () -> nowMicros);

    @Test
    void twoMinutesOfCatchingUpAreNoLoadButThreeOfWorkAre() {
        assertThat(percentAfter(120, 1.0)).isZero();
        assertThat(percentAfter(300, 0.2)).isEqualTo(20);
        assertThat(percentAfter(120, 1.0)).isEqualTo(20);
        assertThat(percentAfter(300, 0.2)).isEqualTo(20);
        assertThat(percentAfter(180, 0.65)).isEqualTo(65);
    }

    private double percentAfter(int seconds, double busyShare) {
        for (int i = 0; i < seconds / 10; i++) {
            nowMicros += 10_000_000;
            busySeconds.increment(10 * busyShare);
            load.step();
        }
        return meters.get(ReplicaLoad.PERCENT).gauge().value();
    }
}
