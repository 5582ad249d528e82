package org.tallystick.acceptance.cli;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.node.local.InheritedCache;

/**
 * One {@code tally} command in a JVM that may have run others before, which spares most of its cost. That JVM is a real process with
 * the command's folder, environment and options, and runs one command at a time, so signals and relative paths work as usual.
 */
final class WarmCommand extends Process {
    static final Path OPEN_FILES = Path.of("/proc/self/fd");

    /** {@code ./tally} gives these options or classes of their own. */
    private static final Set<String> LAUNCHED_APART =
            Set.of("node", "dev", "demo", "gateway", "bench", "simulate", "story");

    /** Any other variable may be meant for {@code ./tally} itself. */
    private static final Set<String> USUAL_VARIABLES =
            Set.of("TALLY_PROFILE", "TALLY_PASSPHRASE_FILE", "TALLY_JAVA_OPTS", "TALLY_NO_BUILD");

    private static final String CACHE_OPTION = "-XX:AOTCache=";
    private static final int MAX_IDLE_JVMS = 2;
    private static final SequencedMap<Surroundings, Process> IDLE_JVMS = new LinkedHashMap<>();

    static {
        // They would end by themselves, but then their processor time would not count as the test's.
        Runtime.getRuntime().addShutdownHook(new Thread(WarmCommand::endIdleJvms));
    }

    private record Surroundings(Path folder, Map<String, String> environment) {}

    private final Surroundings surroundings;
    private final Process jvm;
    private final OutputStream input;
    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    private boolean mayBeSignalled;
    private boolean isReleased;

    static boolean canRun(Map<String, String> environment, List<String> arguments) {
        return !LAUNCHED_APART.contains(arguments.getFirst())
                && USUAL_VARIABLES.containsAll(environment.keySet())
                && Files.isDirectory(OPEN_FILES);
    }

    WarmCommand(Path folder, Map<String, String> environment, List<String> arguments, Path out, Path err)
            throws IOException {
        surroundings = new Surroundings(folder, Map.copyOf(environment));
        Process idle = takeIdleJvm(surroundings);
        jvm = idle != null ? idle : startJvm(surroundings);

        String pipe = out.toAbsolutePath() + ".in";
        if (new ProcessBuilder("mkfifo", pipe).start().onExit().join().exitValue() != 0) {
            throw new IOException("Cannot make the pipe " + pipe + ".");
        }
        var requests = new ObjectOutputStream(jvm.getOutputStream());
        requests.writeObject(new CommandLoop.Request(
                pipe, out.toAbsolutePath().toString(), err.toAbsolutePath().toString(), arguments));
        requests.flush();
        input = new FileOutputStream(pipe);
        Files.delete(Path.of(pipe));
        Thread.ofPlatform().daemon().start(this::awaitExitCode);
    }

    private static Process startJvm(Surroundings surroundings) throws IOException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                // The JVM's own warnings must not pass for the loop's answers.
                "-Xlog:disable",
                "-XX:+DisplayVMOutputToStderr"));
        List<String> cache = InheritedCache.optionsFor(System.getProperty("java.class.path"));
        command.addAll(cache);
        String options = surroundings.environment().getOrDefault("TALLY_JAVA_OPTS", "");
        command.addAll(options.isBlank() ? List.of() : List.of(options.strip().split(" +")));
        Collections.addAll(command, "-cp", classPath(cache), CommandLoop.class.getName());
        Process jvm = TallyProcess.builder(surroundings.folder(), surroundings.environment(), command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (jvm.getInputStream().read() != 0) {
            throw new IOException("The JVM for commands did not start. Its reason is in the test's output.");
        }
        return jvm;
    }

    /** What the command line ships with, and {@link CommandLoop}. A start cache holds only for the list of those jars beside it. */
    private static String classPath(List<String> cacheOptions) throws IOException {
        String loop = ":" + TallyProcess.ROOT.resolve("testing/acceptance/target/test-classes");
        for (String option : cacheOptions) {
            if (option.startsWith(CACHE_OPTION)) {
                Path list = Path.of(option.substring(CACHE_OPTION.length())).resolveSibling("classpath");
                return Files.readString(list).strip() + loop;
            }
        }
        Path built = TallyProcess.ROOT.resolve("cli/target");
        try (var jars = Files.newDirectoryStream(built, "tallystick-cli-*.jar")) {
            return jars.iterator().next() + ":" + Files.readString(built.resolve("runtime.classpath")) + loop;
        }
    }

    private void awaitExitCode() {
        int answer;
        try {
            answer = jvm.getInputStream().read();
        } catch (IOException killed) {
            answer = -1;
        }
        exitCode.complete(answer >= 0 ? answer : jvm.onExit().join().exitValue());
    }

    private static synchronized @Nullable Process takeIdleJvm(Surroundings surroundings) {
        return IDLE_JVMS.remove(surroundings);
    }

    private static synchronized void keepIdleJvm(Surroundings surroundings, Process jvm) {
        if (IDLE_JVMS.putIfAbsent(surroundings, jvm) != null) {
            jvm.destroyForcibly();
        } else if (IDLE_JVMS.size() > MAX_IDLE_JVMS) {
            IDLE_JVMS.pollFirstEntry().getValue().destroyForcibly();
        }
    }

    private static synchronized void endIdleJvms() {
        IDLE_JVMS.values().forEach(jvm -> jvm.destroyForcibly().onExit().join());
    }

    /** Kills the JVM if the command is still running, and else leaves it to the next command. */
    @Override
    public synchronized void destroy() {
        if (isReleased) {
            return;
        }
        isReleased = true;
        if (isAlive() || mayBeSignalled || !jvm.isAlive()) {
            jvm.destroyForcibly();
        } else {
            keepIdleJvm(surroundings, jvm);
        }
    }

    @Override
    public synchronized ProcessHandle toHandle() {
        if (isReleased && jvm.isAlive()) {
            throw new IllegalStateException("The command has ended, and its JVM may be running another.");
        }
        mayBeSignalled = true;
        return jvm.toHandle();
    }

    @Override
    public boolean isAlive() {
        return !exitCode.isDone();
    }

    @Override
    public CompletableFuture<Process> onExit() {
        return exitCode.thenApply(_ -> this);
    }

    @Override
    public int waitFor() {
        return exitCode.join();
    }

    @Override
    public int exitValue() {
        if (isAlive()) {
            throw new IllegalThreadStateException("The command is still running.");
        }
        return exitCode.join();
    }

    @Override
    public OutputStream getOutputStream() {
        return input;
    }

    @Override
    public InputStream getInputStream() {
        return InputStream.nullInputStream();
    }

    @Override
    public InputStream getErrorStream() {
        return InputStream.nullInputStream();
    }
}
