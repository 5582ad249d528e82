package org.tallystick.bench.backlog;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.machine.ProcessUsage;
import org.tallystick.bench.workload.Workload;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Credential;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.local.ExchangeFolder;
import org.tallystick.node.local.Founding;
import org.tallystick.node.local.LaunchOptions;
import org.tallystick.node.local.LocalColdStores;
import org.tallystick.node.local.LocalExchange;

/** Writes the backlog, restarts a node on it, and has it read with a cold page cache and then a warm one. */
public final class BacklogBenchmark {
    /** Runs a {@link BacklogReader} in a process of its own. */
    public interface Reader {
        BacklogReader.Pass read(String name, long messages, int port) throws IOException, InterruptedException;
    }

    /** @param wireBytesPerByte all that the node sent, with TLS, for each byte of payload */
    public record Distant(int roundTripMs, BacklogReader.Pass pass, double wireBytesPerByte) {}

    /** @param heapMb after a full collection */
    public record Footprint(double heapMb, double rssMb, long openFiles) {}

    /** @param restartSeconds from starting the process, with a cold page cache, until it answers */
    public record Result(
            long messages,
            int partitions,
            double payloadMb,
            double writeSeconds,
            List<BacklogCooling.Cost> cooling,
            double diskMb,
            double restartSeconds,
            Footprint nodeAfterRestart,
            Footprint nodeAfterReads,
            BacklogReader.Pass cold,
            BacklogReader.Pass warm,
            double nodeCpuSecondsWarm,
            @Nullable Distant distant,
            @JsonProperty("sha256_mb_per_second") double sha256MbPerSecond,
            double diskMbPerSecond) {}

    private static final Pattern HEAP_USED = Pattern.compile("used (\\d+)K");

    private BacklogBenchmark() {}

    public static Result run(
            Path folder,
            int partitions,
            double gigabytes,
            int days,
            Map<String, String> coldSettings,
            int roundTripMs,
            Reader reader)
            throws IOException, InterruptedException {
        long messagesADay = (long) Math.ceil(gigabytes * (1 << 30) / BacklogWriter.MESSAGE_BYTES / days);
        long messages = days * messagesADay;
        ExchangeFolder exchange = Founding.onLoopback(folder, Workload.MEMBERS);
        Path data = exchange.dataFolder(0);
        if (!coldSettings.isEmpty()) {
            LocalColdStores.addTo(exchange, coldSettings);
        }
        List<Credential> publishers = BacklogWriter.newPublishers(exchange);
        double writeSeconds = 0;
        var cooling = new ArrayList<BacklogCooling.Cost>();
        for (int day = 0; day < days; day++) {
            System.err.printf("Writing %,d messages%n", messagesADay);
            long began = System.nanoTime();
            BacklogWriter.write(exchange, publishers, partitions, messagesADay);
            writeSeconds += (System.nanoTime() - began) / 1e9;
            if (!coldSettings.isEmpty()) {
                BacklogWriter.checkpoint(exchange, publishers);
                cooling.add(BacklogCooling.run(exchange, messagesADay * BacklogWriter.MESSAGE_BYTES));
                System.err.printf(
                        "That took %.2f CPU seconds a GB%n", cooling.getLast().cpuSecondsPerGb());
            }
        }
        double diskMb = MachineSize.diskUsageMb(data);
        double diskSpeed = MachineCeilings.diskMbPerSecond(data);
        double hashSpeed = MachineCeilings.sha256MbPerSecond();

        MachineCeilings.evictFromPageCache(data);
        try (var local = new LocalExchange(
                exchange, LaunchOptions.standard().withJvmOptions(MachineSize.optionsFrom("TALLY_NODE_JAVA_OPTS")))) {
            long began = System.nanoTime();
            local.node(0).start();
            local.await(0, "ready", _ -> true);
            double restartSeconds = (System.nanoTime() - began) / 1e9;
            // Alone, a node waits a little for its peers, and then serves what it holds as possibly stale.
            local.await(0, "willing to serve", status -> status.standing() == Standing.CUT_OFF);
            long pid = local.node(0).process().orElseThrow().pid();
            int port = exchange.roster().group(0).node(0).clientAddress().port();
            Footprint afterRestart = footprint(pid);

            System.err.println("Reading with a cold page cache");
            MachineCeilings.evictFromPageCache(data);
            BacklogReader.Pass cold = reader.read("cold", messages, port);
            System.err.printf("That was %.0f MB/s. Reading again%n", cold.mbPerSecond());
            double cpuBefore = ProcessUsage.of(pid).orElseThrow().cpuSeconds();
            BacklogReader.Pass warm = reader.read("warm", messages, port);
            double nodeCpu = ProcessUsage.of(pid).orElseThrow().cpuSeconds() - cpuBefore;
            return new Result(
                    messages,
                    partitions,
                    (double) messages * BacklogWriter.MESSAGE_BYTES / Limits.MIB,
                    writeSeconds,
                    cooling,
                    diskMb,
                    restartSeconds,
                    afterRestart,
                    footprint(pid),
                    cold,
                    warm,
                    nodeCpu,
                    roundTripMs > 0 ? readFromAfar(reader, messages, port, roundTripMs) : null,
                    hashSpeed,
                    diskSpeed);
        }
    }

    private static Distant readFromAfar(Reader reader, long messages, int port, int roundTripMs)
            throws IOException, InterruptedException {
        try (var line = new DistantLine(port, roundTripMs)) {
            BacklogReader.Pass pass = reader.read("distant", messages, line.port());
            return new Distant(
                    roundTripMs, pass, (double) line.bytesToClient() / messages / BacklogWriter.MESSAGE_BYTES);
        }
    }

    private static Footprint footprint(long pid) throws IOException, InterruptedException {
        double rssMb = ProcessUsage.of(pid).orElseThrow().rssMb();
        jcmd(pid, "GC.run");
        Matcher used = HEAP_USED.matcher(jcmd(pid, "GC.heap_info"));
        try (Stream<Path> files = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            return new Footprint(
                    used.find() ? Long.parseLong(used.group(1)) / 1024.0 : Double.NaN, rssMb, files.count());
        }
    }

    private static String jcmd(long pid, String command) throws IOException, InterruptedException {
        String program = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process jcmd = new ProcessBuilder(program, Long.toString(pid), command)
                .redirectErrorStream(true)
                .start();
        try (var out = jcmd.getInputStream()) {
            String answer = new String(out.readAllBytes(), StandardCharsets.UTF_8);
            jcmd.waitFor();
            return answer;
        }
    }
}
