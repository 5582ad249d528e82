package org.tallystick.node.console;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallystick.node.monitor.HealthSampler;
import org.tallystick.node.work.Worker;
import org.tallystick.serving.Serving;

/** The last five minutes of this node's traffic, second by second, so that the console opens with full plots. */
public final class TrafficHistory {
    private static final int SECONDS_KEPT = 300;
    private static final int MAX_AGES_PER_SECOND = 1024;

    /**
     * A time is null if there was nothing to measure.
     *
     * @param batchMedianMillis from a batch's proposal, by its leader's clock, to its certificate here
     * @param clientMeanMillis from a slice's admission at this node to its certificate
     */
    record Second(
            long atMillis,
            double messages,
            double leaderChanges,
            @Nullable Long batchMedianMillis,
            @Nullable Long batchP99Millis,
            @Nullable Double clientMeanMillis) {}

    private record Totals(long atNanos, long records, long leaderChanges, long waitMicros, long slicesTimed) {}

    private final Serving serving;
    private final HealthSampler healthSampler;
    private final ArrayDeque<Second> seconds = new ArrayDeque<>();
    private final long[] agesMillis = new long[MAX_AGES_PER_SECOND];
    private int ages;
    private volatile long records;
    private Totals before = new Totals(System.nanoTime(), 0, 0, 0, 0);

    public TrafficHistory(Serving serving, HealthSampler healthSampler) {
        this.serving = serving;
        this.healthSampler = healthSampler;
    }

    public void start(Worker timer, MeterRegistry meters) {
        FunctionCounter.builder("messages.certified", this, history -> history.records)
                .register(meters);
        Gauge.builder("messages.recent-rate", this, TrafficHistory::recentRate).register(meters);
        timer.every(Duration.ofSeconds(1), this::endSecond);
    }

    /** On the replica's thread. It samples one batch a turn, so its cost does not grow with the traffic. */
    public void afterTurn() {
        if (serving.certifiedRecords() == records) {
            return;
        }
        records = serving.certifiedRecords();
        long ageMillis = Math.max(0, System.currentTimeMillis() - serving.latestBatchMillis());
        synchronized (this) {
            agesMillis[ages++ % MAX_AGES_PER_SECOND] = ageMillis;
        }
    }

    /** The median, so that catching up does not pass for load. */
    private synchronized double recentRate() {
        return seconds.stream()
                .mapToDouble(Second::messages)
                .sorted()
                .skip(seconds.size() / 2)
                .findFirst()
                .orElse(0);
    }

    synchronized List<Second> since(long millis) {
        return seconds.stream().filter(second -> second.atMillis > millis).toList();
    }

    private void endSecond() {
        Map<String, Long> counters = serving.counters();
        var now = new Totals(
                System.nanoTime(),
                records,
                healthSampler.status().leaderChanges(),
                counters.getOrDefault("clients.wait-micros", 0L),
                counters.getOrDefault("clients.slices-timed", 0L));
        double elapsedSeconds = (now.atNanos - before.atNanos) / 1e9;
        long timed = now.slicesTimed - before.slicesTimed;
        long[] sorted = takeAges();
        Arrays.sort(sorted);
        keep(new Second(
                System.currentTimeMillis(),
                (now.records - before.records) / elapsedSeconds,
                (now.leaderChanges - before.leaderChanges) / elapsedSeconds,
                sorted.length == 0 ? null : sorted[sorted.length / 2],
                sorted.length == 0 ? null : sorted[sorted.length * 99 / 100],
                timed == 0 ? null : (now.waitMicros - before.waitMicros) / 1e3 / timed));
        before = now;
    }

    private synchronized long[] takeAges() {
        long[] taken = Arrays.copyOf(agesMillis, Math.min(ages, MAX_AGES_PER_SECOND));
        ages = 0;
        return taken;
    }

    private synchronized void keep(Second second) {
        seconds.add(second);
        if (seconds.size() > SECONDS_KEPT) {
            seconds.remove();
        }
    }
}
