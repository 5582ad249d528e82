package org.tallystick.bench.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.faults.control.Fault;

/** Applies each fault at its time. Each has a thread of its own, so one that is slow to begin or end delays no other. */
final class FaultTimeline {
    /** Leaders are looked up this long before a fault, while all nodes still answer. */
    private static final long LOOK_AHEAD_MICROS = 300_000;

    private static final long POLL_MICROS = 100_000;

    private final RunLayout layout;
    private final BenchNodes nodes;
    private final RunClock clock;
    private final List<Future<Optional<HostResult.FaultRecord>>> running = new ArrayList<>();

    FaultTimeline(RunLayout layout, BenchNodes nodes, RunClock clock, ExecutorService threads) {
        this.layout = layout;
        this.nodes = nodes;
        this.clock = clock;
        for (FaultSpec fault : layout.workload().faults()) {
            running.add(threads.submit(() -> apply(fault)));
        }
    }

    private Optional<HostResult.FaultRecord> apply(FaultSpec fault) throws IOException, InterruptedException {
        if (!waitUntil(fault.during().fromMicros() - LOOK_AHEAD_MICROS)) {
            return Optional.empty();
        }
        var leaders = new CompletableFuture<int[]>();
        Thread.startVirtualThread(() -> lookUpLeaders(leaders));
        if (!waitUntil(fault.during().fromMicros())) {
            return Optional.empty();
        }
        nodes.begin(fault);
        System.err.printf(
                "%.1f s: %s %s begins%n", clock.micros() / 1e6, fault.action().label(), fault.members());
        while (!nodes.hasTakenHold(fault) && clock.micros() < fault.during().toMicros() && !clock.isOver()) {
            Thread.sleep(2);
        }
        long from = System.currentTimeMillis();
        // A fault that outlasts the run is lifted at its end, so that the log can be read back.
        waitUntil(fault.during().toMicros());
        long to = System.currentTimeMillis();
        nodes.end(fault);
        System.err.printf(
                "%.1f s: %s %s ends%n", clock.micros() / 1e6, fault.action().label(), fault.members());
        int[] after = fault.action() == Fault.SPAM || fault.action() == Fault.SLANDER
                ? nodes.leaders(layout.topics())
                : new int[0];
        return Optional.of(
                new HostResult.FaultRecord(fault.index(), nodes.fired(fault), from, to, leaders.join(), after));
    }

    private void lookUpLeaders(CompletableFuture<int[]> leaders) {
        try {
            leaders.complete(nodes.leaders(layout.topics()));
        } catch (InterruptedException | RuntimeException e) {
            leaders.completeExceptionally(e);
        }
    }

    /** Returns false if the run ended first. */
    private boolean waitUntil(long micros) throws InterruptedException {
        while (clock.micros() < micros && !clock.isOver()) {
            clock.sleepUntil(Math.min(micros, clock.micros() + POLL_MICROS));
        }
        return !clock.isOver();
    }

    /** The faults that were applied, once the run is over and all are lifted. */
    List<HostResult.FaultRecord> await() throws IOException, InterruptedException {
        var records = new ArrayList<HostResult.FaultRecord>();
        for (Future<Optional<HostResult.FaultRecord>> fault : running) {
            try {
                fault.get().ifPresent(records::add);
            } catch (ExecutionException e) {
                throw new IOException("A fault could not be applied: " + e.getCause(), e);
            }
        }
        return records;
    }
}
