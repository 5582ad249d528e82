package org.tallystick.bench.goals;

import static org.tallystick.bench.goals.GoalLimit.atLeast;
import static org.tallystick.bench.goals.GoalLimit.atMost;
import static org.tallystick.bench.goals.GoalLimit.shareOfKafkas;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One performance target. {@code docs/guides/benchmarks.md} says what each figure means.
 *
 * @param arguments for {@code tally bench}
 * @param rivals what our runs alternate with
 * @param measure adds the figures that only this goal has
 */
record Goal(String name, String arguments, List<Side> rivals, Consumer<RunFigures> measure, List<GoalLimit> limits) {
    static final String RATE = "rate";
    static final String BACKLOG = "backlog";

    private static final String FEW = " --client-scale 0.02";
    private static final String SHARED = " --share-verification";
    private static final GoalLimit CALM = atMost("leader_changes", 0);
    /** Twenty seconds of 20,000 messages of 1 KiB. */
    private static final double RETAINED_MB = 20 * 20_000 / 1024.0;
    /** Seven segments of 64 MiB. */
    private static final double JOURNAL_MB = 448;

    static final List<Goal> ALL = List.of(
            of(
                            "peak",
                            "workloads/peak.yaml --scale 0.2" + FEW + SHARED,
                            _ -> {},
                            shareOfKafkas("p99_ms", 0.2),
                            shareOfKafkas("broker_cpu_s", 0.5),
                            CALM)
                    .against(Side.KAFKA),
            of(
                            RATE,
                            "workloads/peak.yaml" + FEW + SHARED,
                            RunFigures::growth,
                            atMost("p99_ms", RateSearch.P99_MS),
                            CALM)
                    .against(Side.KAFKA_FSYNC, Side.DISK),
            of(
                    "all-clients",
                    "workloads/peak.yaml --scale 0.2" + SHARED,
                    _ -> {},
                    atMost("p99_ms", 50),
                    atMost("rss_mb", 2048),
                    CALM),
            of("client-cpu", "workloads/peak.yaml --scale 0.02", _ -> {}, CALM),
            of(
                            "firehose",
                            "workloads/firehose.yaml --scale 0.4" + SHARED,
                            _ -> {},
                            shareOfKafkas("p99_ms", 1),
                            shareOfKafkas("broker_cpu_s", 1),
                            CALM)
                    .against(Side.KAFKA),
            of(
                    "peak-wan",
                    "workloads/peak-wan.yaml --scale 0.2" + SHARED,
                    RunFigures::floor,
                    atMost("over_floor", 1.5),
                    CALM),
            of(
                    "hot-partition",
                    "workloads/hot-partition.yaml" + SHARED,
                    RunFigures::floor,
                    atMost("p99_ms", 250),
                    CALM),
            of(
                    "pause",
                    "workloads/pause.yaml --scale 0.2" + SHARED,
                    RunFigures::pauses,
                    atMost("resume_one_ms", 2000),
                    atMost("resume_two_ms", 4000),
                    atMost("others_ratio", 1.5),
                    atMost("return_ratio", 1.5),
                    atMost("memory_ratio", 1.5)),
            of(
                    "liars",
                    "workloads/liars.yaml --scale 0.1" + SHARED,
                    RunFigures::lies,
                    atMost("max_ms", 6000),
                    atMost("settled_ratio", 1.5),
                    atMost("deposed", 0)),
            of(
                    "blackout",
                    "workloads/blackout.yaml --scale 0.1" + SHARED,
                    RunFigures::blackouts,
                    atMost("resume_s", 5),
                    atMost("cleared_ratio", 2)),
            of(
                    "flood",
                    "workloads/flood.yaml --scale 0.25" + SHARED,
                    RunFigures::flood,
                    atMost("others_worst_ms", 100),
                    atLeast("flood_dip", 0.5),
                    CALM),
            of(
                    "catch-up",
                    "workloads/catch-up.yaml --scale 0.08" + SHARED,
                    RunFigures::catchUp,
                    atMost("catch_up_s", 60),
                    atMost("live_ratio", 2),
                    atMost("memory_ratio", 1.5)),
            of(
                    "retention",
                    "workloads/retention.yaml" + SHARED,
                    runFigures -> runFigures.diskUse(RETAINED_MB, JOURNAL_MB),
                    atMost("disk_growth", 1.1),
                    atMost("disk_ratio", 1.6)),
            new Goal(BACKLOG, "backlog --gb 20", List.of(), _ -> {}, List.of(atLeast("of_sha256", 0.5))));

    /** Speed counts only in a run that was whole, in which every fault fired and every promise held. */
    private static Goal of(String name, String arguments, Consumer<RunFigures> measure, GoalLimit... limits) {
        return new Goal(
                name,
                arguments,
                List.of(),
                measure,
                Stream.concat(
                                Stream.of(limits),
                                Stream.of(
                                        atMost("failed", 0),
                                        atMost("undelivered", 0),
                                        atMost("violations", 0),
                                        atMost("problems", 0)))
                        .toList());
    }

    private Goal against(Side... sides) {
        return new Goal(name, arguments, List.of(sides), measure, limits);
    }

    static Goal named(String name) {
        return ALL.stream()
                .filter(goal -> goal.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "There is no target '" + name + "'. 'tools/targets list' shows them."));
    }

    List<RunLine> runsAmong(List<RunLine> lines) {
        return lines.stream().filter(line -> line.goal().equals(name)).toList();
    }

    /** @param runs all of this goal's, on every side */
    List<GoalLimit> missedBy(RunLine run, List<RunLine> runs) {
        // A run at a lighter load than the target's shows nothing about it.
        Stream<GoalLimit> load = run.get("scale") < scale() ? Stream.of(atLeast("scale", scale())) : Stream.empty();
        return Stream.concat(load, limits.stream().filter(limit -> !limit.admits(run.get(limit.figure()), runs)))
                .toList();
    }

    private double scale() {
        List<String> words = List.of(arguments.split(" "));
        int option = words.indexOf("--scale");
        return option >= 0 ? Double.parseDouble(words.get(option + 1)) : name.equals(RATE) ? 0 : 1;
    }

    String verdict(RunLine run, List<RunLine> runs) {
        List<GoalLimit> missed = missedBy(run, runs);
        return missed.isEmpty()
                ? "MET"
                : missed.stream()
                        .map(limit -> limit.figure() + " " + limit.describe(runs))
                        .collect(Collectors.joining(", ", "MISSED ", ""));
    }
}
