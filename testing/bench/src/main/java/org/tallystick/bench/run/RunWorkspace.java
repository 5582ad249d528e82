package org.tallystick.bench.run;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.node.local.ChildProcess;

/** The working folder and the child processes of a run on one machine. Neither outlives the run, however it ends. */
final class RunWorkspace implements AutoCloseable {
    /** Waits for its input to close, as it does even if this process is killed. The children then take a moment to die. */
    private static final String SWEEPER =
            "trap '' INT TERM HUP PIPE; read never; for try in 1 2 3 4 5; do sleep 1; rm -rf \"$1\"; done";

    private static final int LOG_LINES_SHOWN = 12;
    private static final int ENDED_BY_CTRL_C = 130;
    private static final List<String> JAVA_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-UsePerfData",
            "-Dio.netty.leakDetection.level=disabled");

    record Child(String name, ChildProcess tied, Path log) {
        boolean isAlive() {
            return tied.process().isAlive();
        }

        IOException failure() throws IOException {
            if (tied.process().exitValue() == ENDED_BY_CTRL_C) {
                return new IOException("The run was stopped.");
            }
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            return new IOException("The run's '%s' part ended with code %d. Its log, %s, ends:%n  %s"
                    .formatted(
                            name,
                            tied.process().exitValue(),
                            log,
                            String.join(
                                    "\n  ", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()))));
        }
    }

    private final RunFolder folder;
    private final Path logs;
    private final List<String> commandPrefix;
    private final @Nullable Process sweeper;
    private final List<Child> children = new ArrayList<>();
    private final Thread onSignal = new Thread(this::cleanUp);
    private boolean closed;

    /** A command that lowers the priority of the children that it starts from now on, or nothing. */
    List<String> lowering = List.of();

    RunWorkspace(Path out, boolean keep, List<String> commandPrefix) throws IOException {
        this.commandPrefix = commandPrefix;
        folder = new RunFolder(out.resolve("work"));
        if (Files.exists(folder.root())) {
            throw new IOException(
                    folder.root() + " exists. If no run is using it, delete it; or choose another --out.");
        }
        logs = Files.createDirectories(out.toAbsolutePath().resolve("logs"));
        // A report from an earlier run must not pass for this one's.
        Files.deleteIfExists(out.resolve("report.json"));
        Files.deleteIfExists(out.resolve("report.html"));
        Files.createDirectory(folder.root());
        sweeper = keep
                ? null
                : new ProcessBuilder(
                                "/bin/sh",
                                "-c",
                                SWEEPER,
                                "sweeper",
                                folder.root().toString())
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start();
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    RunFolder folder() {
        return folder;
    }

    Path logs() {
        return logs;
    }

    /** Starts one of the {@link RunSteps} in a process of its own. */
    synchronized Child start(String name, List<String> javaOptions, List<Path> moreJars, String... arguments)
            throws IOException {
        if (closed) {
            throw new IOException("The run was stopped.");
        }
        var classpath = new StringBuilder(System.getProperty("java.class.path"));
        moreJars.forEach(jar -> classpath.append(File.pathSeparator).append(jar));
        var command = new ArrayList<>(commandPrefix);
        command.addAll(lowering);
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JAVA_OPTIONS);
        command.addAll(javaOptions);
        command.addAll(List.of("-cp", classpath.toString(), BenchCommand.class.getName()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--dir", folder.root().toString()));
        Path log = logs.resolve(name + ".log");
        Files.deleteIfExists(log);
        var child = new Child(name, ChildProcess.start(command, log), log);
        children.add(child);
        return child;
    }

    /** Kills every child, and returns once their own children are gone too. */
    synchronized void stopChildren() {
        List<ProcessHandle> descendants = children.stream()
                .flatMap(child -> child.tied.process().descendants())
                .toList();
        children.forEach(child -> child.tied.kill());
        children.clear();
        descendants.forEach(ProcessHandle::destroyForcibly);
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(10);
        // A dead process has no command. It may stay listed for long if nobody collects orphans on this machine.
        while (descendants.stream().anyMatch(each -> each.info().command().isPresent())
                && System.nanoTime() < deadline) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    private synchronized void cleanUp() {
        if (closed) {
            return;
        }
        closed = true;
        stopChildren();
        if (sweeper == null) {
            return;
        }
        try {
            // rm, because files may vanish while it works and it does not mind.
            Process remover = new ProcessBuilder("rm", "-rf", folder.root().toString()).start();
            if (remover.onExit().join().exitValue() == 0) {
                sweeper.destroyForcibly();
            }
        } catch (IOException e) {
            System.err.println("Could not delete " + folder.root() + " yet, and will try again: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        cleanUp();
        try {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        } catch (IllegalStateException alreadyShuttingDown) {
            // The hook has run, or will find nothing left to do.
        }
    }
}
