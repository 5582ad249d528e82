package org.tallystick.acceptance.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;

/** Runs a script of {@code clients/console/test}, which clicks and looks in Chromium, and may ask for things to be done to the exchange. */
final class BrowserScript {
    private BrowserScript() {}

    /**
     * The script prints each request on a line, and waits for a line back. It must make them all, and exit with 0.
     *
     * @param settings its environment
     */
    static void run(String name, Path folder, Map<String, String> settings, Map<String, Runnable> deeds)
            throws IOException, InterruptedException {
        Path report = folder.resolve(name + ".report");
        var builder =
                new ProcessBuilder("node", NodeJs.ROOT.resolve(bundle(name)).toString()).redirectError(report.toFile());
        builder.environment().putAll(settings);
        Process script = builder.start();
        var done = new ArrayList<String>();
        try (BufferedReader requests = script.inputReader(StandardCharsets.UTF_8);
                var answers = script.outputWriter(StandardCharsets.UTF_8)) {
            for (String request; (request = requests.readLine()) != null; done.add(request)) {
                Objects.requireNonNull(deeds.get(request), request).run();
                answers.append("done\n").flush();
            }
            assertThat(script.waitFor()).as(Files.readString(report)).isZero();
        } finally {
            script.destroy();
        }
        System.out.print(Files.readString(report));
        assertThat(done).containsExactlyInAnyOrderElementsOf(deeds.keySet());
    }

    /** Returns the file for Node.js, from the repository's root. */
    static String bundle(String name) throws IOException, InterruptedException {
        String file = "clients/console/dist/" + name + ".js";
        NodeJs.install();
        NodeJs.run(
                "clients/console/node_modules/.bin/esbuild",
                "clients/console/test/" + name + ".ts",
                "--bundle",
                "--packages=external",
                "--platform=node",
                "--format=esm",
                "--outfile=" + file);
        return file;
    }
}
