package org.tallystick.bench.goals;

import java.util.List;
import java.util.stream.DoubleStream;

/**
 * The search for the highest rate that one side holds. It doubles or halves the scale until it has a run on each side of the
 * limit, and then closes in. A scale is ours only if every run at it held, and Kafka's if any did.
 *
 * @param runs all of the goal's, on every side
 */
record RateSearch(Side side, List<RunLine> runs, double p99Ms) {
    static final double P99_MS = 100;
    /** Kafka may be as slow as the workload's timeout allows, so long as it does not keep falling behind. */
    private static final double KAFKA_P99_MS = 30_000;
    /** A backlog that builds steadily from the start grows by about 1.8. */
    private static final double TOLERATED_GROWTH = 1.25;
    /** Scales closer than this are within the noise, so the lower is repeated instead. */
    private static final double FINEST_STEP = 1.15;

    RateSearch(Side side, List<RunLine> runs) {
        this(side, runs, P99_MS);
    }

    boolean held(RunLine run) {
        boolean isWhole = run.get("failed") + run.get("undelivered") + run.get("violations") + run.get("problems") == 0;
        return isWhole
                && (side == Side.KAFKA_FSYNC
                        ? run.get("growth") <= TOLERATED_GROWTH && run.get("p99_ms") <= KAFKA_P99_MS
                        : run.get("p99_ms") < p99Ms);
    }

    private boolean isHeld(double scale) {
        List<RunLine> atScale =
                own().stream().filter(run -> run.get("scale") == scale).toList();
        return side == Side.KAFKA_FSYNC
                ? atScale.stream().anyMatch(this::held)
                : atScale.stream().allMatch(this::held);
    }

    private List<RunLine> own() {
        return runs.stream().filter(run -> run.side() == side).toList();
    }

    private DoubleStream scales() {
        return own().stream().mapToDouble(run -> run.get("scale"));
    }

    /** In messages a second. NaN if it has held none. */
    double highestRate() {
        return own().stream()
                .filter(run -> held(run) && isHeld(run.get("scale")))
                .mapToDouble(run -> run.get("rate"))
                .max()
                .orElse(Double.NaN);
    }

    double nextScale() {
        double low = scales().filter(this::isHeld).max().orElse(0);
        double high = scales().filter(scale -> scale > low).min().orElse(0);
        if (low == 0) {
            return high > 0 ? high / 2 : side == Side.KAFKA_FSYNC ? 0.008 : 0.2;
        }
        if (high == 0) {
            return 2 * low;
        }
        return high / low < FINEST_STEP ? low : Double.parseDouble(RunLine.format(Math.sqrt(low * high), 2));
    }

    /** What our highest rate must reach. */
    static List<GoalLimit> limits() {
        return List.of(
                new GoalLimit(
                        "rate",
                        false,
                        runs -> 20 * new RateSearch(Side.KAFKA_FSYNC, runs).highestRate(),
                        "20 times synced Kafka's"),
                halfOfTheDisks("appending"),
                halfOfTheDisks("overwriting"));
    }

    private static GoalLimit halfOfTheDisks(String way) {
        return new GoalLimit(
                "rate",
                false,
                runs -> runs.stream()
                        .filter(run -> run.side() == Side.DISK)
                        .mapToDouble(run -> run.get(way) / 2)
                        .max()
                        .orElse(Double.NaN),
                "half of the disk's best, " + way);
    }
}
