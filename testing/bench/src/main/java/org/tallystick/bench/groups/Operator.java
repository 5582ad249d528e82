package org.tallystick.bench.groups;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Types {@code tally} commands in one folder, and keeps what they print. Thread-safe. */
final class Operator {
    private static final Path LAUNCHER = Path.of(System.getProperty("tallystick.root", "."), "tally");

    record Outcome(int exitCode, String output, double seconds) {
        String brief() {
            return String.format(Locale.ROOT, "exit %d in %.1f s", exitCode, seconds);
        }
    }

    private final Path folder;
    private final Path log;

    Operator(Path folder, Path log) throws IOException, InterruptedException {
        this.folder = folder;
        this.log = log;
        // The only call that may build. Without the start cache, each of the many processes would load its classes by
        // itself.
        new ProcessBuilder(LAUNCHER.toString(), "cache")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start()
                .waitFor();
    }

    static List<String> commandLine(List<String> javaOptions, Object... arguments) {
        var command = new ArrayList<>(List.of(
                "env", "TALLY_NO_BUILD=1", "TALLY_JAVA_OPTS=" + String.join(" ", javaOptions), LAUNCHER.toString()));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        return command;
    }

    /** @param line its words, none of which has a space */
    Outcome attempt(String line) throws IOException, InterruptedException {
        long beganNanos = System.nanoTime();
        Process process = new ProcessBuilder(commandLine(List.of(), (Object[]) line.split(" ", -1)))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        var outcome = new Outcome(process.waitFor(), output, (System.nanoTime() - beganNanos) / 1e9);
        Files.writeString(log, "$ tally " + line + "\n" + output + outcome.brief() + "\n", StandardOpenOption.APPEND);
        return outcome;
    }

    /** @throws IOException if the command fails */
    Outcome run(String line) throws IOException, InterruptedException {
        Outcome outcome = attempt(line);
        if (outcome.exitCode != 0) {
            String end = outcome.output.substring(Math.max(0, outcome.output.length() - 400));
            throw new IOException("`tally " + line + "` failed, with " + outcome.brief() + ": " + end.strip());
        }
        return outcome;
    }
}
