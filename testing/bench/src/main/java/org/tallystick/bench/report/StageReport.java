package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.tallystick.bench.folder.NodeStages;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;

/**
 * Where the nodes say that slices spent their time. It is empty for other targets than Tallystick.
 *
 * @param usual by stage, the median over all nodes and all seconds from the warm-up to the end of the load
 * @param slowest after the warm-up, and at most one for each second, so that one stall does not fill the list
 * @param nodes all that each node said
 */
public record StageReport(Map<Stage, Usual> usual, List<Slow> slowest, List<NodeStages> nodes) {
    private static final int SLOWEST_LISTED = 20;

    public record Usual(double p50Ms, double p99Ms) {}

    /** @param at when it ended, in seconds of the run */
    public record Slow(double at, int home, StageTimes.TracedSlice slice) {}

    static StageReport of(List<NodeStages> nodes, Workload workload) {
        var measured = new EnumMap<Stage, List<StageTimes.Percentiles>>(Stage.class);
        var slow = new ArrayList<Slow>();
        for (NodeStages node : nodes) {
            for (StageTimes.Second second : node.seconds()) {
                double at = node.timeOf(second.atMillis());
                if (at >= workload.warmup() && at < workload.seconds()) {
                    second.stages()
                            .forEach((stage, figures) -> measured.computeIfAbsent(stage, _ -> new ArrayList<>())
                                    .add(figures));
                }
                if (at >= workload.warmup()) {
                    second.slowest()
                            .forEach(slice -> slow.add(new Slow(node.timeOf(slice.atMillis()), node.node(), slice)));
                }
            }
        }
        var usual = new EnumMap<Stage, Usual>(Stage.class);
        measured.forEach((stage, all) -> usual.put(
                stage,
                new Usual(
                        medianMs(all, StageTimes.Percentiles::p50Micros),
                        medianMs(all, StageTimes.Percentiles::p99Micros))));
        slow.sort(Comparator.comparing(Slow::slice, StageTimes.TracedSlice.SLOWEST_FIRST));
        var seconds = new HashSet<Long>();
        return new StageReport(
                usual,
                slow.stream()
                        .filter(each -> seconds.add((long) each.at))
                        .limit(SLOWEST_LISTED)
                        .toList(),
                nodes);
    }

    private static double medianMs(List<StageTimes.Percentiles> all, ToLongFunction<StageTimes.Percentiles> micros) {
        return all.stream().mapToLong(micros).sorted().toArray()[all.size() / 2] / 1e3;
    }

    /** Adds a line for each stage, of the middle node in each second. One slow node does not show in it, and a slow quorum does. */
    Plot ofMiddleNode(Plot plot, List<Stage> stages, ToLongFunction<StageTimes.Percentiles> micros) {
        for (Stage stage : stages) {
            var bySecond = new TreeMap<Double, List<StageTimes.Percentiles>>();
            for (NodeStages node : nodes) {
                secondsWith(stage, node)
                        .forEach(second -> bySecond.computeIfAbsent(
                                        Math.floor(node.timeOf(second.atMillis() + 500)) + 0.5, _ -> new ArrayList<>())
                                .add(second.stages().get(stage)));
            }
            plot.line(
                    stage.toString(),
                    stages.indexOf(stage),
                    bySecond.keySet().stream().mapToDouble(at -> at).toArray(),
                    bySecond.values().stream()
                            .mapToDouble(all -> medianMs(all, micros))
                            .toArray());
        }
        return plot;
    }

    /** Adds a line for each node, of the stage's p99. */
    Plot ofEachNode(Plot plot, Stage stage) {
        for (NodeStages node : nodes) {
            plot.line(
                    HtmlReport.nameOf(node.node()),
                    node.node(),
                    secondsWith(stage, node)
                            .mapToDouble(second -> node.timeOf(second.atMillis() + 500))
                            .toArray(),
                    secondsWith(stage, node)
                            .map(second -> second.stages().get(stage))
                            .mapToDouble(figures -> figures.p99Micros() / 1e3)
                            .toArray());
        }
        return plot;
    }

    private static Stream<StageTimes.Second> secondsWith(Stage stage, NodeStages node) {
        return node.seconds().stream().filter(second -> second.stages().containsKey(stage));
    }

    /** Under "Ended at, Home, Partition, Leader (view), Total", and then the stages of a slice. */
    Stream<List<String>> slowestRows() {
        return slowest.stream().map(slow -> {
            StageTimes.TracedSlice slice = slow.slice;
            String leader = "%d (%d)".formatted(slice.firstLeader(), slice.firstView());
            var row = new ArrayList<>(List.of(
                    Formats.number(slow.at) + " s",
                    "" + slow.home,
                    "" + slice.partition(),
                    slice.view() == slice.firstView()
                            ? leader
                            : "%s, then %d (%d)".formatted(leader, slice.leader(), slice.view()),
                    Formats.millis(slice.totalMicros() / 1e3) + (slice.isAcknowledged() ? "" : " so far")));
            for (Stage stage : Stage.OF_A_SLICE) {
                Long micros = slice.stageMicros().get(stage);
                row.add(micros == null ? "" : Formats.millis(micros / 1e3));
            }
            return row;
        });
    }
}
