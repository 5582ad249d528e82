package org.tallystick.bench.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.backlog.BacklogBenchmark;
import org.tallystick.bench.backlog.BacklogReader;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.machine.MachineSize;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tally bench backlog}. */
@Command(name = "backlog", description = "Another benchmark: one subscriber verifies a long history from one node.")
final class BacklogCommand implements Callable<Integer> {
    /** The subscriber's whole heap, however long the history. */
    private static final String SUBSCRIBER_HEAP = "-Xmx512m";

    @Option(names = "--gb", paramLabel = "X", description = "The payload, in 1 KiB messages. Default: 20.")
    private double gigabytes = 20;

    @Option(names = "--partitions", paramLabel = "N", description = "Over how many it is interleaved. Default: 6000.")
    private int partitions = 6000;

    @Option(names = "--out", paramLabel = "DIR", description = "For backlog.json. The data is kept there meanwhile.")
    private @Nullable Path out;

    @Option(
            names = "--cold",
            paramLabel = "SETTING=VALUE",
            split = ",",
            description = "First move it all to cold history, such as with keepSeconds=1,uploadSeconds=1.")
    private Map<String, String> cold = new TreeMap<>();

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "Write it in so many parts, of which each goes cold before the next. Default: 1.")
    private int days = 1;

    @Option(
            names = "--rtt-ms",
            paramLabel = "N",
            description = "Read it a third time, over such a round trip, and count the bytes.")
    private int roundTripMs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (out == null || !(gigabytes > 0) || partitions < 1 || days < 1) {
            throw new IllegalArgumentException("Name a folder and a size: tally bench backlog --gb 20 --out DIR");
        }
        try (var workspace = new RunWorkspace(out, false, List.of())) {
            if (workspace.folder().root().toFile().getUsableSpace() < (2 * gigabytes + 2) * (1 << 30)) {
                throw new IOException(
                        "This needs twice the payload free on the disk, and 2 GB more. Use a smaller --gb.");
            }
            BacklogBenchmark.Result result = BacklogBenchmark.run(
                    workspace.folder().exchange(),
                    partitions,
                    gigabytes,
                    days,
                    cold,
                    roundTripMs,
                    (name, messages, port) -> readApart(workspace, name, messages, port));
            Json.write(out.resolve("backlog.json"), result);
            System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(result));
        }
        return 0;
    }

    private static BacklogReader.Pass readApart(RunWorkspace workspace, String name, long messages, int port)
            throws IOException, InterruptedException {
        var options = new ArrayList<>(List.of(SUBSCRIBER_HEAP));
        options.addAll(MachineSize.optionsFrom("TALLY_LOAD_JAVA_OPTS"));
        RunWorkspace.Child reader = workspace.start(
                name, options, List.of(), "backlog", "read", "--messages", "" + messages, "--port", "" + port);
        if (reader.tied().process().waitFor() != 0) {
            throw reader.failure();
        }
        return Json.read(passFile(workspace.folder()), BacklogReader.Pass.class);
    }

    @Command(name = "read", hidden = true)
    void read(
            @Mixin RunSteps.Dir dir,
            @Option(names = "--messages", required = true) long messages,
            @Option(names = "--port", required = true) int port)
            throws IOException, InterruptedException {
        Json.write(passFile(dir.folder()), BacklogReader.read(dir.folder().exchange(), messages, port));
    }

    private static Path passFile(RunFolder folder) {
        return folder.results().resolve("pass.json");
    }
}
