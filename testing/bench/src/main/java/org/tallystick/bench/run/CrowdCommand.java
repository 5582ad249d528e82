package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.tallystick.Crowd;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.machine.CorePinning;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally bench crowd}. */
@Command(name = "crowd", description = "Another benchmark: many clients start at once, beside one that is running.")
final class CrowdCommand implements Callable<Integer> {
    /** Each may need a connection to every member, and a process may have only 20,000 files. */
    private static final int CLIENTS_PER_PROCESS = 2400;

    private static final long CALM_NANOS = 5_000_000_000L;

    @Option(names = "--publishers", paramLabel = "N", description = "Each sends one message. Default: 15200.")
    private int publishers = 15_200;

    @Option(names = "--subscribers", paramLabel = "N", description = "Each reads 12 partitions. Default: 2000.")
    private int subscribers = 2000;

    @Option(names = "--out", paramLabel = "DIR", description = "For the logs. The data is kept there meanwhile.")
    private @Nullable Path out;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (out == null || publishers < 0 || subscribers < 0 || publishers + subscribers == 0) {
            throw new IllegalArgumentException("Name a folder, and at least one client: tally bench crowd --out DIR");
        }
        var nodeOptions = new ArrayList<>(
                MachineSize.optionsForShareOf(Math.max(1, 2 * MachineSize.cores() / 3 / Workload.MEMBERS)));
        nodeOptions.addAll(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS"));
        try (var _ = CorePinning.start(Workload.MEMBERS);
                var workspace = new RunWorkspace(out, false, List.of());
                var crowd = new Crowd(workspace.folder().exchange(), nodeOptions)) {
            run(workspace, crowd);
        }
        return 0;
    }

    private void run(RunWorkspace workspace, Crowd crowd) throws IOException {
        RunFolder folder = workspace.folder();
        int processes = Math.ceilDiv(publishers + subscribers, CLIENTS_PER_PROCESS);
        var options = new ArrayList<>(List.of("-Xmx3g", "-XX:+UseParallelGC"));
        options.addAll(MachineSize.optionsForShareOf(Math.max(1, MachineSize.cores() / 3 / processes)));
        options.addAll(MachineSize.optionsFrom("TALLY_LOAD_JAVA_OPTS"));
        var children = new ArrayList<RunWorkspace.Child>();
        for (int process = 0; process < processes; process++) {
            children.add(workspace.start(
                    "crowd-" + process,
                    options,
                    List.of(),
                    "crowd",
                    "--publishers=" + publishers,
                    "--subscribers=" + subscribers,
                    "load",
                    "--process=" + process,
                    "--of=" + processes));
        }
        var running = crowd.fill();
        crowd.publishUntil(running, () -> haveAll(children, process -> readyFile(folder, process)));
        long calmUntilNanos = System.nanoTime() + CALM_NANOS;
        Latencies calm = crowd.publishUntil(running, () -> System.nanoTime() > calmUntilNanos);
        double cpuBefore = crowd.nodesCpuSeconds();
        Files.createFile(folder.startFile());
        Latencies meanwhile = crowd.publishUntil(running, () -> haveAll(children, folder::loadResultFile));
        double nodesCpuSeconds = crowd.nodesCpuSeconds() - cpuBefore;

        var served = new ArrayList<Crowd.Served>();
        for (int process = 0; process < processes; process++) {
            if (!children.get(process).isAlive()) {
                throw children.get(process).failure();
            }
            served.add(Json.read(folder.loadResultFile(process), Crowd.Served.class));
        }
        report(
                "publishers",
                publishers,
                served.stream().map(Crowd.Served::publishers).toList());
        report(
                "subscribers",
                subscribers,
                served.stream().map(Crowd.Served::subscribers).toList());
        System.out.printf(
                "running client: p99 %.0f ms before, %.0f ms meanwhile%n",
                calm.percentileMs(99), meanwhile.percentileMs(99));
        System.out.printf(
                "CPU: nodes %.0f s, clients %.0f s%n",
                nodesCpuSeconds,
                served.stream().mapToDouble(Crowd.Served::cpuSeconds).sum());
    }

    /** Also true once a process has ended, since its file would never come. */
    private static boolean haveAll(List<RunWorkspace.Child> children, Function<Integer, Path> fileOf) {
        return IntStream.range(0, children.size()).allMatch(process -> Files.exists(fileOf.apply(process)))
                || !children.stream().allMatch(RunWorkspace.Child::isAlive);
    }

    private static void report(String kind, int count, List<String> byProcess) {
        var all = new Latencies();
        byProcess.forEach(encoded -> all.add(Latencies.decode(encoded)));
        long served = all.finiteCount();
        all.expect(count - served);
        if (count > 0) {
            System.out.printf(
                    "%s: %,d of %,d served, half in %.1f s, 99%% in %.1f s, all in %.1f s%n",
                    kind,
                    served,
                    count,
                    all.percentileMs(50) / 1000,
                    all.percentileMs(99) / 1000,
                    all.percentileMs(100) / 1000);
        }
    }

    private static Path readyFile(RunFolder folder, int process) {
        return folder.loadStatusFile(process);
    }

    /** Its clients stay connected until the process is ended, as the others may still be starting. */
    @Command(name = "load", hidden = true)
    void load(@Mixin RunSteps.Dir dir, @Option(names = "--process") int process, @Option(names = "--of") int processes)
            throws IOException, InterruptedException {
        RunFolder folder = dir.folder();
        int first = publishers * process / processes;
        var publishing = Crowd.issue(folder.exchange(), IntStream.range(first, publishers * (process + 1) / processes));
        var subscribing = Crowd.issue(
                folder.exchange(),
                IntStream.range(subscribers * process / processes, subscribers * (process + 1) / processes)
                        .map(number -> publishers + number));
        Json.write(readyFile(folder, process), true);
        while (!Files.exists(folder.startFile())) {
            Thread.sleep(10);
        }
        Json.write(folder.loadResultFile(process), Crowd.start(publishing, subscribing, first, MachineSize.cores()));
        Thread.sleep(Long.MAX_VALUE);
    }
}
