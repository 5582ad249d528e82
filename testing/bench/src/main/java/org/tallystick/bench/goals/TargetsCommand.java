package org.tallystick.bench.goals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code tally bench targets}, for which {@code tools/targets} is short. */
@Command(name = "targets", description = "Runs, judges and plots the targets of docs/performance.md.")
public final class TargetsCommand {
    private final Path root =
            Path.of(System.getProperty("tallystick.root", ".")).toAbsolutePath();

    @Option(
            names = "--data",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "One line for each run. Default: docs/performance/runs.txt.")
    private Path data = root.resolve("docs/performance/runs.txt");

    /** The options of {@code run}. */
    static final class How {
        @Option(
                names = "--rounds",
                paramLabel = "N",
                description = "Runs until each side has this many lines. Default: 3.")
        private int rounds = 3;

        @Option(names = "--next", description = "Makes only the first of the runs that are missing.")
        private boolean onlyNext;

        @Option(
                names = "--side",
                paramLabel = "SIDE",
                description = "One run of ours, old, kafka, kafka-fsync or disk.")
        private @Nullable String side;

        @Option(names = "--against", paramLabel = "DIR", description = "Alternates with that checkout too, as 'old'.")
        private @Nullable Path old;

        @Option(
                names = "--scale",
                paramLabel = "X",
                description = "Replaces the target's scale, or the search for one.")
        private @Nullable String scale;

        // Off by default, because the data takes much room. Turn it on to examine a run afterwards, or to spare the
        // wait for its deletion. The gain was not measured, and no journal entry covers this switch.
        @Option(names = "--keep", description = "Leaves the nodes' data. Kafka's takes a minute to delete.")
        private boolean keep;

        @Option(names = "--out", paramLabel = "DIR", description = "For the full reports. Default: target/targets.")
        private @Nullable Path out;
    }

    @Command(name = "list", description = "Shows the targets.")
    void list() {
        for (Goal goal : Goal.ALL) {
            System.out.printf("%-14s %s%n", goal.name(), goal.arguments());
        }
    }

    @Command(name = "run", description = "Runs targets, the sides in turn, and prints and keeps a line for each run.")
    void run(@Parameters(arity = "1..*", paramLabel = "NAME") List<String> names, @Mixin How how)
            throws IOException, InterruptedException {
        for (Goal goal : names.stream().map(Goal::named).toList()) {
            if (how.side != null) {
                attempt(goal, Side.named(how.side), how);
                continue;
            }
            for (Optional<Side> side = nextSide(goal, how); side.isPresent(); side = nextSide(goal, how)) {
                attempt(goal, side.get(), how);
                if (how.onlyNext) {
                    return;
                }
            }
        }
    }

    /** The side with the fewest lines. Rivals go first, so that ours can be judged against them at once. */
    private Optional<Side> nextSide(Goal goal, How how) throws IOException {
        List<RunLine> runs = goal.runsAmong(RunLine.readAll(data));
        var sides = new ArrayList<>(goal.rivals());
        if (how.old != null) {
            sides.add(Side.OLD);
        }
        sides.add(Side.OURS);
        return sides.stream()
                .filter(side -> count(runs, side) < how.rounds)
                .min(Comparator.comparingLong(side -> count(runs, side)));
    }

    private static long count(List<RunLine> runs, Side side) {
        return runs.stream().filter(run -> run.side() == side).count();
    }

    private void attempt(Goal goal, Side side, How how) throws IOException, InterruptedException {
        Path checkout = side == Side.OLD ? how.old : root;
        if (checkout == null) {
            throw new IllegalArgumentException("Say where the older checkout is, with --against DIR.");
        }
        var runs = new ArrayList<>(goal.runsAmong(RunLine.readAll(data)));
        var options = new LinkedHashMap<String, String>();
        if (how.scale != null) {
            options.put("--scale", how.scale);
        } else if (goal.name().equals(Goal.RATE)) {
            options.put("--scale", RunLine.format(new RateSearch(side, runs).nextScale(), 4));
        }
        if (how.keep) {
            options.put("--keep", "");
        }
        Path out = (how.out == null ? root.resolve("target/targets") : how.out.toAbsolutePath())
                .resolve("%s-%s-%d".formatted(goal.name(), side.label, count(runs, side) + 1));
        System.err.println("Running into " + out);
        RunLine line = new GoalRun(goal, side, root, checkout.toAbsolutePath(), options, out).run();
        runs.add(line);
        Files.createDirectories(data.toAbsolutePath().getParent());
        Files.writeString(data, line.text() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        boolean isJudged = side == Side.OURS || side == Side.OLD;
        System.out.println(line.text() + (isJudged ? " # " + goal.verdict(line, runs) : ""));
    }

    @Command(
            name = "plot",
            description =
                    "Rewrites the plots of docs/performance.md, and the journal's tables of runs, from the lines.")
    void plot() throws IOException {
        List<RunLine> lines = RunLine.readAll(data);
        lines.forEach(line -> Goal.named(line.goal()));
        new ResultsPage(lines, "../docs/performance").writeInto(root.resolve("journal/runs-on-one-machine.md"));
    }
}
