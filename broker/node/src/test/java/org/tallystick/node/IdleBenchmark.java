package org.tallystick.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.InvalidProofException;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;
import org.tallystick.node.local.LocalExchange;

/** Measures seven nodes with 6,000 idle partitions: CPU, memory, and the time to restart. See {@code tools/idle}. */
public final class IdleBenchmark {
    private static final int PARTITIONS = 6000;
    private static final int SLICES_AT_ONCE = 200;
    private static final Duration WINDOW = Duration.ofSeconds(30);
    private static final int WINDOWS = 4;

    private IdleBenchmark() {}

    public static void main(String[] args) throws Exception {
        try (var exchange = LocalExchange.start(Path.of(args[0]), 7)) {
            publishToEachPartition(exchange);
            List<Process> nodes = exchange.nodes().stream()
                    .map(node -> node.process().orElseThrow())
                    .toList();
            for (int window = 1; window <= WINDOWS; window++) {
                List<Duration> before = nodes.stream().map(IdleBenchmark::cpu).toList();
                Thread.sleep(WINDOW);
                System.out.printf("to %3d s:", window * WINDOW.toSeconds());
                for (int i = 0; i < nodes.size(); i++) {
                    double share =
                            (double) cpu(nodes.get(i)).minus(before.get(i)).toMillis() / WINDOW.toMillis();
                    System.out.printf("  %.1f%% %d MiB", 100 * share, residentMib(nodes.get(i)));
                }
                System.out.println();
            }
            exchange.node(3).kill();
            time("one node, from kill -9 to current", exchange::startAll);
            exchange.killAll();
            time("all seven", exchange::startAll);
        }
    }

    private static void publishToEachPartition(LocalExchange exchange) throws InvalidProofException {
        var app = new TestApp(exchange.folder());
        int first = app.createTopic(0, "idle", PARTITIONS);
        try (RawLink link = app.connect(0)) {
            for (int from = first; from < first + PARTITIONS; from += SLICES_AT_ONCE) {
                List<Submission> slices = IntStream.range(from, from + SLICES_AT_ONCE)
                        .mapToObj(partition -> app.slice(partition, 0, new byte[1000]))
                        .toList();
                link.send(new ToNode.Publish(slices));
                slices.forEach(_ -> link.await(ToClient.Logged.class));
            }
        }
    }

    private static void time(String what, Runnable action) {
        long start = System.nanoTime();
        action.run();
        System.out.printf("%s: %.1f s%n", what, (System.nanoTime() - start) / 1e9);
    }

    private static Duration cpu(Process process) {
        return process.info().totalCpuDuration().orElseThrow();
    }

    private static long residentMib(Process process) throws IOException {
        String line = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(field -> field.startsWith("VmRSS"))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", "")) / 1024;
    }
}
