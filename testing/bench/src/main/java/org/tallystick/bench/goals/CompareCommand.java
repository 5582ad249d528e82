package org.tallystick.bench.goals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.machine.CorePinning;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.report.Formats;
import org.tallystick.bench.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally bench compare}. Each version is built and run by its own {@code tally}. */
@Command(
        name = "compare",
        sortOptions = false,
        description = "Runs a workload on two versions in turn, and prints medians, ranges and ratios.")
public final class CompareCommand implements Callable<Integer> {
    private final Path root =
            Path.of(System.getProperty("tallystick.root", ".")).toAbsolutePath();

    @Parameters(index = "0", paramLabel = "OLD", description = "A commit, or the folder of a checkout.")
    private String old = "";

    @Parameters(index = "1", paramLabel = "NEW", description = "The same.")
    private String ours = "";

    @Parameters(index = "2", paramLabel = "WORKLOAD.yaml", description = "Both run this very file.")
    private Path workload = Path.of("");

    @Parameters(index = "3..*", paramLabel = "OPTION", description = "After --, further options of tally bench.")
    private List<String> options = new ArrayList<>();

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the data and the reports.")
    private Path out = Path.of("");

    @Option(names = "--rounds", paramLabel = "N", description = "The runs of each version. Default: 3.")
    private int rounds = 3;

    @Option(names = "--p99", paramLabel = "MS", description = "The p99 that a rate must hold. Default: 50.")
    private double p99Ms = 50;

    // Off by default, because the runs then differ in their rates and have no medians. It finds a capacity more finely
    // than the steps of one run do, so turn it on for that figure, with eight rounds or more. See
    // journal/comparing-two-commits.md.
    @Option(
            names = "--search",
            description = "Varies --scale from run to run, to find the highest rate that holds the p99.")
    private boolean searches;

    // Off by default, for the reason that BenchCommand gives.
    @Option(names = "--pin", description = "Gives each node cores of its own, in both versions.")
    private boolean pins;

    @Option(names = "--groups", paramLabel = "N", description = "How many groups. Default: 1.")
    private int groups = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!Files.isRegularFile(workload)) {
            throw new IllegalArgumentException("There is no workload file " + workload + ".");
        }
        if (rounds < 1 || groups < 1 || !(p99Ms > 0)) {
            throw new IllegalArgumentException("--rounds, --groups and --p99 must be above 0.");
        }
        Map<Side, Path> checkouts = Map.of(Side.OLD, checkoutOf(old), Side.OURS, checkoutOf(ours));
        List<Side> sides = List.of(Side.OLD, Side.OURS);
        var runs = new ArrayList<RunLine>();
        for (int round = 1; round <= rounds; round++) {
            for (Side side : sides) {
                Path folder = Files.createDirectories(out.resolve(side.label + "-" + round));
                Double scale = searches ? new RateSearch(side, runs, p99Ms).nextScale() : null;
                runs.add(run(side, checkouts.getOrDefault(side, root), scale, folder));
                System.out.println(runs.getLast().text());
            }
        }
        System.out.println("\nThe data was " + (MachineSize.isInMemory(out) ? "in memory." : "on disk."));
        if (searches) {
            sides.forEach(side -> System.out.printf(
                    "The highest rate that %s held: %s messages a second.%n",
                    side == Side.OLD ? old : ours, Formats.number(new RateSearch(side, runs, p99Ms).highestRate())));
        } else {
            System.out.println(Comparison.of(runs));
        }
        return runs.stream().anyMatch(run -> run.get("violations") > 0) ? 1 : 0;
    }

    private RunLine run(Side side, Path checkout, @Nullable Double scale, Path folder)
            throws IOException, InterruptedException {
        int processes = options.contains("--process-per-group") ? groups : 1;
        try (CorePinning pinning = pins ? CorePinning.start(processes * Workload.MEMBERS) : null) {
            var command = new ArrayList<>(pinning == null ? List.of() : pinning.commandPrefix());
            command.addAll(List.of(checkout.resolve("tally").toString(), "bench", workload.toString()));
            command.addAll(List.of("--out", folder.toString(), "--groups", Integer.toString(groups)));
            command.addAll(scale == null ? List.of() : List.of("--scale", RunLine.format(scale, 4)));
            command.addAll(options);
            var line = new RunLine(workload.getFileName().toString(), side);
            var figures = new RunFigures(BenchProcess.run(command, Path.of("."), folder.resolve("report.json")), line);
            figures.usual();
            figures.compared(p99Ms);
            return line;
        }
    }

    /** A commit is cloned once, so that its build is kept too. */
    private Path checkoutOf(String version) throws IOException, InterruptedException {
        if (Files.isRegularFile(Path.of(version, "tally"))) {
            return Path.of(version).toAbsolutePath();
        }
        String commit = git(version, root, "rev-parse", "--verify", "--end-of-options", version + "^{commit}");
        Path checkout = root.resolve("target/commits").resolve(commit);
        if (!Files.exists(checkout)) {
            git(version, root, "clone", "--quiet", "--shared", "--no-checkout", ".", checkout.toString());
        }
        git(version, checkout, "checkout", "--quiet", "--detach", commit);
        return checkout;
    }

    private static String git(String version, Path folder, String... arguments)
            throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of("git", "-C", folder.toString()));
        command.addAll(List.of(arguments));
        Process git = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(git.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (git.waitFor() != 0) {
            throw new IOException(version + " is neither a checkout nor a commit that can be had. Git says: " + said);
        }
        return said;
    }
}
