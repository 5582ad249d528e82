package org.tallystick.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** One run of a command, normally {@code ./tally}, as a user would start it. Closing it kills it. */
public final class TallyProcess implements AutoCloseable {
    public static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    public record Result(int exitCode, byte[] outBytes, String err) {
        public String out() {
            return new String(outBytes, StandardCharsets.UTF_8);
        }

        @Override
        public String toString() {
            return "exit code " + exitCode + ", after: " + out() + err;
        }

        public Result succeeded() {
            assertThat(exitCode).as("%s", this).isZero();
            return this;
        }

        /** A failure must be explained in words, and never by a stack trace. */
        public Result failedSaying(String... phrases) {
            assertThat(exitCode).as("%s", this).isNotZero();
            assertThat(out() + err).contains(phrases).doesNotContain("\tat ", "Exception");
            return this;
        }

        public List<String> lines() {
            return out().lines().toList();
        }
    }

    private final Process process;
    private final Path out;
    private final Path err;

    private interface Starter {
        Process start(Path out, Path err) throws IOException;
    }

    private TallyProcess(Path folder, Starter starter) {
        try {
            out = Files.createTempFile(folder, "command-", ".out");
            err = Files.createTempFile(folder, "command-", ".err");
            process = starter.start(out, err);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a {@code tally} command in the folder, with arguments that are parted by spaces. Most run as a {@link WarmCommand}. */
    public static TallyProcess tally(Path folder, Map<String, String> environment, String arguments) {
        List<String> words = List.of(arguments.split(" "));
        return WarmCommand.canRun(environment, words)
                ? new TallyProcess(folder, (out, err) -> new WarmCommand(folder, environment, words, out, err))
                : launcher(folder, environment, arguments);
    }

    /** As {@link #tally}, but always through {@code ./tally}, and so in a new JVM. */
    public static TallyProcess launcher(Path folder, Map<String, String> environment, String arguments) {
        var command = new ArrayList<>(List.of(ROOT.resolve("tally").toString()));
        command.addAll(List.of(arguments.split(" ")));
        return start(folder, environment, command);
    }

    public static TallyProcess start(Path folder, Map<String, String> environment, List<String> command) {
        return new TallyProcess(
                folder,
                (out, err) -> builder(folder, environment, command)
                        .redirectOutput(out.toFile())
                        .redirectError(err.toFile())
                        .start());
    }

    static ProcessBuilder builder(Path folder, Map<String, String> environment, List<String> command) {
        var builder = new ProcessBuilder(command).directory(folder.toFile());
        builder.environment().remove("TALLY_PROFILE");
        builder.environment().putAll(environment);
        return builder;
    }

    /** Writes to its stdin, and leaves that open. */
    public TallyProcess type(String input) {
        try {
            process.getOutputStream().write(input.getBytes(StandardCharsets.UTF_8));
            process.getOutputStream().flush();
        } catch (IOException e) {
            // It has stopped reading, and its result will say why.
        }
        return this;
    }

    Result typeUntilItExits(String line) {
        for (long deadline = System.nanoTime() + PATIENCE.toNanos();
                process.isAlive() && System.nanoTime() - deadline < 0; ) {
            type(line);
            process.onExit()
                    .completeOnTimeout(process, 100, TimeUnit.MILLISECONDS)
                    .join();
        }
        return finish();
    }

    public TallyProcess awaitOutput(String text) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            boolean wasAlive = process.isAlive();
            String output = read(out) + read(err);
            if (output.contains(text)) {
                return this;
            }
            assertThat(wasAlive && System.nanoTime() - deadline < 0)
                    .as("waiting for '%s' in: %s", text, output)
                    .isTrue();
            process.onExit()
                    .completeOnTimeout(process, 50, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    /** Ends its input, and waits for it to exit. */
    public Result finish() {
        try {
            process.getOutputStream().close();
        } catch (IOException e) {
            // As in type().
        }
        return awaitExit();
    }

    public Result awaitExit() {
        process.onExit()
                .completeOnTimeout(process, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
        boolean isStuck = process.isAlive();
        close();
        assertThat(isStuck)
                .as("still running after: %s%s", read(out), read(err))
                .isFalse();
        return new Result(process.exitValue(), bytesOf(out), read(err));
    }

    /** SIGTERM. */
    public Result stop() {
        process.toHandle().destroy();
        return awaitExit();
    }

    /** Sends it a signal, such as STOP or CONT. */
    public void signal(String name) {
        start(out.resolveSibling(""), Map.of(), List.of("kill", "-" + name, Long.toString(process.pid())))
                .finish()
                .succeeded();
    }

    /** The node processes that it has started. */
    List<ProcessHandle> nodes() {
        return process.descendants()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .sorted()
                .toList();
    }

    public boolean hasSaid(String text) {
        return (read(out) + read(err)).contains(text);
    }

    public String errorOutput() {
        return read(err);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static String read(Path file) {
        return new String(bytesOf(file), StandardCharsets.UTF_8);
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
