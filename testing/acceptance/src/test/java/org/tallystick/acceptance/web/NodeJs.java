package org.tallystick.acceptance.web;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Runs the tools of {@code clients/verifier-js/} and {@code clients/console/}. */
public final class NodeJs {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    private NodeJs() {}

    /** Runs a script of a folder's package.json, after fetching the libraries. */
    static void npmRun(String folder, String script) throws IOException, InterruptedException {
        install();
        run("npm", "run", "--silent", "--prefix", folder, script);
    }

    public static void install() throws IOException, InterruptedException {
        // Test classes run side by side in several processes.
        try (var turn = FileChannel.open(Path.of("target", "npm.lock"), CREATE, WRITE);
                var _ = turn.lock()) {
            run("tools/setup/npm-install");
        }
    }

    /** In the repository's root. Gives all that it printed. */
    public static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor())
                .as("%s printed: %s", List.of(command), output)
                .isZero();
        return output;
    }
}
