package org.tallystick.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The load and the faults of one run. Times are seconds from its start.
 *
 * @param retention how long messages must stay readable, or null for ever
 * @param rttMs one number per member, or empty for no delay
 */
public record Workload(
        long seed,
        double scale,
        double clientScale,
        double seconds,
        double warmup,
        double timeout,
        @Nullable Double retention,
        List<Double> rttMs,
        List<StreamSpec> streams,
        List<FaultSpec> faults) {
    public static final int MEMBERS = 7;

    public Workload withScales(double newScale, double newClientScale) {
        return new Workload(
                seed, newScale, newClientScale, seconds, warmup, timeout, retention, rttMs, streams, faults);
    }

    /** When the run ends at the latest. */
    public long deadlineMicros() {
        return micros(seconds + timeout);
    }

    /** Applies {@code client_scale} to a number of clients, rounding up. */
    public int scaledClients(int count) {
        // In decimal, because 100 * 0.07 is a little over 7 in binary and would round up to 8.
        return java.math.BigDecimal.valueOf(clientScale)
                .multiply(java.math.BigDecimal.valueOf(count))
                .setScale(0, java.math.RoundingMode.CEILING)
                .intValueExact();
    }

    public static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }
}
