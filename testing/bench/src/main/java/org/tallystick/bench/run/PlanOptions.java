package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
            description = "tallystick (the default), gateway, kafka or kafka-fsync.")
    private String target = "tallystick";

    @Option(names = "--groups", paramLabel = "N", description = "How many groups of seven nodes. Default: 1.")
    private int groups = 1;

    @Option(names = "--share-verification", description = "Clients in one process share checked certificates.")
    private boolean shareVerification;

    @Option(names = "--load-processes", paramLabel = "N", description = "By default, as many as files and rates need.")
    private @Nullable Integer loadProcesses;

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
                shareVerification,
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
