package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.broker.BenchTarget;
import org.tallystick.bench.broker.tallystick.BenchMirrors;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.Plan;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.host.NodeHost;
import org.tallystick.bench.load.LoadProcess;
import org.tallystick.bench.load.ReadBack;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.Tasks;
import org.tallystick.bench.report.HistoryCheck;
import org.tallystick.bench.report.HtmlReport;
import org.tallystick.bench.report.ReportBuilder;
import org.tallystick.bench.report.RunReport;
import org.tallystick.bench.report.TextSummary;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.Workload;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LocalColdStores;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parts of a run, in the order in which they are used. {@code docs/guides/benchmarks.md} shows them on several machines. */
abstract class RunSteps {
    /** The option that every part takes. */
    static final class Dir {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The run's folder, or a copy.")
        private Path path;

        RunFolder folder() {
            return new RunFolder(path);
        }
    }

    /** The option of the parts that run clients. */
    static final class Threads {
        @Option(
                names = "--threads",
                paramLabel = "N",
                description = "The clients' threads. Default: one for each core.")
        private int count = MachineSize.cores();
    }

    @Command(
            name = "prepare",
            description = "Writes a run's plan and keys into a folder, to be copied to each machine.")
    void prepare(
            @Parameters(paramLabel = "WORKLOAD.yaml") Path workload,
            @Mixin Dir dir,
            @Option(
                            names = "--hosts",
                            split = ",",
                            paramLabel = "HOST",
                            description = "Where members 0 to 6 will run: once, or group by group.")
                    @Nullable
                    List<String> hosts,
            @Mixin PlanOptions options)
            throws IOException {

        Plan plan = options.plan(workload, hosts == null ? List.of() : hosts);
        if (hosts != null && hosts.size() != Workload.MEMBERS && hosts.size() != plan.nodeCount()) {
            throw new IllegalArgumentException(
                    "--hosts needs seven names, one for each member, or seven for each group. A name may repeat.");
        }
        prepare(dir.folder(), plan);
        System.out.printf(
                "Prepared %s for load processes 0 to %d. It holds every member's private keys.%n",
                dir.folder().root(), plan.loadProcesses() - 1);
    }

    static void prepare(RunFolder folder, Plan plan) throws IOException {
        if (Files.exists(folder.planFile())) {
            throw new IOException(folder.root() + " already holds a run. Each run needs a fresh folder.");
        }
        Json.write(folder.planFile(), plan);
        Files.createDirectories(folder.exchange());
        Targets.named(plan.target()).prepare(folder.exchange(), plan.workload(), plan.groups(), plan.hosts());
        if (!plan.cold().isEmpty()) {
            LocalColdStores.addTo(ExchangeFolder.open(folder.exchange()), plan.cold());
        }
    }

    @Command(name = "mirror", hidden = true)
    void mirror(@Mixin Dir dir, @Option(names = "--config", required = true) String name)
            throws IOException, InterruptedException {
        BenchMirrors.run(dir.folder().exchange().resolve(name));
    }

    @Command(name = "nodes", description = "Runs members on this machine, with their faults, until it is stopped.")
    void nodes(
            @Mixin Dir dir,
            @Option(names = "--members", split = ",", paramLabel = "M", description = "Default: all seven.") @Nullable
                    List<Integer> given,
            @Option(names = "--groups", split = ",", paramLabel = "G", description = "Default: all groups.") @Nullable
                    List<Integer> givenGroups,
            @Option(
                            names = "--logs",
                            paramLabel = "DIR",
                            description = "For the nodes' logs. Default: in the run's folder.")
                    @Nullable
                    Path logs)
            throws IOException, InterruptedException {
        List<Integer> members = given == null ? Workload.ALL_MEMBERS : given;
        if (!Workload.ALL_MEMBERS.containsAll(members)) {
            throw new IllegalArgumentException("Members are numbered from 0 to 6.");
        }
        RunFolder folder = dir.folder();
        List<Integer> allGroups =
                IntStream.range(0, folder.plan().groups()).boxed().toList();
        List<Integer> groups = givenGroups == null ? allGroups : givenGroups;
        if (!allGroups.containsAll(groups)) {
            throw new IllegalArgumentException("This run's groups are " + allGroups + ".");
        }
        List<Integer> here = groups.stream()
                .flatMap(group -> members.stream().map(member -> group * Workload.MEMBERS + member))
                .toList();
        Workload workload = folder.plan().workload();
        Path data = Files.createDirectories(folder.root().resolve("data"));
        Path logFolder = Files.createDirectories(logs == null ? folder.root().resolve("logs") : logs.toAbsolutePath());
        try (BenchNodes nodes = Targets.of(folder).startNodes(folder.exchange(), workload, here, data, logFolder)) {
            new NodeHost(folder, new RunLayout(workload), nodes, here, data).run();
            System.err.println("The load is over. Stop this command once the log has been read back.");
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    @Command(name = "topics", description = "Creates the topics, once all members run.")
    void topics(@Mixin Dir dir) throws IOException, InterruptedException {
        RunFolder folder = dir.folder();
        var layout = new RunLayout(folder.plan().workload());
        var options = new BenchClients.Options(
                layout.topics(), folder.plan().encrypted(), false, 1, LoadProcess.PUBLISHER_BUFFER_BYTES);
        try (BenchClients clients = Targets.of(folder).openClients(folder.exchange(), options)) {
            clients.createTopics();
        }
    }

    @Command(name = "load", description = "Connects one share of the clients, waits for the start, and runs them.")
    void load(
            @Mixin Dir dir,
            @Option(names = "--process", required = true, paramLabel = "I", description = "Which share, from 0.")
                    int process,
            @Mixin Threads threads)
            throws IOException, InterruptedException {
        new LoadProcess(dir.folder(), Targets.of(dir.folder()), process).run(threads.count);
    }

    @Command(name = "start", description = "Sets second 0 for the parts that use this folder. Run it on every machine.")
    void start(
            @Mixin Dir dir,
            @Option(names = "--at", required = true, paramLabel = "TIME", description = "In seconds since 1970.")
                    long epochSeconds)
            throws IOException {
        long epochMicros = epochSeconds * 1_000_000;
        if (epochMicros < RunClock.epochMicrosNow()) {
            throw new IllegalArgumentException("That time has passed. Half a minute from now is --at "
                    + (Instant.now().getEpochSecond() + 30));
        }
        RunFolder folder = dir.folder();
        System.out.println(folder.plan().name() + " starts at " + Instant.ofEpochSecond(epochSeconds));
        Json.write(folder.startFile(), new RunFolder.Start(epochMicros));
    }

    @Command(name = "read-back", description = "Reads the whole log from honest members, each alone, for the checker.")
    void readBack(
            @Mixin Dir dir,
            @Option(names = "--members", split = ",", paramLabel = "M", description = "Default: all that never lie.")
                    @Nullable
                    List<Integer> members,
            @Mixin Threads threads)
            throws IOException, InterruptedException {
        RunFolder folder = dir.folder();
        List<Integer> from = members == null ? folder.plan().readBackFrom() : members;
        for (int member : ReadBack.fromEach(folder, Targets.of(folder), from, threads.count)) {
            System.err.println(
                    "Member " + member + " did not serve the whole log. The checker will say what is missing.");
        }
    }

    @Command(name = "report", description = "Checks the history and merges all results into the report.")
    int report(
            @Mixin Dir dir,
            @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where the report goes.")
                    Path out)
            throws IOException, InterruptedException {
        return report(dir.folder(), out);
    }

    static int report(RunFolder folder, Path out) throws IOException, InterruptedException {
        BenchTarget target = Targets.of(folder);
        var verdict = new FutureTask<>(() -> HistoryCheck.of(folder, target));
        Thread.ofPlatform().daemon().name("judge").start(verdict);
        RunReport report = ReportBuilder.of(folder).report(Tasks.result(verdict));
        Json.write(out.resolve("report.json"), report);
        Files.writeString(out.resolve("report.html"), HtmlReport.of(report));
        System.out.println(TextSummary.of(report));
        System.out.println("  report      " + out.resolve("report.html"));
        return report.exitCode();
    }
}
