package org.tallystick.node.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tallystick.config.Folders;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.NodeMain;

/**
 * How to start a node process: {@code java DEFAULTS jvmOptions -cp classpath mainClass node.json... arguments}.
 *
 * @param jvmOptions they follow the defaults, and so override them
 */
public record LaunchOptions(String mainClass, String classpath, List<String> jvmOptions, List<String> arguments)
        implements NodeLauncher {
    /** The default options start with more heap than a small machine can give each of its nodes. */
    private static final int ROOMY_HEAP_MIB = 2048;

    public LaunchOptions {
        jvmOptions = List.copyOf(jvmOptions);
        arguments = List.copyOf(arguments);
    }

    /** The shipped node, from this process's own class path. */
    public static LaunchOptions standard() {
        return new LaunchOptions(NodeMain.class.getName(), System.getProperty("java.class.path"), List.of(), List.of());
    }

    public LaunchOptions withMain(Class<?> main, String... mainArguments) {
        return new LaunchOptions(main.getName(), classpath, jvmOptions, List.of(mainArguments));
    }

    public LaunchOptions withJvmOptions(List<String> options) {
        return new LaunchOptions(mainClass, classpath, options, arguments);
    }

    /** The options that every node should run with. */
    public static List<String> defaultJvmOptions() {
        try (InputStream in = Objects.requireNonNull(NodeMain.class.getResourceAsStream("jvm.options"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Launched launch(ExchangeFolder folder, int member, int group) throws IOException {
        return launch(folder, member, List.of(group));
    }

    @Override
    public Launched launch(ExchangeFolder folder, int member, List<Integer> groups) throws IOException {
        int group = groups.getFirst();
        // A killed process leaves its unpacked native libraries behind.
        Path temporary = folder.nodeFolder(member, group).resolve("tmp");
        Folders.delete(temporary);
        Files.createDirectories(temporary);
        int nodesOnMachine = Math.max(folder.size(), folder.nodesOnMachineOf(member, group) / groups.size());
        List<Path> configFiles =
                groups.stream().map(each -> folder.configFile(member, each)).toList();
        return ChildProcess.start(command(configFiles, temporary, nodesOnMachine), folder.logFile(member, group));
    }

    List<String> command(List<Path> configFiles, Path temporaryFolder, int nodesOnMachine) {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        boolean choosesCollector = jvmOptions.stream().anyMatch(LaunchOptions::choosesCollector);
        defaultJvmOptions().stream()
                .filter(option -> !(choosesCollector && choosesCollector(option)))
                .forEach(command::add);
        long heapMib = heapMib(nodesOnMachine);
        command.add("-Xmx" + heapMib + "m");
        if (heapMib < ROOMY_HEAP_MIB) {
            command.addAll(List.of("-Xms256m", "-Xmn128m", "-XX:MinHeapFreeRatio=40"));
        }
        // Each would also size its compilers, collector and pools for all the cores.
        int cores = Runtime.getRuntime().availableProcessors();
        command.add("-XX:ActiveProcessorCount=" + Math.min(cores, Math.max(2, 2 * cores / nodesOnMachine)));
        command.add("-XX:CICompilerCount=2");
        command.add("-Djava.io.tmpdir=" + temporaryFolder);
        command.addAll(InheritedCache.optionsFor(classpath));
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", classpath, mainClass));
        configFiles.forEach(file -> command.add(file.toString()));
        command.addAll(arguments);
        return command;
    }

    private static boolean choosesCollector(String option) {
        return option.matches("-XX:\\+Use\\w+GC");
    }

    /** Left alone, each of the nodes would claim a quarter of the machine. */
    private static long heapMib(int nodesOnMachine) {
        long machineMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / Limits.MIB;
        return Math.clamp(machineMib / 3 / nodesOnMachine, 512, 8192);
    }
}
