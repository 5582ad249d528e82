package org.tallystick.bench.workload;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;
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
    /** Seven, unless {@code TALLY_BENCH_MEMBERS} asks for fewer, to leave a machine's cores to its clients. */
    public static final int MEMBERS =
            Math.clamp(Integer.parseInt(System.getenv().getOrDefault("TALLY_BENCH_MEMBERS", "7")), 4, 7);

    public static final List<Integer> ALL_MEMBERS =
            IntStream.range(0, MEMBERS).boxed().toList();

    public Workload withScales(double newScale, double newClientScale) {
        return new Workload(
                seed, newScale, newClientScale, seconds, warmup, timeout, retention, rttMs, streams, faults);
    }

    public boolean hasLiars() {
        return faults.stream().anyMatch(fault -> fault.action().isLie());
    }

    /** The members that never lie. If each has its turn at lying then all of them, as the lies end with the load. */
    public List<Integer> honestMembers() {
        List<Integer> honest = ALL_MEMBERS.stream()
                .filter(member -> faults.stream()
                        .noneMatch(fault ->
                                fault.action().isLie() && fault.members().contains(member)))
                .toList();
        return honest.isEmpty() ? ALL_MEMBERS : honest;
    }

    /** When the run ends at the latest. */
    public long deadlineMicros() {
        return micros(seconds + timeout);
    }

    /** Applies {@code client_scale} to a number of clients, rounding up. */
    public int scaledClients(int count) {
        // In decimal, because 100 * 0.07 is a little over 7 in binary and would round up to 8.
        return BigDecimal.valueOf(clientScale)
                .multiply(BigDecimal.valueOf(count))
                .setScale(0, RoundingMode.CEILING)
                .intValueExact();
    }

    public static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }
}
