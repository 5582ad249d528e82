package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.Workload;
import org.tallystick.bench.workload.WorkloadParser;
import picocli.CommandLine.Option;

/** The options that say what to run. */
final class PlanOptions {
    /** Files that a load process needs for other things than clients. */
    private static final int SPARE_FILES = 500;

    @Option(names = "--scale", paramLabel = "X", description = "Multiplies every rate. Overrides the file's.")
    private @Nullable Double scale;

    @Option(names = "--client-scale", paramLabel = "X", description = "Multiplies the clients. Overrides the file's.")
    private @Nullable Double clientScale;

    @Option(
            names = "--target",
            paramLabel = "NAME",
            description = "tallystick (the default), gateway, one-gateway, kafka or kafka-fsync.")
    private String target = "tallystick";

    @Option(names = "--groups", paramLabel = "N", description = "How many groups. Default: 1.")
    private int groups = 1;

    // It gains nothing but a measurement: see journal/several-groups-in-a-node.md. Turn it on to compare.
    @Option(names = "--process-per-group", description = "Run each group of a member in a process of its own.")
    private boolean processPerGroup;

    // Off by default, because real clients share no results, and workloads/README.md says that these must not. Turn it
    // on when the clients would otherwise take the cores that the brokers need. A message and its four deliveries cost
    // the clients 126 to 215 microseconds of CPU with it, at 30,000 to 50,000 a second, and 1,776 without, at 5,000.
    // The rates differ, so the gain was not measured by itself. See journal/cheap-clients.md.
    @Option(names = "--share-verification", description = "Clients in one process share checked certificates.")
    private boolean shareVerification;

    // It gains nothing but a measurement, and is off because the workloads' figures are for plain topics. Turn it on to
    // see what encryption costs. See journal/encrypted-topics.md.
    @Option(names = "--encrypted", description = "Encrypt every topic, with all members as its readers.")
    private boolean encrypted;

    // It gains nothing but a measurement, and is off because a run is too short for history to go cold by the usual
    // settings. See
    // journal/cold-history.md.
    @Option(
            names = "--cold",
            paramLabel = "SETTING=VALUE",
            split = ",",
            description = "Give the nodes cold history, such as keepSeconds=5,uploadSeconds=20.")
    private Map<String, String> cold = new TreeMap<>();

    @Option(names = "--load-processes", paramLabel = "N", description = "By default, as many as files and rates need.")
    private @Nullable Integer loadProcesses;

    // Off by default, because a message that the members have lost could then go unnoticed. Turn it on for repeated
    // runs that only measure speed. The read-back once took 25 to 30 s of each run, while the nodes paced its readers
    // by mistake: see journal/measuring-a-run.md. That entry has no later figure, so today's gain is not measured.
    @Option(names = "--skip-read-back", description = "Quicker, but does not check what the members hold at the end.")
    private boolean skipReadBack;

    Plan plan(Path workloadFile, List<String> hosts) throws IOException {
        if (!Files.isRegularFile(workloadFile)) {
            throw new IllegalArgumentException(
                    "There is no workload file " + workloadFile + ". Examples are in workloads/.");
        }
        String yaml = Files.readString(workloadFile);
        Workload written = WorkloadParser.parse(yaml);
        Workload workload = written.withScales(
                positive("--scale", scale, written.scale()),
                positive("--client-scale", clientScale, written.clientScale()));
        positive("--groups", groups, 1);
        if (groups > 1 && !target.equals("tallystick")) {
            throw new IllegalArgumentException("Only the tallystick target has groups.");
        }
        if (encrypted && !target.equals("tallystick")) {
            throw new IllegalArgumentException("Only the tallystick target has encrypted topics.");
        }
        if (!cold.isEmpty() && !target.equals("tallystick")) {
            throw new IllegalArgumentException("Only the tallystick target has cold history.");
        }
        long files = Math.max(100, MachineSize.openFileLimit() - SPARE_FILES);
        var cohorts = new Cohorts(
                new RunLayout(workload),
                files / (Targets.named(target).filesPerClient() * (long) groups),
                MachineSize.cores());
        positive("--load-processes", loadProcesses, 1);
        return new Plan(
                workloadFile.getFileName().toString().replaceFirst("\\.ya?ml$", ""),
                yaml,
                workload.scale(),
                workload.clientScale(),
                target,
                groups,
                processPerGroup && groups > 1,
                shareVerification,
                encrypted,
                cold,
                cohorts.choose(loadProcesses),
                hosts,
                skipReadBack ? List.of() : Targets.named(target).membersToReadBack(workload));
    }

    private static double positive(String option, @Nullable Number given, double otherwise) {
        double value = given == null ? otherwise : given.doubleValue();
        if (!(value > 0 && Double.isFinite(value))) {
            throw new IllegalArgumentException(option + " must be above 0.");
        }
        return value;
    }
}
