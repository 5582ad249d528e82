package org.tallystick.bench.backlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.ledger.log.Limits;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalExchange;
import org.tallystick.storage.DataFolder;

/** Has member 0's node move the backlog to cold history. */
public final class BacklogCooling {
    private static final int QUIET_SECONDS = 4;
    private static final int PATIENCE_SECONDS = 60;

    /**
     * @param cpuSecondsPerGb of the whole node, for each GiB of payload, to upload it, read it back and free the disk
     * @param bytesPerByte what the object store holds for each byte of payload
     */
    public record Cost(double seconds, double cpuSecondsPerGb, double bytesPerByte, double indexMb, double historyMb) {}

    private BacklogCooling() {}

    static Cost run(ExchangeFolder exchange, long payloadBytes) throws IOException, InterruptedException {
        System.err.println("Moving it to cold history");
        long released = 0;
        double cpuSeconds = 0;
        int seconds = 0;
        try (var local = new LocalExchange(
                exchange, LaunchOptions.standard().withJvmOptions(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS")))) {
            local.node(0).start();
            local.await(0, "ready", _ -> true);
            long pid = local.node(0).process().orElseThrow().pid();
            double cpuBefore = ProcessUsage.of(pid).orElseThrow().cpuSeconds();
            for (int quiet = 0; quiet < QUIET_SECONDS || released < payloadBytes; quiet++) {
                Thread.sleep(1000);
                long now = local.await(0, "ready", _ -> true).counters().getOrDefault("cold.released-bytes", 0L);
                if (now > released) {
                    released = now;
                    seconds += Math.max(1, quiet);
                    quiet = 0;
                    cpuSeconds = ProcessUsage.of(pid).orElseThrow().cpuSeconds() - cpuBefore;
                } else if (quiet > PATIENCE_SECONDS) {
                    throw new IOException("History has stopped going cold. Is keepSeconds short? The node says: "
                            + local.node(0).log());
                }
            }
        }
        Path data = exchange.dataFolder(0);
        try (Stream<Path> files = Files.list(data)) {
            double historyBytes = files.filter(
                            file -> String.valueOf(file.getFileName()).startsWith("history-"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            return new Cost(
                    seconds,
                    cpuSeconds * (1 << 30) / payloadBytes,
                    (double) released / payloadBytes,
                    MachineSize.diskUsageMb(data.resolve(DataFolder.INDEX)),
                    historyBytes / Limits.MIB);
        }
    }
}
