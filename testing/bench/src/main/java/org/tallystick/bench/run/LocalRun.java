package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallystick.bench.broker.tallystick.BenchMirrors;
import org.tallystick.bench.folder.Cohort;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.LoadStatus;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.bench.report.Formats;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.InheritedCache;
import org.tallystick.node.local.LaunchOptions;

/** A whole run on this machine: starts each of the {@link RunSteps} in turn, and shows how they are getting on. */
final class LocalRun {
    private static final long POLL_MILLIS = 100;
    private static final long START_DELAY_MICROS = 1_200_000;
    /** How long nothing must have been awaited before the run ends ahead of its deadline. */
    private static final long SETTLE_MICROS = 1_000_000;

    private static final Duration STEP_PATIENCE = Duration.ofMinutes(10);

    private interface Condition {
        boolean holds() throws IOException;
    }

    private final Plan plan;
    private final Workload workload;
    private final RunWorkspace workspace;
    private final RunFolder folder;
    private final Progress progress = new Progress();
    private final List<RunWorkspace.Child> started = new ArrayList<>();

    private final boolean returningYield;
    private final int mirrorsPerMember;

    LocalRun(Plan plan, RunWorkspace workspace, boolean returningYield, int mirrorsPerMember) {
        if (mirrorsPerMember < 0 || (mirrorsPerMember > 0 && plan.cold().isEmpty())) {
            throw new IllegalArgumentException(
                    "--mirrors takes a number from 0 on, and needs cold history, such as --cold uploadSeconds=5.");
        }
        if (mirrorsPerMember > 0 && plan.groups() > 1 && !plan.cold().containsKey("endpoint")) {
            throw new IllegalArgumentException(
                    "With several groups, --mirrors needs a bucket that a member's nodes share.");
        }
        this.mirrorsPerMember = mirrorsPerMember;
        this.returningYield = returningYield;
        this.plan = plan;
        this.workspace = workspace;
        workload = plan.workload();
        folder = workspace.folder();
    }

    /** Returns the exit code. */
    int run(Path out) throws IOException, InterruptedException {
        try {
            warnIfDiskIsSmall();
            progress.show("Starting the members");
            RunSteps.prepare(folder, plan);
            started.add(workspace.start(
                    "nodes",
                    InheritedCache.optionsFor(System.getProperty("java.class.path")),
                    List.of(),
                    "nodes",
                    "--logs",
                    workspace.logs().toString()));
            await("the members to start", () -> Files.exists(folder.nodesReadyFile()));

            progress.show("Creating topics");
            RunWorkspace.Child topics = startClients("topics", 1, 1, "topics");
            await("the topics", () -> !topics.isAlive());

            Map<Path, RunWorkspace.Child> mirrors = startMirrors();
            double cpuBefore = cpuSecondsOf(mirrors.values());
            runLoad();
            if (!mirrors.isEmpty()) {
                progress.clear();
                System.out.printf(
                        "%d mirrors sent %.0f MB, and used %.1f CPU s.%n",
                        mirrors.size(),
                        mirrors.keySet().stream()
                                        .mapToLong(file ->
                                                BenchMirrors.sentBytes(file).orElse(0))
                                        .sum()
                                / 1e6,
                        cpuSecondsOf(mirrors.values()) - cpuBefore);
            }
            if (!plan.readBackFrom().isEmpty()) {
                readBack();
            }
            workspace.stopChildren();
            progress.show("Checking the history");
        } finally {
            progress.clear();
        }
        return RunSteps.report(folder, out);
    }

    private Map<Path, RunWorkspace.Child> startMirrors() throws IOException, InterruptedException {
        var mirrors = new LinkedHashMap<Path, RunWorkspace.Child>();
        if (mirrorsPerMember > 0) {
            progress.show("Starting the mirrors");
            var options = new ArrayList<>(List.of("-Xmx1g"));
            options.addAll(MachineSize.optionsForShareOf(2));
            workspace.startsYielding = returningYield;
            for (Path file : BenchMirrors.prepare(ExchangeFolder.open(folder.exchange()), mirrorsPerMember)) {
                started.add(workspace.start(
                        "mirror-" + mirrors.size(),
                        options,
                        List.of(),
                        "mirror",
                        "--config",
                        file.toAbsolutePath().toString()));
                mirrors.put(file, started.getLast());
            }
            await(
                    "the mirrors",
                    () -> mirrors.keySet().stream()
                            .allMatch(file -> BenchMirrors.sentBytes(file).isPresent()));
        }
        return mirrors;
    }

    private static double cpuSecondsOf(Collection<RunWorkspace.Child> children) {
        return children.stream()
                .flatMap(child -> Stream.concat(
                        Stream.of(child.tied().process().toHandle()),
                        child.tied().process().descendants()))
                .flatMap(process -> ProcessUsage.of(process.pid()).stream())
                .mapToDouble(ProcessUsage::cpuSeconds)
                .sum();
    }

    private void warnIfDiskIsSmall() {
        double needed = Workload.MEMBERS
                * new RunLayout(workload)
                        .streams().stream()
                                .mapToDouble(stream -> stream.expectedMessages()
                                        * stream.spec().meanSizeBytes())
                                .sum();
        long free = folder.root().toFile().getUsableSpace();
        if (needed > free) {
            System.err.printf(
                    "Seven copies of all messages take %.0f GB, and the disk has %.0f GB free. The load stops early if it runs short.%n",
                    needed / 1e9, free / 1e9);
        }
    }

    private void runLoad() throws IOException, InterruptedException {
        var loads = new ArrayList<RunWorkspace.Child>();
        int processes = plan.loadProcesses();
        int cores = Math.min(MachineSize.cores() / 2, 3 * MachineSize.cores() / 4 / processes);
        for (Cohort cohort : plan.cohorts()) {
            for (int left = cohort.processes(); left > 0; left--) {
                int i = loads.size();
                workspace.startsYielding = returningYield && cohort.kind() == Cohort.Kind.RETURNING;
                loads.add(startClients("load-" + i, processes, cores, "load", "--process", "" + i));
            }
        }
        workspace.startsYielding = false;
        var layout = new RunLayout(workload);
        int clients = layout.publishers().size() + layout.subscribers().size();
        await("the clients to connect", () -> {
            int connected = status().connected();
            progress.show(
                    "Connecting",
                    connected / (double) clients,
                    Formats.count(connected) + " of " + Formats.count(clients) + " clients");
            return connected == clients;
        });

        Json.write(folder.startFile(), new RunFolder.Start(RunClock.epochMicrosNow() + START_DELAY_MICROS));
        follow(RunClock.await(folder, workload));
        await(
                "the results",
                () -> loads.stream().noneMatch(RunWorkspace.Child::isAlive) && Files.exists(folder.hostResultFile(0)));
    }

    /** Shows the run's progress, and ends it as soon as every fault is over and every message has arrived. */
    private void follow(RunClock clock) throws IOException, InterruptedException {
        long lastFaultEnd = workload.faults().stream()
                .mapToLong(fault -> fault.during().toMicros())
                .max()
                .orElse(0);
        long busyUntil = Math.max(lastFaultEnd, Workload.micros(workload.seconds()));
        while (!clock.isOver()) {
            LoadStatus status = status();
            long now = clock.micros();
            if (!status.published() || status.received() < status.owed()) {
                busyUntil = Math.max(busyUntil, now);
            } else if (now > busyUntil + SETTLE_MICROS) {
                Files.writeString(folder.finishedFile(), "");
            }
            progress.show("Running", now / (double) workload.deadlineMicros(), describe(now, status));
            requireHealthyParts();
            Thread.sleep(POLL_MILLIS);
            clock.readSignals();
        }
    }

    private String describe(long nowMicros, LoadStatus status) {
        return "%d s, %s acknowledged, %s delivered%s%s"
                .formatted(
                        Math.max(0, nowMicros / 1_000_000),
                        Formats.count(status.acknowledged()),
                        Formats.count(status.received()),
                        status.dropped() == 0 ? "" : ", " + Formats.count(status.dropped()) + " dropped",
                        workload.faults().stream()
                                .filter(fault -> fault.during().contains(nowMicros))
                                .map(fault -> ", " + fault.action().label() + " " + fault.members())
                                .collect(Collectors.joining()));
    }

    private void readBack() throws IOException, InterruptedException {
        progress.show("Reading back");
        RunWorkspace.Child reader = startClients("read-back", 1, MachineSize.cores(), "read-back");
        // No limit here: a reader gives up by itself when its member stops making progress.
        while (reader.isAlive()) {
            Thread.sleep(POLL_MILLIS);
            requireHealthyParts();
        }
        requireHealthyParts();
    }

    /** @param peers how many such processes run at once; together they may take half of the machine's memory */
    private RunWorkspace.Child startClients(String name, int peers, int cores, String... arguments) throws IOException {
        var options = new ArrayList<String>();
        long heapMb = Math.clamp((MachineSize.memoryBytes() >> 20) / 2 / peers, 512, 16_384);
        // A client starts under load and minds pauses just as a node does.
        options.addAll(LaunchOptions.defaultJvmOptions());
        // A pause holds up thousands of clients at once, so a large young space is to make pauses rare.
        long youngMb = Math.min(3072, heapMb / 4);
        options.addAll(List.of("-Xms" + 3 * youngMb / 2 + "m", "-Xmn" + youngMb + "m", "-Xmx" + heapMb + "m"));
        if (arguments[0].equals("load")) {
            // Otherwise half of each pause goes into the faults of fresh pages.
            options.add("-XX:+AlwaysPreTouch");
        }
        options.addAll(MachineSize.optionsForShareOf(cores));
        options.addAll(MachineSize.optionsFrom("TALLY_LOAD_JAVA_OPTS"));
        List<Path> jars = Targets.of(folder).clientClasspath(folder.exchange());
        started.add(workspace.start(name, options, jars, arguments));
        return started.getLast();
    }

    private LoadStatus status() throws IOException {
        LoadStatus total = LoadStatus.NONE;
        for (int process = 0; process < plan.loadProcesses(); process++) {
            total = total.plus(Json.readIfPresent(folder.loadStatusFile(process), LoadStatus.class)
                    .orElse(LoadStatus.NONE));
        }
        return total;
    }

    private void await(String what, Condition condition) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + STEP_PATIENCE.toNanos();
        for (boolean done = false; !done; Thread.sleep(POLL_MILLIS)) {
            done = condition.holds();
            requireHealthyParts();
            if (System.nanoTime() > deadline) {
                throw new IOException(
                        "Gave up waiting for " + what + ". The logs in " + workspace.logs() + " may say why.");
            }
        }
    }

    private void requireHealthyParts() throws IOException {
        for (RunWorkspace.Child child : started) {
            if (!child.isAlive() && child.tied().process().exitValue() != 0) {
                throw child.failure();
            }
        }
    }
}
