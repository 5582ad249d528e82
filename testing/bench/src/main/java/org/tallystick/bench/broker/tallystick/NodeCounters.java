package org.tallystick.bench.broker.tallystick;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.tallystick.bench.broker.BenchNodes;
import org.tallystick.ledger.wire.NodeStatus;

/** One node's counters, added up over its restarts. Reading them never waits for the node. */
final class NodeCounters {
    /** They are read once a second, so an answer asked for this long after one reading is fresh at the next. */
    private static final long ASK_AFTER_MILLIS = 750;

    private final Supplier<CompletableFuture<NodeStatus>> ask;
    private final Supplier<OptionalLong> pid;
    private OptionalLong answeredBy = OptionalLong.empty();
    private BenchNodes.Counters earlierProcesses = BenchNodes.Counters.NONE;
    private BenchNodes.Counters total = earlierProcesses;

    NodeCounters(Supplier<CompletableFuture<NodeStatus>> ask, Supplier<OptionalLong> pid) {
        this.ask = ask;
        this.pid = pid;
    }

    synchronized BenchNodes.Counters read() {
        // Asking for the process ID waits while the node is being killed, so it stays off the common pool.
        CompletableFuture.delayedExecutor(ASK_AFTER_MILLIS, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(() -> {
                    OptionalLong asked = pid.get();
                    if (asked.isPresent()) {
                        ask.get().thenAccept(status -> update(asked, status));
                    }
                });
        return total;
    }

    private synchronized void update(OptionalLong asked, NodeStatus status) {
        if (!asked.equals(answeredBy)) {
            answeredBy = asked;
            earlierProcesses = total;
        }
        long bytesSent = status.counters().getOrDefault("peers.bytes-sent", 0L)
                + status.counters().getOrDefault("clients.bytes-sent", 0L);
        var ofThisProcess = new BenchNodes.Counters(
                bytesSent,
                status.leaderChanges(),
                status.counters().getOrDefault("signatures.checked", 0L),
                status.counters().getOrDefault("signatures.made", 0L),
                status.counters().getOrDefault("jvm.allocated.bytes", 0L));
        // Answers that waited for a frozen node may arrive in any order.
        total = earlierProcesses.combine(ofThisProcess, Long::sum).combine(total, Math::max);
    }
}
