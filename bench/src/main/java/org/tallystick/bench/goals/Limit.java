package org.tallystick.bench.goals;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What one figure of a run must be.
 *
 * @param bound from all runs of the goal; NaN while the runs that it depends on are missing
 * @param basis in words, where the bound comes from if it is not fixed
 */
record Limit(String figure, boolean isUpper, ToDoubleFunction<List<Line>> bound, String basis) {
    static Limit atMost(String figure, double bound) {
        return new Limit(figure, true, _ -> bound, "");
    }

    static Limit atLeast(String figure, double bound) {
        return new Limit(figure, false, _ -> bound, "");
    }

    /** Kafka is given its best run, and each of ours must beat that. */
    static Limit shareOfKafkas(String figure, double share) {
        return new Limit(
                figure,
                true,
                runs -> share
                        * runs.stream()
                                .filter(run -> run.side() == Side.KAFKA)
                                .mapToDouble(run -> run.get(figure))
                                .filter(Double::isFinite)
                                .min()
                                .orElse(Double.NaN),
                Line.format(share, 2) + " of Kafka's best");
    }

    boolean admits(double value, List<Line> runs) {
        return isUpper ? value <= bound.applyAsDouble(runs) : value >= bound.applyAsDouble(runs);
    }

    String describe(List<Line> runs) {
        double value = bound.applyAsDouble(runs);
        return (isUpper ? "at most " : "at least ")
                + (Double.isNaN(value) ? "?" : Line.format(value, 4))
                + (basis.isEmpty() ? "" : " (" + basis + ")");
    }
}
