package org.tallystick.faults.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DelayLineTest {
    @Test
    void nothingArrivesEarlyOrOvertakesOnceTheDelayIsLifted() throws Exception {
        try (var timer = Executors.newSingleThreadScheduledExecutor()) {
            var line = new DelayLine(timer, 0);
            List<Integer> arrived = Collections.synchronizedList(new ArrayList<>());
            var lastAt = new CompletableFuture<Long>();
            long delay = TimeUnit.MILLISECONDS.toNanos(50);
            long start = System.nanoTime();

            IntStream.range(0, 1_000).forEach(i -> line.run(i < 500 ? delay : 0, () -> arrived.add(i)));
            line.run(0, () -> lastAt.complete(System.nanoTime()));

            assertThat(lastAt.get(1, TimeUnit.MINUTES) - start).isGreaterThanOrEqualTo(delay);
            assertThat(arrived).hasSize(1_000).isSorted();
        }
    }
}
