package org.tallystick.bench.thin;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.stream.Stream;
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

    private record Running(ChildProcess child, Path log, int member, String http, CoreWaits threads) {}

    private final ThinOptions options;
    private final Path checkout;
    private final List<Running> all = new ArrayList<>();

    ThinNodes(ThinOptions options, Path checkout) {
        this.options = options;
        this.checkout = checkout.toAbsolutePath();
    }

    /** Founds the exchange, and starts a process for each {@code node.json} of it. */
    ExchangeFolder start() throws IOException, InterruptedException {
        Path listed = checkout.resolve("cli/target/runtime.classpath");
        if (!Files.exists(listed)) {
            throw new IOException(checkout + " is not a built checkout. Run ./tally --version there.");
        }
        String classpath = Files.readString(listed).strip();
        Process founding = new ProcessBuilder(
                        JAVA,
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classpath + File.pathSeparator + System.getProperty("java.class.path"),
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
        List<Path> files;
        try (Stream<Path> found = Files.find(options.dir, 2, (path, _) -> path.endsWith("node.json"))) {
            files = found.sorted().toList();
        }
        for (Path file : files) {
            var config = (ObjectNode) JSON.readTree(file.toFile());
            int member =
                    folder.roster().memberNames().indexOf(config.get("member").asText());
            adjust(config, files.size() / options.members);
            JSON.writeValue(file.toFile(), config);
            Path log = file.resolveSibling("node.log");
            ChildProcess child = ChildProcess.start(command(member, classpath, file), log);
            all.add(new Running(child, log, member, config.get("httpListen").asText(), new CoreWaits()));
        }
        return folder;
    }

    private void adjust(ObjectNode config, int processesOfMember) {
        config.put("diskMibPerSecond", options.diskMibPerSecond / processesOfMember);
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

    private List<String> command(int member, String classpath, Path configFile) {
        var command = new ArrayList<>(List.of("taskset", "-c", options.coresOf(member), JAVA));
        command.add("@" + checkout.resolve("broker/node/src/main/resources/org/tallystick/node/jvm.options"));
        command.addAll(List.of("-Xms" + options.heap, "-Xmx" + options.heap, "-XX:+AlwaysPreTouch"));
        command.add("-Djava.io.tmpdir=" + options.dir);
        command.addAll(options.jvmOptions);
        command.addAll(all.isEmpty() ? options.firstJvmOptions : List.of());
        command.addAll(List.of("-cp", classpath, NodeMain.class.getName(), configFile.toString()));
        return command;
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

    /** What each kind of thread of a mean member has used since the last call. */
    Map<String, ThreadUse> threadUse() throws IOException {
        requireRunning();
        var kinds = new TreeMap<String, ThreadUse>();
        double share = options.isAlone() ? 1 : 1.0 / options.members;
        for (Running one : measured()) {
            one.threads
                    .read(Path.of("/proc/" + one.child.process().pid()))
                    .byKind()
                    .forEach((kind, use) -> kinds.merge(kind, use.times(share), ThreadUse::plus));
        }
        return kinds;
    }

    /** Each node's median of each second since then, in milliseconds. */
    Map<Stage, List<Double>> stagesSince(long dateMillis) throws IOException {
        var medians = new EnumMap<Stage, List<Double>>(Stage.class);
        for (Running one : measured()) {
            URI page = URI.create("http://" + one.http + "/stages?since=" + dateMillis);
            JsonNode seconds;
            try (var in = page.toURL().openStream()) {
                seconds = JSON.readTree(in);
            }
            for (StageTimes.Second second : JSON.treeToValue(seconds, StageTimes.Second[].class)) {
                second.stages()
                        .forEach((stage, times) -> medians.computeIfAbsent(stage, _ -> new ArrayList<>())
                                .add(times.p50Micros() / 1e3));
            }
        }
        return medians;
    }

    @Override
    public void close() throws IOException {
        all.forEach(one -> one.child.kill());
        Folders.delete(options.dir);
    }
}
