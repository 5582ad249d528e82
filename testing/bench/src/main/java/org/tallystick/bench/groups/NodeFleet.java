package org.tallystick.bench.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.bench.workload.Workload;
import org.tallystick.config.ClientProfile;
import org.tallystick.config.JsonFile;
import org.tallystick.config.KeyFile;
import org.tallystick.config.RosterFile;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.roster.Address;
import org.tallystick.ledger.roster.Roster;
import org.tallystick.node.clients.OpenFiles;
import org.tallystick.node.local.ChildProcess;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.FreePorts;

/** An exchange that is founded as docs/guides/deploy.md says, and the processes that host its groups. */
final class NodeFleet implements AutoCloseable {
    /** Each group keeps so many files for its clients. */
    private static final int FEWEST_CLIENTS = 150;

    /** The least that a founding takes, so that the founding limits are small too. */
    private static final int DISK_GIB_OF_A_GROUP = 8;

    private static final int HEAP_MIB_OF_A_GROUP = 64;
    private static final Duration START_PATIENCE = Duration.ofMinutes(5);

    /** One process, with the groups that it lists unless some are stopped. */
    private record Host(int member, List<Integer> groups, Path config, Path log, Address http) {}

    private final Path folder;
    private final Operator operator;
    private final int groups;
    private final long heartbeatMicros;
    private final List<String> addressOptions = new ArrayList<>();
    private final List<Host> hosts = new ArrayList<>();
    private final Map<Host, ChildProcess> running = new ConcurrentHashMap<>();
    private final Roster roster;
    private double endedCpuSeconds;

    NodeFleet(Path folder, Path logs, Operator operator, int groups, int groupsOfAProcess, int heartbeatMillis)
            throws IOException, InterruptedException {
        this.folder = folder;
        this.operator = operator;
        this.groups = groups;
        heartbeatMicros = 1000L * heartbeatMillis;
        roster = found();
        int processes = Math.ceilDiv(groups, groupsOfAProcess);
        for (int member : Workload.ALL_MEMBERS) {
            for (int process = 0; process < processes; process++) {
                int number = process;
                // Dealt out in turn, so that a group and its parent are seldom in one process.
                var host = new Host(
                        member,
                        IntStream.range(0, groups)
                                .filter(group -> group % processes == number)
                                .boxed()
                                .toList(),
                        folder.resolve(nameOf(member)).resolve("node-" + process + ".json"),
                        logs.resolve(nameOf(member) + "-" + process + ".log"),
                        FreePorts.next());
                Files.deleteIfExists(host.log);
                hosts.add(host);
            }
        }
        listAllBut(List.of());
    }

    /** As many as this machine's limit on open files allows. */
    static int mostGroupsOfAProcess() {
        return Math.clamp(
                MachineSize.openFileLimit() / (OpenFiles.besidesClients(Workload.MEMBERS) + FEWEST_CLIENTS), 1, 48);
    }

    static String nameOf(int member) {
        return Founding.usualName(member);
    }

    private Roster found() throws IOException, InterruptedException {
        for (int member : Workload.ALL_MEMBERS) {
            Files.createDirectories(folder.resolve(nameOf(member)));
            addressOptions.add("--peer-address " + FreePorts.firstOf(groups) + " --client-address "
                    + FreePorts.firstOf(groups) + " --groups 0-" + (groups - 1));
        }
        forAllMembers(member -> {
            makeKeys(member, "keys");
            operator.run("keys authority --out @/authority.key".replace("@", nameOf(member)));
            operator.run("roster member @ @/keys.pub --authority @/authority.key --out @.member"
                    .replace("@", nameOf(member)));
        });
        operator.run("roster assemble tidewater " + allWith(".member") + " --disk " + groups * DISK_GIB_OF_A_GROUP
                + "GiB --out draft.json");
        Roster draft = RosterFile.readDraft(folder.resolve("draft.json")).roster();
        forAllMembers(member -> {
            operator.run(("roster sign draft.json --fingerprint " + draft.exchange()
                            + " --mine @.member --authority @/authority.key --out @.signature")
                    .replace("@", nameOf(member)));
        });
        operator.run("roster combine draft.json " + allWith(".signature") + " --out roster.json");
        return RosterFile.readSigned(rosterFile());
    }

    private interface Errand {
        void run(int member) throws IOException, InterruptedException;
    }

    private static void forAllMembers(Errand errand) throws IOException, InterruptedException {
        try (ExecutorService offices = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Integer> done : Workload.ALL_MEMBERS.stream()
                    .map(member -> offices.submit(() -> {
                        errand.run(member);
                        return member;
                    }))
                    .toList()) {
                done.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("The founding failed. " + e.getMessage(), e);
        }
    }

    private static String allWith(String suffix) {
        return Workload.ALL_MEMBERS.stream()
                .map(member -> nameOf(member) + suffix)
                .collect(Collectors.joining(" "));
    }

    /** The member's nodes look for their next keys in the folder {@code next}. */
    void makeKeys(int member, String name) throws IOException, InterruptedException {
        operator.run("keys node " + addressOptions.get(member) + " --out " + nameOf(member) + "/" + name);
    }

    /** Each process that is running stops those groups, and starts any other that it had stopped. */
    void listAllBut(Collection<Integer> stopped) {
        for (Host host : hosts) {
            ObjectNode config = JsonFile.newObject()
                    .put("roster", "../roster.json")
                    .put("exchange", roster.exchange().toString())
                    .put("member", nameOf(host.member))
                    .put("keys", "keys")
                    .put("nextKeys", "next")
                    .put("data", "data")
                    .put("httpListen", host.http.toString());
            host.groups.stream().filter(group -> !stopped.contains(group)).forEach(config.putArray("groups")::add);
            config.putObject("tuning")
                    .put("heartbeatMicros", heartbeatMicros)
                    .put("silenceMicros", Math.max(Tuning.DEFAULT.silenceMicros(), 4 * heartbeatMicros));
            JsonFile.write(host.config, config);
        }
    }

    /** Returns once every group of every process is ready. */
    void startAll() throws IOException, InterruptedException {
        for (Host host : hosts) {
            int heapMib = 256 + HEAP_MIB_OF_A_GROUP * host.groups.size();
            var options = new ArrayList<>(List.of("-Xmx" + heapMib + "m", "-Xms192m", "-Xmn96m"));
            options.addAll(MachineSize.optionsForShareOf(4 * MachineSize.cores() / hosts.size()));
            if (hosts.size() > MachineSize.cores()) {
                // Each would take about a minute of a core to compile its code well.
                options.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:-UseG1GC", "-XX:+UseSerialGC"));
            }
            options.addAll(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS"));
            running.put(host, ChildProcess.start(Operator.commandLine(options, "node", host.config), host.log));
        }
        awaitReady();
    }

    void awaitReady() throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + START_PATIENCE.toNanos();
        for (Host host : hosts) {
            while (!isReady(host)) {
                requireAlive();
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException("A node did not become ready. See " + host.log + ".");
                }
                Thread.sleep(250);
            }
        }
    }

    private static boolean isReady(Host host) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + host.http + "/ready").toURL().openConnection(Proxy.NO_PROXY);
            connection.setReadTimeout(10_000);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException notYet) {
            return false;
        }
    }

    void requireAlive() throws IOException {
        for (Map.Entry<Host, ChildProcess> each : running.entrySet()) {
            if (each.getValue().exitCode().isPresent()) {
                List<String> lines = Files.readAllLines(each.getKey().log);
                throw new IOException("A node ended by itself. " + each.getKey().log + " ends with: "
                        + String.join("\n", lines.subList(Math.max(0, lines.size() - 4), lines.size())));
            }
        }
    }

    Stream<ChildProcess> processesOf(int member) {
        return hosts.stream()
                .filter(host -> host.member == member)
                .map(host -> Objects.requireNonNull(running.get(host)));
    }

    int processCount() {
        return hosts.size();
    }

    Path rosterFile() {
        return folder.resolve("roster.json");
    }

    ClientProfile issue(int member, String app) {
        return ClientProfile.issue(
                roster,
                member,
                KeyFile.readAuthority(folder.resolve(nameOf(member)).resolve("authority.key")),
                app);
    }

    double cpuSeconds() {
        return endedCpuSeconds + usages().mapToDouble(ProcessUsage::cpuSeconds).sum();
    }

    double memoryGb() {
        return usages().mapToDouble(ProcessUsage::rssMb).sum() / 1024;
    }

    private Stream<ProcessUsage> usages() {
        return running.values().stream()
                .flatMap(child -> ProcessUsage.of(child.process().pid()).stream());
    }

    /** kill -9 of all at the same moment. */
    void killAll() {
        endedCpuSeconds = cpuSeconds();
        running.values().forEach(child -> child.process().destroyForcibly());
        running.values().forEach(ChildProcess::kill);
        running.clear();
    }

    @Override
    public void close() {
        killAll();
    }
}
