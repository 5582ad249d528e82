package org.tallystick.bench.broker.kafka;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.tallystick.adversary.machine.MemberProcess;
import org.tallystick.bench.broker.Nodes;

/** One member's broker, and its counters across restarts. */
final class Broker {
    final MemberProcess process;
    final Path log;
    private final List<String> command;
    private final AtomicLong bytesSent = new AtomicLong();
    private final AtomicLong leadershipsGained = new AtomicLong();
    private volatile boolean isRunning;

    Broker(List<String> command, Path log) throws IOException {
        this.command = command;
        this.log = log;
        this.process = new MemberProcess(this::start);
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Kafka counts no leader changes, so these are the rises in the number of partitions that this broker leads. */
    Nodes.Counters counters() {
        return new Nodes.Counters(bytesSent.get(), leadershipsGained.get());
    }

    private Process start() throws IOException {
        Process started = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
        Thread.ofPlatform().daemon().name("kafka-counters").start(() -> follow(started));
        return started;
    }

    private void follow(Process started) {
        long sentBefore = 0;
        long ledBefore = 0;
        try (BufferedReader lines = started.inputReader(StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.matches("\\d+ \\d+ \\d+")) {
                    long[] sample = Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
                    isRunning = sample[0] == BrokerMain.RUNNING;
                    bytesSent.addAndGet(Math.max(0, sample[1] - sentBefore));
                    leadershipsGained.addAndGet(Math.max(0, sample[2] - ledBefore));
                    sentBefore = sample[1];
                    ledBefore = sample[2];
                }
            }
        } catch (IOException killed) {
            // Killing a process closes its pipe.
        }
        isRunning = false;
    }
}
