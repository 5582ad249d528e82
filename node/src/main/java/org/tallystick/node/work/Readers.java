package org.tallystick.node.work;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.LongAdder;
import org.tallystick.consensus.durable.DamagedHistoryException;

/** The threads that read old batches for clients, and where every reader reports damage. */
public final class Readers implements AutoCloseable {
    private final ExecutorService forClients;
    private final ExecutorService forBacklogs;
    private final Warnings damageWarnings = new Warnings();
    private final LongAdder damagedReads;

    public Readers(int size, Statistics statistics) {
        // A read changes nothing, so one that fails is no reason to stop the node.
        var failures = new Warnings();
        Thread.UncaughtExceptionHandler onFailure =
                (_, e) -> failures.warn("A read of the log for a client failed.", e);
        forClients = Threads.pool("client-reads", size, onFailure);
        forBacklogs = Threads.pool("backlog-reads", size, onFailure);
        damagedReads = statistics.counter("disk.damaged-reads");
    }

    /** Serving bounds how many it asks for. */
    public void readForClient(Runnable read) {
        forClients.execute(read);
    }

    /** For subscribers that are far behind. However many they are, they get these threads and no more. */
    public void readBacklog(Runnable read) {
        forBacklogs.execute(read);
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
