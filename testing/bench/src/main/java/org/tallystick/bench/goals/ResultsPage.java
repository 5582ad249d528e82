package org.tallystick.bench.goals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.report.Plot;

/** The part of {@code journal/runs-on-one-machine.md} that follows from the data file: for each goal a table of every run, and plots. */
final class ResultsPage {
    private static final String BEGIN = "<!-- Written by tools/targets plot, from here. -->";
    private static final String END = "<!-- To here. -->";
    /** Shown whether or not the goal has a limit for them. */
    private static final List<String> ALWAYS_SHOWN = List.of(
            "rate",
            "p50_ms",
            "p99_ms",
            "per_cpu_s",
            "client_us",
            "checks",
            "signings",
            "rss_mb",
            "flood_rate",
            "floor_ms",
            "warm_mb_s",
            "cold_mb_s",
            "of_disk");

    private static final List<String> SHOWN_UNLESS_ZERO = List.of("failed", "undelivered", "violations", "problems");

    private final List<String> text = new ArrayList<>();
    private final Map<String, Plot> plots = new LinkedHashMap<>();
    private final String plotFolder;

    /** @param plotFolder where the plots go, relative to the page's folder */
    ResultsPage(List<RunLine> lines, String plotFolder) {
        this.plotFolder = plotFolder;
        for (Goal goal : Goal.ALL) {
            List<RunLine> runs = goal.runsAmong(lines);
            text.addAll(List.of("", "### " + goal.name(), "", "`./tally bench " + goal.arguments() + "`", ""));
            if (runs.isEmpty()) {
                text.add("Not measured.");
            } else if (goal.name().equals(Goal.RATE)) {
                rateSection(runs);
            } else {
                section(goal, runs);
            }
        }
    }

    private void section(Goal goal, List<RunLine> runs) {
        List<Side> sides = runs.stream().map(RunLine::side).distinct().sorted().toList();
        header(Stream.concat(Stream.of("Figure", "Target"), sides.stream().map(side -> side.label))
                .toList());
        for (String figure : Stream.concat(goal.limits().stream().map(GoalLimit::figure), ALWAYS_SHOWN.stream())
                .distinct()
                .toList()) {
            if (runs.stream()
                    .allMatch(run -> SHOWN_UNLESS_ZERO.contains(figure)
                            ? run.get(figure) == 0
                            : Double.isNaN(run.get(figure)))) {
                continue;
            }
            var cells = new ArrayList<>(List.of(
                    "`" + figure + "`",
                    goal.limits().stream()
                            .filter(limit -> limit.figure().equals(figure))
                            .map(limit -> limit.describe(runs))
                            .findAny()
                            .orElse("")));
            sides.forEach(side -> cells.add(runs.stream()
                    .filter(run -> run.side() == side)
                    .map(run -> cell(goal, run, figure, runs))
                    .collect(Collectors.joining(", "))));
            row(cells);
        }
        List<RunLine> ours =
                runs.stream().filter(run -> run.side() == Side.OURS).toList();
        String scales = runs.stream()
                .filter(run -> run.get("scale") > 0)
                .map(run -> RunLine.format(run.get("scale"), 3))
                .distinct()
                .collect(Collectors.joining(" and "));
        text.addAll(List.of(
                "",
                "Met in %d of our %d runs%s."
                        .formatted(
                                ours.stream()
                                        .filter(run -> goal.missedBy(run, runs).isEmpty())
                                        .count(),
                                ours.size(),
                                scales.isEmpty() ? "" : ", at scale " + scales)));

        var plot =
                new Plot(goal.name() + ": delivery p99 of every 5 s, in ms", Plot.Axis.SECONDS, Plot.Axis.LOGARITHMIC);
        for (RunLine run : runs) {
            double[] p99 = run.series("p99_by_5s");
            plot.line(
                    run.side().label,
                    run.side().ordinal(),
                    IntStream.range(0, p99.length)
                            .mapToDouble(window -> 5 * window + 2.5)
                            .toArray(),
                    p99);
        }
        show(goal.name(), plot);
    }

    private static String cell(Goal goal, RunLine run, String figure, List<RunLine> runs) {
        boolean isMissed = run.side() == Side.OURS
                && goal.missedBy(run, runs).stream()
                        .anyMatch(limit -> limit.figure().equals(figure));
        String value = Double.isNaN(run.get(figure)) ? "-" : RunLine.format(run.get(figure), 3);
        return isMissed ? "**" + value + "**" : value;
    }

    private void rateSection(List<RunLine> runs) {
        var latency = new Plot(
                "Delivery p99 in ms, by messages acknowledged a second", Plot.Axis.LOGARITHMIC, Plot.Axis.LOGARITHMIC);
        var cost = new Plot(
                "Messages per CPU-second of all brokers, by messages acknowledged a second",
                Plot.Axis.LOGARITHMIC,
                Plot.Axis.LOGARITHMIC);
        header(List.of(
                "Side",
                "`scale`",
                "`rate`",
                "`p50_ms`",
                "`p99_ms`",
                "`growth`",
                "`failed`",
                "`leader_changes`",
                "Held"));
        for (RunLine run :
                runs.stream().filter(each -> each.side() != Side.DISK).toList()) {
            var cells = new ArrayList<>(List.of(run.side().label));
            Stream.of("scale", "rate", "p50_ms", "p99_ms", "growth", "failed", "leader_changes")
                    .forEach(figure -> cells.add(RunLine.format(run.get(figure), 3)));
            cells.add(new RateSearch(run.side(), runs).held(run) ? "yes" : "no");
            row(cells);
            latency.line(run.side().label, run.side().ordinal(), run.series("rate"), run.series("p99_ms"));
            cost.line(run.side().label, run.side().ordinal(), run.series("rate"), run.series("per_cpu_s"));
        }
        double highest = new RateSearch(Side.OURS, runs).highestRate();
        text.addAll(List.of(
                "",
                "Our highest rate: %s."
                        .formatted(
                                Double.isNaN(highest) ? "none yet" : RunLine.format(highest, 3) + " messages a second"),
                ""));
        RateSearch.limits()
                .forEach(limit -> text.add("- Target: %s. %s."
                        .formatted(limit.describe(runs), limit.admits(highest, runs) ? "Met" : "**Not met**")));
        show("rate-latency", latency);
        show("rate-cost", cost);
    }

    private void header(List<String> cells) {
        row(cells);
        text.add("|" + "---|".repeat(cells.size()));
    }

    private void row(List<String> cells) {
        text.add("| " + String.join(" | ", cells) + " |");
    }

    private void show(String name, Plot plot) {
        if (!plot.isEmpty()) {
            plots.put(name, plot);
            text.addAll(List.of("", "![%s](%s/%s.svg)".formatted(name, plotFolder, name)));
        }
    }

    /** Replaces the marked part of the page, and writes the plots. */
    void writeInto(Path page) throws IOException {
        String old = Files.readString(page);
        int from = old.indexOf(BEGIN);
        int to = old.indexOf(END);
        if (from < 0 || to < from) {
            throw new IOException("%s must hold the lines %s and %s".formatted(page, BEGIN, END));
        }
        Path folder = Files.createDirectories(page.resolveSibling(plotFolder));
        for (Map.Entry<String, Plot> plot : plots.entrySet()) {
            Files.writeString(
                    folder.resolve(plot.getKey() + ".svg"), plot.getValue().file());
        }
        Files.writeString(
                page, old.substring(0, from) + BEGIN + "\n" + String.join("\n", text) + "\n\n" + old.substring(to));
    }
}
