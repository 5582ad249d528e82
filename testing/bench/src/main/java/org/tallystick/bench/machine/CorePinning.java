package org.tallystick.bench.machine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives each node of a run cores of its own, and the load processes the rest, so that a frozen node lends none and a waking one takes
 * none. It works on processes from outside, so it pins a run of any commit alike, and a node again after a restart.
 */
public final class CorePinning implements AutoCloseable {
    private static final long POLL_MILLIS = 250;

    /** A thread that starts during the first sweep may inherit the old cores. */
    private static final int SWEEPS = 2;

    private final List<Integer> cores;
    private final int nodeCount;
    private final int coresPerNode;
    private final List<String> nodeConfigurations = new ArrayList<>();
    private final Map<Long, Integer> sweeps = new HashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("pinning").daemon().factory());

    CorePinning(List<Integer> cores, int nodeCount) {
        this.cores = cores;
        this.nodeCount = nodeCount;
        coresPerNode = Math.max(1, 2 * cores.size() / 3 / nodeCount);
        if (nodeCount >= cores.size()) {
            throw new IllegalArgumentException(
                    "--pin needs a core for each of %d nodes and one for the clients, and has %d."
                            .formatted(nodeCount, cores.size()));
        }
    }

    /** Shares out the cores that this process may use, among its descendants, until it is closed. */
    public static CorePinning start(int nodeCount) throws IOException {
        String allowed = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
        var pinning = new CorePinning(parse(allowed), nodeCount);
        taskset(ProcessHandle.current().pid(), pinning.cores); // Fails now if that program is missing.
        var _ = pinning.thread.scheduleWithFixedDelay(pinning::sweep, 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
        return pinning;
    }

    /** @param list as Linux writes it, such as {@code 0-3,8} */
    static List<Integer> parse(String list) {
        return Stream.of(list.split(","))
                .map(range -> List.of(range.split("-")))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast())))
                .boxed()
                .toList();
    }

    /** The words to put before a command, so that the nodes which it starts size themselves for their own cores. */
    public List<String> commandPrefix() {
        var options = new ArrayList<>(MachineSize.optionsForShareOf(coresPerNode));
        options.addAll(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS"));
        return List.of("env", "TALLY_NODE_JAVA_OPTS=" + String.join(" ", options));
    }

    /** Empty for a process that is neither a node nor a load process. A node is known by its configuration file. */
    Optional<List<Integer>> coresOf(List<String> command) {
        if (!command.getFirst().endsWith("java")) {
            return Optional.empty();
        }
        if (command.contains("load")) {
            return Optional.of(cores.subList(nodeCount * coresPerNode, cores.size()));
        }
        return command.stream()
                .filter(word -> !word.startsWith("-") && (word.endsWith(".json") || word.endsWith(".properties")))
                .findFirst()
                .map(configuration -> {
                    if (!nodeConfigurations.contains(configuration)) {
                        nodeConfigurations.add(configuration);
                    }
                    int first = nodeConfigurations.indexOf(configuration) % nodeCount * coresPerNode;
                    return cores.subList(first, first + coresPerNode);
                });
    }

    private void sweep() {
        for (ProcessHandle process : ProcessHandle.current().descendants().toList()) {
            if (sweeps.getOrDefault(process.pid(), 0) == SWEEPS) {
                continue;
            }
            try {
                // ProcessHandle cuts long commands short.
                String words =
                        Files.readString(Path.of("/proc/" + process.pid(), "cmdline"), StandardCharsets.ISO_8859_1);
                Optional<List<Integer>> own = coresOf(List.of(words.split("\0", -1)));
                if (own.isPresent() && taskset(process.pid(), own.get())) {
                    sweeps.merge(process.pid(), 1, Integer::sum);
                }
            } catch (IOException ended) {
                sweeps.remove(process.pid());
            }
        }
    }

    private static boolean taskset(long pid, List<Integer> cores) throws IOException {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", list, Long.toString(pid))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        return taskset.onExit().join().exitValue() == 0;
    }

    @Override
    public void close() {
        thread.close();
    }
}
