package org.tallystick.node.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.tallystick.node.work.Worker;

/** How much of the last five minutes a group's replica has usually worked. It is a median, so a start or a burst does not show. */
public final class ReplicaLoad {
    /** The gauge, and so the counter in a status report. */
    public static final String PERCENT = "replica.usual-percent";

    public static final String ADVICE = "Grow its busiest topics into other groups, with `tally topic grow --spread`."
            + " If all groups are as full, add one. If the machine's cores are full too, move a group to another.";

    /** Its work comes in bursts that each round waits for, so a replica gives way before 80. */
    private static final int NEARLY_FULL_PERCENT = 60;

    private static final Duration STEP = Duration.ofSeconds(10);
    private static final int STEPS = 30;

    private final Counter busySeconds;
    private final LongSupplier nowMicros;
    private final long[] percents = new long[STEPS];
    private int next;
    private double lastBusySeconds;
    private long lastMicros;
    private volatile long usualPercent;

    public ReplicaLoad(MeterRegistry meters, LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
        lastMicros = nowMicros.getAsLong();
        busySeconds = meters.get("replica.busy").counter();
        Gauge.builder(PERCENT, () -> usualPercent).register(meters);
    }

    /** What to tell an operator, if a replica that works so much is nearly full. */
    public static Optional<String> warningAt(long percent) {
        return percent < NEARLY_FULL_PERCENT
                ? Optional.empty()
                : Optional.of("The replica works " + Math.min(percent, 100)
                        + "% of the time, and falls behind from about 75%.");
    }

    public void start(Worker timer) {
        timer.every(STEP, this::step);
    }

    void step() {
        double busy = busySeconds.count();
        long now = nowMicros.getAsLong();
        percents[next] = Math.round(100e6 * (busy - lastBusySeconds) / Math.max(1, now - lastMicros));
        next = (next + 1) % STEPS;
        lastBusySeconds = busy;
        lastMicros = now;
        long[] sorted = percents.clone();
        Arrays.sort(sorted);
        usualPercent = sorted[STEPS / 2];
    }
}
