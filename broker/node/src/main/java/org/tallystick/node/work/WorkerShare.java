package org.tallystick.node.work;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.MDC;

/** One group's use of threads that its node's groups share. Its tasks log as the thread that made it does. */
public final class WorkerShare implements Worker, AutoCloseable {
    private final Worker shared;
    private final Map<String, String> logContext = MDC.getCopyOfContextMap();
    private final ReentrantReadWriteLock running = new ReentrantReadWriteLock();

    /** Not in the shared queue, where one that is due in half an hour would keep its whole group in the heap after it has stopped (P9). */
    private final Map<Object, Runnable> waiting = new ConcurrentHashMap<>();

    private volatile boolean isClosed;

    public WorkerShare(Worker shared) {
        this.shared = shared;
    }

    @Override
    public void after(long delayMicros, Runnable task) {
        var ticket = new Object();
        waiting.put(ticket, task);
        if (isClosed) {
            waiting.remove(ticket);
        } else {
            shared.after(delayMicros, () -> run(ticket));
        }
    }

    private void run(Object ticket) {
        Runnable task = waiting.remove(ticket);
        // A shared thread never waits for one group to close.
        if (task != null && !running.hasQueuedThreads() && running.readLock().tryLock()) {
            try {
                if (!isClosed) {
                    MDC.setContextMap(logContext);
                    task.run();
                }
            } finally {
                running.readLock().unlock();
            }
        }
    }

    /** Waits for its tasks that are running, and drops the rest. */
    @Override
    public void close() {
        running.writeLock().lock();
        try {
            isClosed = true;
            waiting.clear();
        } finally {
            running.writeLock().unlock();
        }
    }
}
