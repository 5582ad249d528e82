package org.tallystick.bench.goals;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What one figure of a run must be.
 *
 * @param bound from all runs of the goal; NaN while the runs that it depends on are missing
 * @param basis in words, where the bound comes from if it is not fixed
 */
record GoalLimit(String figure, boolean isUpper, ToDoubleFunction<List<RunLine>> bound, String basis) {
    static GoalLimit atMost(String figure, double bound) {
        return new GoalLimit(figure, true, _ -> bound, "");
    }

    static GoalLimit atLeast(String figure, double bound) {
        return new GoalLimit(figure, false, _ -> bound, "");
    }

    /** Kafka is given its best run, and each of ours must beat that. */
    static GoalLimit shareOfKafkas(String figure, double share) {
        return new GoalLimit(
                figure,
                true,
                runs -> share
                        * runs.stream()
                                .filter(run -> run.side() == Side.KAFKA)
                                .mapToDouble(run -> run.get(figure))
                                .filter(Double::isFinite)
                                .min()
                                .orElse(Double.NaN),
                RunLine.format(share, 2) + " of Kafka's best");
    }

    boolean admits(double value, List<RunLine> runs) {
        return isUpper ? value <= bound.applyAsDouble(runs) : value >= bound.applyAsDouble(runs);
    }

    String describe(List<RunLine> runs) {
        double value = bound.applyAsDouble(runs);
        return (isUpper ? "at most " : "at least ")
                + (Double.isNaN(value) ? "?" : RunLine.format(value, 4))
                + (basis.isEmpty() ? "" : " (" + basis + ")");
    }
}
