package org.tallystick.bench.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.Json;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.folder.RunFolder;
import org.tallystick.bench.machine.MachineSize;
import org.tallystick.bench.schedule.RunLayout;

/** Watches over this machine's nodes from the start of a run to its end, and writes down what they used. */
public final class NodeHost {
    private static final long TICK_MICROS = 250_000;

    private final RunFolder folder;
    private final RunLayout layout;
    private final BenchNodes nodes;
    private final List<Integer> members;
    private final Path data;
    private final DiskGuard disk;
    private @Nullable String problem;

    /** @param data a folder on the disk that the nodes write to */
    public NodeHost(RunFolder folder, RunLayout layout, BenchNodes nodes, List<Integer> members, Path data) {
        this.folder = folder;
        this.layout = layout;
        this.nodes = nodes;
        this.members = members;
        this.data = data;
        disk = new DiskGuard(() -> data.toFile().getUsableSpace());
    }

    /** Returns when the load is over and every fault is lifted. The nodes keep running, to be read back. */
    public void run() throws IOException, InterruptedException {
        nodes.awaitReady();
        Files.createDirectories(folder.root().resolve("status"));
        Files.writeString(folder.nodesReadyFile(), "");
        System.err.println("ready: members " + members + " serve clients");

        RunClock clock = RunClock.await(folder, layout.workload());
        List<MemberMeter> meters =
                members.stream().map(member -> new MemberMeter(nodes, member)).toList();
        long startMillis = System.currentTimeMillis() - clock.micros() / 1000;
        List<StageCollector> stages = members.stream()
                .flatMap(member ->
                        nodes.stages(member).map(uri -> new StageCollector(member, uri, startMillis)).stream())
                .toList();
        var machineBusy = new ArrayList<Double>();
        List<HostResult.FaultRecord> faults;
        try (ExecutorService background = Executors.newCachedThreadPool()) {
            try {
                var timeline = new FaultTimeline(layout, nodes, clock, background);
                background.submit(() -> measureDisks(meters));
                stages.forEach(collector -> background.submit(collector::askUntilInterrupted));
                // Counters may be as old as the reading before, so it takes two readings to leave out the connecting.
                clock.sleepUntil(-1_000_000);
                meters.forEach(MemberMeter::begin);
                clock.sleepUntil(0);
                meters.forEach(MemberMeter::begin);
                MachineSize.busyShare();
                for (long due = TICK_MICROS; !clock.isOver(); due += TICK_MICROS) {
                    clock.sleepUntil(Math.min(due, clock.endMicros()));
                    watch(clock);
                    clock.readSignals();
                    if (due % 1_000_000 == 0 || clock.isOver()) {
                        meters.forEach(MemberMeter::endSecond);
                        machineBusy.add(MachineSize.busyShare());
                    }
                }
                faults = timeline.await();
            } finally {
                background.shutdownNow();
            }
        }
        for (StageCollector collector : stages) {
            collector.writeTo(folder);
        }
        Json.write(
                folder.hostResultFile(Collections.min(members)),
                new HostResult(
                        MachineSize.cores(),
                        MachineSize.isInMemory(data),
                        machineBusy,
                        meters.stream().map(MemberMeter::series).toList(),
                        faults,
                        layout.workload().rttMs().isEmpty() ? new int[0] : nodes.leaders(layout.topics()),
                        problem));
    }

    private void watch(RunClock clock) throws IOException {
        long now = clock.micros();
        DiskGuard.State state = disk.check(now);
        if (state == DiskGuard.State.FULL) {
            throw new IOException("The disk is almost full, so the nodes were stopped. Use a smaller --scale.");
        }
        Optional<String> exit = nodes.unexpectedExit();
        if (problem == null && (state == DiskGuard.State.FILLING || exit.isPresent())) {
            problem = exit.map(why -> "A node ended by itself: " + why)
                    .orElse("The load was stopped after %d s, before it filled the disk. Use a smaller --scale."
                            .formatted(now / 1_000_000));
            System.err.println(problem);
            // Far enough ahead that every load process has heard of it by then.
            Json.write(folder.cutFile(), new RunFolder.Cut(now + 2 * TICK_MICROS, problem));
        }
    }

    /** Walking a folder of very many files is slow, so this rests long enough to take a tenth of a core at most. */
    private static Void measureDisks(List<MemberMeter> meters) throws IOException, InterruptedException {
        while (true) {
            long began = System.nanoTime();
            for (MemberMeter meter : meters) {
                meter.measureDisk();
            }
            long tookMs = (System.nanoTime() - began) / 1_000_000;
            Thread.sleep(Math.max(1000 - tookMs, 9 * tookMs));
        }
    }
}
