package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.goals.CompareCommand;
import org.tallystick.bench.goals.TargetsCommand;
import org.tallystick.bench.machine.CorePinning;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tally bench}: a whole run on this machine, or with a subcommand, one part of a run. */
@Command(
        name = "tally bench",
        sortOptions = false,
        subcommands = {
            CompareCommand.class,
            BacklogCommand.class,
            CrowdCommand.class,
            GroupsCommand.class,
            TargetsCommand.class
        },
        description = "Starts an exchange, runs a workload, checks the history, reports and cleans up.",
        commandListHeading = "%nThe parts of a run, for several machines (see docs/guides/benchmarks.md):%n",
        footer = "%nExit code: 0 if the promises held, 1 on a violation, 2 if the run could not be completed.")
public final class BenchCommand extends RunSteps implements Callable<Integer> {
    private static final int NOT_COMPLETED = 2;

    @Parameters(arity = "0..1", paramLabel = "WORKLOAD.yaml", description = "See workloads/README.md.")
    private @Nullable Path workload;

    @Option(names = "--out", paramLabel = "DIR", description = "For report.html, report.json and the logs.")
    private @Nullable Path out;

    @Mixin
    private PlanOptions options = new PlanOptions();

    // Off by default, because the data takes much room. Turn it on to examine a run afterwards. The gain was not
    // measured, and no journal entry covers this switch.
    @Option(names = "--keep", description = "Leaves the nodes' data and the history in DIR/work.")
    private boolean keep;

    // Off by default, because a node then cannot borrow idle cores, so the machine carries less. Turn it on to measure
    // faults: a frozen node lends its cores to nobody, as on machines of their own. See
    // journal/comparing-two-commits.md.
    @Option(names = "--pin", description = "Gives each node cores of its own, and the clients the rest.")
    private boolean pins;

    // It is off because it changes what is measured. Turn it on to see what a return costs the nodes, and not what the
    // subscribers'
    // own work costs a machine that they share with them. See journal/reading-a-backlog.md.
    @Option(
            names = "--returning-yield",
            description = "Returning subscribers and mirrors give way to all else, as if they ran elsewhere.")
    private boolean returningYield;

    @Option(
            names = "--mirrors",
            paramLabel = "N",
            description = "With --cold: each member runs so many mirrors, which the subscribers know.")
    private int mirrors;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Shows this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    /** Returns the exit code. */
    public static int execute(String... arguments) {
        return new CommandLine(new BenchCommand())
                .setUsageHelpWidth(120)
                .setExecutionExceptionHandler((problem, command, _) -> {
                    if (problem instanceof IOException || problem instanceof IllegalArgumentException) {
                        command.getErr().println(problem.getMessage());
                    } else {
                        problem.printStackTrace(command.getErr());
                    }
                    return NOT_COMPLETED;
                })
                .execute(arguments);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workload == null || out == null) {
            throw new IllegalArgumentException(
                    "Name a workload and a folder: tally bench workloads/peak.yaml --out DIR. See --help for more.");
        }
        Plan plan = options.plan(workload, List.of());
        try (CorePinning pinning = pins ? CorePinning.start(plan.processCount()) : null;
                var workspace = new RunWorkspace(out, keep, pinning == null ? List.of() : pinning.commandPrefix())) {
            return new LocalRun(plan, workspace, returningYield, mirrors).run(out);
        }
    }
}
