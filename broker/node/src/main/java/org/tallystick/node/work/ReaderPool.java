package org.tallystick.node.work;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.tallystick.consensus.durable.DamagedHistoryException;
import org.tallystick.serving.DiskTask;

/** The threads that read old batches for clients, and where every reader reports damage. */
public final class ReaderPool implements AutoCloseable {
    private static final long PACE_POLL_NANOS = 1_000_000;

    private final ExecutorService forClients;
    private final ExecutorService forBacklogs;
    private final BacklogThrottle pace;
    private final ThrottledWarning damageWarnings = new ThrottledWarning();
    private final LongAdder damagedReads;

    public ReaderPool(int size, int catchUpMibPerSecond, Statistics statistics) {
        // A read changes nothing, so one that fails is no reason to stop the node.
        var failures = new ThrottledWarning();
        Thread.UncaughtExceptionHandler onFailure =
                (_, e) -> failures.warn("A read of the log for a client failed.", e);
        forClients = Threads.pool("client-reads", size, onFailure);
        forBacklogs = Threads.pool("backlog-reads", size, onFailure);
        pace = new BacklogThrottle(catchUpMibPerSecond, System.nanoTime());
        damagedReads = statistics.counter("disk.damaged-reads");
    }

    /** Serving bounds how many it asks for. */
    public void readForClient(Runnable read) {
        forClients.execute(read);
    }

    /** For subscribers that are far behind. However many they are, they get these threads and no more. */
    public void readBacklog(DiskTask read) {
        forBacklogs.execute(() -> {
            while (!forBacklogs.isShutdown() && !pace.mayRead(System.nanoTime())) {
                LockSupport.parkNanos(PACE_POLL_NANOS);
            }
            pace.onRead(read.run());
        });
    }

    /** Live traffic sets the pace of catch-up. Call it only on the replica's thread. */
    public void onLiveTraffic(int slices, long bytes) {
        pace.onLive(slices, bytes);
    }

    public void onDamage(DamagedHistoryException damage) {
        damagedReads.increment();
        damageWarnings.warn(String.valueOf(damage.getMessage()));
    }

    @Override
    public void close() {
        forClients.close();
        forBacklogs.close();
    }
}
