package org.tallystick.node.stages;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/**
 * Keeps what was timed: in histograms for Prometheus, and second by second for the last five minutes, with finer percentiles and each
 * second's slowest slices. It has no timer: whoever comes first in a new second closes the old one. Thread-safe.
 */
public final class StageTimes {
    private static final int SECONDS_KEPT = 300;
    private static final int SLOWEST_PER_SECOND = 3;

    /** What ended in the second that began at {@code atMillis}. A stage that nothing passed through is left out. */
    public record Second(long atMillis, Map<Stage, Percentiles> stages, List<TracedSlice> slowest) {}

    /** @param count of the samples, and not of all that passed through the stage */
    public record Percentiles(long count, long p50Micros, long p99Micros, long maxMicros) {
        Percentiles(Histogram all) {
            this(all.getTotalCount(), all.getValueAtPercentile(50), all.getValueAtPercentile(99), all.getMaxValue());
        }
    }

    /**
     * One slice's way through its home.
     *
     * @param atMillis when it ended
     * @param firstLeader to whom it was relayed, in {@code firstView}
     * @param leader who led the partition when it ended, in {@code view}
     * @param isAcknowledged false if the node stopped following it, because it was among the oldest of too many that wait
     * @param stageMicros in their order. A stage is left out if the node did not see it begin
     */
    public record TracedSlice(
            long atMillis,
            int partition,
            long firstView,
            int firstLeader,
            long view,
            int leader,
            boolean isAcknowledged,
            long totalMicros,
            Map<Stage, Long> stageMicros) {
        public static final Comparator<TracedSlice> SLOWEST_FIRST =
                Comparator.comparingLong(TracedSlice::totalMicros).reversed();
    }

    private record Meter(Timer sinceStart, Histogram thisSecond) {}

    private final LongSupplier dateMillis;
    private final Map<Stage, Meter> meters = new EnumMap<>(Stage.class);
    private final ArrayDeque<Second> seconds = new ArrayDeque<>();
    private final List<TracedSlice> slowest = new ArrayList<>();
    private long presentSecond;

    public StageTimes(MeterRegistry registry, LongSupplier dateMillis) {
        this.dateMillis = dateMillis;
        for (Stage stage : Stage.values()) {
            // The alerts and the counters know the sync by the disk's name.
            Timer timer = stage == Stage.SYNC
                    ? registry.timer("disk.sync")
                    : registry.timer("stage", "stage", stage.toString());
            meters.put(stage, new Meter(timer, new Histogram(2)));
        }
    }

    public synchronized void record(Stage stage, long micros) {
        closeSecondIfOver();
        add(stage, micros);
    }

    synchronized void record(TracedSlice slice) {
        closeSecondIfOver();
        add(Stage.TOTAL, slice.totalMicros);
        slice.stageMicros.forEach(this::add);
        slowest.add(slice);
        slowest.sort(TracedSlice.SLOWEST_FIRST);
        if (slowest.size() > SLOWEST_PER_SECOND) {
            slowest.removeLast();
        }
    }

    private void add(Stage stage, long micros) {
        Meter meter = Objects.requireNonNull(meters.get(stage));
        meter.sinceStart.record(micros, TimeUnit.MICROSECONDS);
        meter.thisSecond.recordValue(micros);
    }

    /** The seconds that are over, and began after that time. */
    public synchronized List<Second> since(long millis) {
        closeSecondIfOver();
        return seconds.stream().filter(second -> second.atMillis > millis).toList();
    }

    private void closeSecondIfOver() {
        long now = dateMillis.getAsLong() / 1000;
        if (now == presentSecond) {
            return;
        }
        var stages = new EnumMap<Stage, Percentiles>(Stage.class);
        meters.forEach((stage, meter) -> {
            if (meter.thisSecond.getTotalCount() > 0) {
                stages.put(stage, new Percentiles(meter.thisSecond));
                meter.thisSecond.reset();
            }
        });
        if (!stages.isEmpty()) {
            seconds.add(new Second(presentSecond * 1000, stages, List.copyOf(slowest)));
        }
        slowest.clear();
        presentSecond = now;
        // If the clock was set back, what now lies ahead goes too. So the seconds stay in order, and bounded.
        seconds.removeIf(second -> second.atMillis / 1000 < now - SECONDS_KEPT || second.atMillis / 1000 >= now);
    }
}
