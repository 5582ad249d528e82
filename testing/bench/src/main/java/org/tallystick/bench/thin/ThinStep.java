package org.tallystick.bench.thin;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;

/**
 * What was measured at one rate. Delays are those of deliveries, or of acknowledgements if nobody subscribes.
 *
 * @param middleP99Millis the median of the seconds' p99s
 * @param members each one's threads, in cores
 * @param losses empty unless a slice was refused, a connection closed, or deliveries are missing
 */
record ThinStep(
        int offered,
        double acknowledged,
        double p50Millis,
        double p99Millis,
        double middleP99Millis,
        double loadCores,
        String losses,
        List<Map<String, ThreadUse>> members,
        Map<Stage, List<StageTimes.Percentiles>> stages) {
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

    /** Those of a mean member among these. The compilers are left out, as they are still busy in so short a run. */
    private Map<String, ThreadUse> threads(IntPredicate counts) {
        int[] chosen = IntStream.range(0, members.size()).filter(counts).toArray();
        var mean = new TreeMap<String, ThreadUse>();
        for (int member : chosen) {
            members.get(member).forEach((kind, use) -> {
                String name = kind.matches("G[1C] .*") ? "gc" : SHORT_NAMES.getOrDefault(kind, kind.replace(' ', '-'));
                if (!kind.matches("C[12] .*")) {
                    mean.merge(name, use.times(1.0 / chosen.length), ThreadUse::plus);
                }
            });
        }
        return mean;
    }

    private static ThreadUse sumOf(Map<String, ThreadUse> threads) {
        return threads.values().stream().reduce(new ThreadUse(0, 0, 0), ThreadUse::plus);
    }

    double cores() {
        return sumOf(threads(_ -> true)).cpuSeconds();
    }

    String line() {
        Map<String, ThreadUse> threads = threads(_ -> true);
        return String.format(
                Locale.ROOT,
                "%dk ack=%.0fk p50=%.0f p99=%.0f mid=%.0f cores=%.2f wait=%.1f load=%.1f%s |%s | %s",
                offered / 1000,
                acknowledged / 1e3,
                p50Millis,
                p99Millis,
                middleP99Millis,
                cores(),
                sumOf(threads).waitedSeconds(),
                loadCores,
                losses,
                listOf(threads, " %s=%.0f+%.0f"),
                Stream.of(Stage.PROPOSE, Stage.PREPARE, Stage.COMMIT, Stage.CERTIFY, Stage.ACKNOWLEDGE, Stage.SYNC)
                        .map(stage -> millis(stage, StageTimes.Percentiles::p50Micros))
                        .collect(Collectors.joining(" ")));
    }

    /** The pattern takes a name, the percent of a core that those threads ran, and that they waited for one. */
    private static String listOf(Map<String, ThreadUse> threads, String pattern) {
        var list = new Formatter(Locale.ROOT);
        threads.forEach((name, use) -> {
            if (use.cpuSeconds() >= LISTED_CORES) {
                list.format(pattern, name, 100 * use.cpuSeconds(), 100 * use.waitedSeconds());
            }
        });
        return list.toString();
    }

    /** The median over nodes and seconds. */
    private String millis(Stage stage, ToDoubleFunction<StageTimes.Percentiles> micros) {
        List<StageTimes.Percentiles> seconds = stages.get(stage);
        return String.format(Locale.ROOT, "%.1f", seconds == null ? 0 : median(seconds, micros) / 1e3);
    }

    String halves() {
        return Stream.of(0, 1)
                .map(half -> {
                    Map<String, ThreadUse> threads = threads(member -> member % 2 == half);
                    return String.format(
                            Locale.ROOT,
                            "  %s cores=%.2f wakes=%.0f |%s",
                            half == 0 ? "even" : "odd ",
                            sumOf(threads).cpuSeconds(),
                            sumOf(threads).runs(),
                            listOf(threads, " %s=%.1f"));
                })
                .collect(Collectors.joining("\n"));
    }

    String allStages() {
        return stages.keySet().stream()
                .map(stage -> stage + "=" + millis(stage, StageTimes.Percentiles::p50Micros) + "/"
                        + millis(stage, StageTimes.Percentiles::p99Micros))
                .collect(Collectors.joining(" ", "  ", ""));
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
