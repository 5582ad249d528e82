package org.tallystick.bench.goals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.report.LatencyWindows;

class ComparisonTest {
    @Test
    void theTableHasMediansRangesAndRatiosAndHidesNoBadRun() {
        String table = Comparison.of(Stream.of(
                        "peak old p99_ms=60",
                        "peak ours p99_ms=20 sent_bytes=900",
                        "peak old p99_ms=50",
                        "peak ours p99_ms=inf sent_bytes=900",
                        "peak old p99_ms=90",
                        "peak ours p99_ms=30 sent_bytes=900")
                .map(RunLine::parse)
                .toList());

        assertThat(table.replaceAll(" +", " ").lines())
                .contains("p99_ms 60 (50 to 90) 30 (20 to infinite) 0.5", "sent_bytes - 900 -");
    }

    /** A node takes half a core and 100 microseconds a message, until the last step overloads it. */
    @Test
    void stepsGiveTheCapacityAndTellTheFixedCostFromThatOfAMessage() {
        double[] offered = IntStream.range(0, 100)
                .mapToDouble(second -> 1000 << (second / 20))
                .toArray();
        double[] cores = Arrays.stream(offered)
                .map(rate -> Math.min(1.5, 0.5 + rate / 10_000))
                .toArray();
        var latencies = new LatencyWindows();
        for (int second = 0; second < 100; second++) {
            var one = new Latencies();
            boolean isSettling = second % 20 < 10;
            one.record(second >= 80 || isSettling ? 5_000_000 : 10_000L * (second / 20 + 1));
            latencies.add(second, one.encodeFinite(), 1);
        }

        RateSteps rates = RateSteps.of(20, 100, offered, cores, latencies);

        assertThat(rates.steps()).extracting(RateSteps.Step::rate).containsExactly(2000.0, 4000.0, 8000.0, 16_000.0);
        assertThat(rates.highestRateWithin(35)).isEqualTo(4000);
        assertThat(rates.highestRateWithin(5)).isZero();
        assertThat(rates.fixedCores()).isCloseTo(0.5, within(1e-9));
        assertThat(rates.microsPerFurtherMessage()).isCloseTo(100, within(1e-6));
    }
}
