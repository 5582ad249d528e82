package org.tallystick.bench.thin;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.node.stages.Stage;

/**
 * What was measured at one rate. Delays are those of deliveries, or of acknowledgements if nobody subscribes.
 *
 * @param middleP99Millis the median of the seconds' p99s
 * @param threads a member's, in cores
 * @param losses empty unless a slice was refused or a connection closed
 */
record ThinStep(
        int offered,
        double acknowledged,
        double p50Millis,
        double p99Millis,
        double middleP99Millis,
        double loadCores,
        String losses,
        Map<String, ThreadUse> threads,
        Map<Stage, List<Double>> stageMillis) {
    /** Threads that took less of a core are not listed. */
    private static final double LISTED_CORES = 0.045;

    private static final Map<String, String> SHORT_NAMES = Map.of(
            "clients",
            "cl",
            "replica",
            "rep",
            "votes",
            "vo",
            "store",
            "st",
            "disk",
            "dk",
            "data-in",
            "in",
            "data-out",
            "out");

    boolean isBehind() {
        return acknowledged < 0.9 * offered || p50Millis > 500;
    }

    /** Without the compilers, which are still busy in so short a run. */
    double cores() {
        return threads.entrySet().stream()
                .filter(kind -> !isCompiler(kind.getKey()))
                .mapToDouble(kind -> kind.getValue().cpuSeconds())
                .sum();
    }

    private static boolean isCompiler(String kind) {
        return kind.matches("C[12] .*");
    }

    /** A thread's figures are the percent of a core that it ran, and that it waited for one. */
    String line() {
        var listed = new TreeMap<String, ThreadUse>();
        threads.forEach((kind, use) -> {
            if (!isCompiler(kind)) {
                String name = kind.matches("G[1C] .*") ? "gc" : SHORT_NAMES.getOrDefault(kind, kind.replace(' ', '-'));
                listed.merge(name, use, ThreadUse::plus);
            }
        });
        return String.format(
                Locale.ROOT,
                "%dk ack=%.0fk p50=%.0f p99=%.0f mid=%.0f cores=%.2f wait=%.1f load=%.1f%s |%s | %s",
                offered / 1000,
                acknowledged / 1e3,
                p50Millis,
                p99Millis,
                middleP99Millis,
                cores(),
                threads.values().stream().mapToDouble(ThreadUse::waitedSeconds).sum(),
                loadCores,
                losses,
                listed.entrySet().stream()
                        .filter(kind -> kind.getValue().cpuSeconds() >= LISTED_CORES)
                        .map(kind -> String.format(
                                Locale.ROOT,
                                " %s=%.0f+%.0f",
                                kind.getKey(),
                                100 * kind.getValue().cpuSeconds(),
                                100 * kind.getValue().waitedSeconds()))
                        .collect(Collectors.joining()),
                Stream.of(Stage.PROPOSE, Stage.PREPARE, Stage.COMMIT, Stage.CERTIFY, Stage.ACKNOWLEDGE, Stage.SYNC)
                        .map(stage -> String.format(
                                Locale.ROOT, "%.1f", median(stageMillis.getOrDefault(stage, List.of(0.0)), one -> one)))
                        .collect(Collectors.joining(" ")));
    }

    /** For the same rate in several runs. One that ended earlier counts as the worst. */
    static String medianLine(List<ThinStep> steps, int runs) {
        int offered = steps.getFirst().offered / 1000;
        if (steps.size() <= runs / 2) {
            return offered + "k behind";
        }
        return String.format(
                Locale.ROOT,
                "%dk median of %d: p50=%.0f p99=%.0f mid=%.0f cores=%.2f",
                offered,
                runs,
                rank(steps, ThinStep::p50Millis, runs / 2),
                rank(steps, ThinStep::p99Millis, runs / 2),
                rank(steps, ThinStep::middleP99Millis, runs / 2),
                median(steps, ThinStep::cores));
    }

    static <T> double median(List<T> all, ToDoubleFunction<T> figure) {
        return rank(all, figure, all.size() / 2);
    }

    private static <T> double rank(List<T> all, ToDoubleFunction<T> figure, int below) {
        return all.stream().mapToDouble(figure).sorted().toArray()[below];
    }
}
