package org.tallystick.bench.goals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.tallystick.bench.report.LatencyWindows;

/** The last ten seconds at each steady rate of a run, and what follows from them: its capacity, and a node's two kinds of cost. */
record RateSteps(List<Step> steps) {
    private static final int SECONDS = 10;
    private static final double SAME_RATE = 0.08;

    /** A step with a higher p99 has a backlog, so its work is not that of its rate. */
    private static final double KEPT_UP_MS = 1000;

    /** @param nodeCores the mean of all nodes */
    record Step(double rate, double p99Ms, double nodeCores) {}

    /** The arrays have the messages offered and a node's CPU time, by second. */
    static RateSteps of(int warmup, int seconds, double[] offered, double[] nodeCores, LatencyWindows latencies) {
        var steps = new ArrayList<Step>();
        for (int to = seconds; to - SECONDS >= warmup; to -= SECONDS) {
            int from = to - SECONDS;
            double rate = mean(offered, from, to);
            boolean isSteady = isSame(mean(offered, from, from + SECONDS / 2), mean(offered, from + SECONDS / 2, to));
            if (isSteady && (steps.isEmpty() || !isSame(rate, steps.getFirst().rate))) {
                steps.addFirst(new Step(rate, latencies.p99Ms(from, to), mean(nodeCores, from, to)));
            }
        }
        return new RateSteps(steps);
    }

    private static boolean isSame(double rate, double other) {
        return Math.abs(rate - other) < SAME_RATE * rate;
    }

    private static double mean(double[] bySecond, int from, int to) {
        return Arrays.stream(bySecond).limit(to).skip(from).average().orElse(0);
    }

    /** 0 if no step held it. */
    double highestRateWithin(double p99Ms) {
        return steps.stream()
                .filter(step -> step.p99Ms <= p99Ms)
                .mapToDouble(Step::rate)
                .max()
                .orElse(0);
    }

    /** The slope of a node's CPU over the rate, by least squares. NaN unless it kept up with two rates. */
    double microsPerFurtherMessage() {
        double rate = meanOfKeptUp(Step::rate);
        double cores = meanOfKeptUp(Step::nodeCores);
        return 1e6
                * meanOfKeptUp(step -> (step.rate - rate) * (step.nodeCores - cores))
                / meanOfKeptUp(step -> (step.rate - rate) * (step.rate - rate));
    }

    /** Where that line meets a rate of 0. */
    double fixedCores() {
        return meanOfKeptUp(Step::nodeCores) - microsPerFurtherMessage() / 1e6 * meanOfKeptUp(Step::rate);
    }

    private double meanOfKeptUp(ToDoubleFunction<Step> figure) {
        return steps.stream()
                .filter(step -> step.p99Ms <= KEPT_UP_MS)
                .mapToDouble(figure)
                .average()
                .orElse(Double.NaN);
    }
}
