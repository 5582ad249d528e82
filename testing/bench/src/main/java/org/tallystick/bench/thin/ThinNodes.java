package org.tallystick.bench.thin;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tallystick.bench.folder.ThreadUse;
import org.tallystick.bench.machine.CoreWaits;
import org.tallystick.config.Folders;
import org.tallystick.node.NodeMain;
import org.tallystick.node.local.ChildProcess;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.stages.Stage;
import org.tallystick.node.stages.StageTimes;

/** A fresh exchange of one checkout's nodes, each member on cores of its own. */
final class ThinNodes implements AutoCloseable {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Running(ChildProcess child, Path log, int member, List<String> httpAddresses, CoreWaits threads) {}

    private final ThinOptions options;
    private final Path checkout;
    private final List<Running> all = new ArrayList<>();

    ThinNodes(ThinOptions options, Path checkout) {
        this.options = options;
        this.checkout = checkout;
    }

    private static String classpathOf(Path built) throws IOException {
        Path listed = built.resolve("cli/target/runtime.classpath");
        if (!Files.exists(listed)) {
            throw new IOException(built + " is not a built checkout. Run ./tally --version there.");
        }
        return Files.readString(listed).strip();
    }

    /** Founds the exchange, and starts it. */
    ExchangeFolder start() throws IOException, InterruptedException {
        Process founding = new ProcessBuilder(
                        JAVA,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classpathOf(checkout) + File.pathSeparator + System.getProperty("java.class.path"),
                        ThinFounding.class.getName(),
                        options.dir.toString(),
                        Integer.toString(options.members),
                        Integer.toString(options.groups()))
                .inheritIO()
                .start();
        if (founding.waitFor() != 0) {
            throw new IOException("The exchange could not be founded.");
        }
        ExchangeFolder folder = ExchangeFolder.open(options.dir);
        List<Integer> groups = IntStream.range(0, options.groups()).boxed().toList();
        for (int member = 0; member < options.members; member++) {
            for (List<Integer> together :
                    options.isApart ? groups.stream().map(List::of).toList() : List.of(groups)) {
                launch(folder, member, together);
            }
        }
        return folder;
    }

    private void launch(ExchangeFolder folder, int member, List<Integer> groups) throws IOException {
        Path built = options.oddCheckout != null && member % 2 == 1 ? options.oddCheckout : checkout;
        var command = new ArrayList<>(List.of("taskset", "-c", options.coresOf(member), JAVA));
        command.add("@" + built.resolve("broker/node/src/main/resources/org/tallystick/node/jvm.options"));
        command.addAll(List.of("-Xms" + options.heap, "-Xmx" + options.heap, "-XX:+AlwaysPreTouch"));
        command.add("-Djava.io.tmpdir=" + options.dir);
        command.addAll(options.jvmOptions);
        command.addAll(all.isEmpty() ? options.firstJvmOptions : List.of());
        command.addAll(List.of("-cp", classpathOf(built), NodeMain.class.getName()));
        var httpAddresses = new ArrayList<String>();
        for (int group : groups) {
            File file = folder.configFile(member, group).toFile();
            var config = (ObjectNode) JSON.readTree(file);
            adjust(config);
            JSON.writeValue(file, config);
            command.add(file.toString());
            httpAddresses.add(config.get("httpListen").asText());
        }
        Path log = folder.logFile(member, groups.getFirst());
        all.add(new Running(ChildProcess.start(command, log), log, member, httpAddresses, new CoreWaits()));
    }

    private void adjust(ObjectNode config) {
        config.put("diskMibPerSecond", options.diskMibPerSecond / options.groups());
        if (options.clientThreads != null) {
            config.withObjectProperty("threads").put("clients", options.clientThreads);
        }
        if (options.peerThreads != null) {
            config.withObjectProperty("threads").put("peers", options.peerThreads);
        }
        if (options.paceMicros != null) {
            config.withObjectProperty("tuning").put("paceMicros", options.paceMicros);
        }
    }

    private List<Running> measured() {
        return all.stream().filter(one -> one.member == 0 || !options.isAlone()).toList();
    }

    void requireRunning() throws IOException {
        for (Running one : all) {
            if (one.child.exitCode().isPresent()) {
                throw new IOException("A node has stopped. It said:\n" + Files.readString(one.log));
            }
        }
    }

    /** By measured member, what each kind of its threads has used since the last call. */
    List<Map<String, ThreadUse>> threadUse() throws IOException {
        requireRunning();
        var byMember = new TreeMap<Integer, Map<String, ThreadUse>>();
        for (Running one : measured()) {
            Map<String, ThreadUse> kinds = byMember.computeIfAbsent(one.member, _ -> new TreeMap<>());
            one.threads
                    .read(Path.of("/proc/" + one.child.process().pid()))
                    .byKind()
                    .forEach((kind, use) -> kinds.merge(kind, use, ThreadUse::plus));
        }
        return List.copyOf(byMember.values());
    }

    /** What each node has timed in each second since then. */
    Map<Stage, List<StageTimes.Percentiles>> stagesSince(long dateMillis) throws IOException {
        var stages = new EnumMap<Stage, List<StageTimes.Percentiles>>(Stage.class);
        for (String address :
                measured().stream().flatMap(one -> one.httpAddresses.stream()).toList()) {
            URI page = URI.create("http://" + address + "/stages?since=" + dateMillis);
            try (var in = page.toURL().openStream()) {
                for (StageTimes.Second second : JSON.readValue(in, StageTimes.Second[].class)) {
                    second.stages()
                            .forEach((stage, times) -> stages.computeIfAbsent(stage, _ -> new ArrayList<>())
                                    .add(times));
                }
            }
        }
        return stages;
    }

    @Override
    public void close() throws IOException {
        all.forEach(one -> one.child.kill());
        Folders.delete(options.dir);
    }
}
