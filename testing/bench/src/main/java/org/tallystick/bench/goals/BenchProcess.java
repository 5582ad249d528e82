package org.tallystick.bench.goals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tallystick.bench.folder.Json;

/** Runs some checkout's {@code tally bench} to its end. */
final class BenchProcess {
    private BenchProcess() {}

    /** Returns the result file that the command writes. What it prints goes into {@code console.txt} beside that. */
    static JsonNode run(List<String> command, Path workingFolder, Path result)
            throws IOException, InterruptedException {
        Path console = result.resolveSibling("console.txt");
        Files.deleteIfExists(result);
        Process run = new ProcessBuilder(command)
                .directory(workingFolder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(console.toFile())
                .start();
        Thread stopper = new Thread(run::destroy);
        Runtime.getRuntime().addShutdownHook(stopper);
        int exitCode = run.waitFor();
        Runtime.getRuntime().removeShutdownHook(stopper);
        if (!Files.exists(result)) {
            List<String> said = Files.readAllLines(console);
            throw new IOException("The run ended with code %d and no result. %s ends:%n%s"
                    .formatted(
                            exitCode,
                            console,
                            String.join("\n", said.subList(Math.max(0, said.size() - 8), said.size()))));
        }
        return Json.MAPPER.readTree(result.toFile());
    }
}
