package org.tallystick.node.work;

import java.util.Map;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.MDC;

/** One group's use of threads that its node's groups share. Its tasks log as the thread that made it does. */
public final class WorkerShare implements Worker, AutoCloseable {
    private final Worker shared;
    private final Map<String, String> logContext = MDC.getCopyOfContextMap();
    private final ReentrantReadWriteLock running = new ReentrantReadWriteLock();
    private boolean isClosed;

    public WorkerShare(Worker shared) {
        this.shared = shared;
    }

    @Override
    public void after(long delayMicros, Runnable task) {
        shared.after(delayMicros, () -> {
            // A shared thread never waits for one group to close.
            if (!running.hasQueuedThreads() && running.readLock().tryLock()) {
                try {
                    if (!isClosed) {
                        MDC.setContextMap(logContext);
                        task.run();
                    }
                } finally {
                    running.readLock().unlock();
                }
            }
        });
    }

    /** Waits for its tasks that are running, and drops the rest. */
    @Override
    public void close() {
        running.writeLock().lock();
        try {
            isClosed = true;
        } finally {
            running.writeLock().unlock();
        }
    }
}
