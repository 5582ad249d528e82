package org.tallystick.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Work for the executor, which falls due as some count grows. It has at most one task waiting or running. */
final class BackgroundTask implements Runnable {
    private final String name;
    private final Work work;
    private final LongSupplier total;
    private final Executor executor;
    private final WriteFailure writeFailure;
    private final AtomicLong done = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** It covers all that was counted before it started. */
    interface Work {
        void run() throws IOException;
    }

    BackgroundTask(String name, Work work, LongSupplier total, Executor executor, WriteFailure writeFailure) {
        this.name = name;
        this.work = work;
        this.total = total;
        this.executor = executor;
        this.writeFailure = writeFailure;
    }

    void scheduleIfBehindBy(long due) {
        if (behind() >= due) {
            schedule();
        }
    }

    void schedule() {
        if (isScheduled.compareAndSet(false, true)) {
            executor.execute(this);
        }
    }

    void onDone(long covered) {
        done.accumulateAndGet(covered, Math::max);
    }

    /** It includes what a run that is under way will cover. */
    long behind() {
        // In this order, or it could come out negative.
        long covered = done.get();
        return total.getAsLong() - covered;
    }

    @Override
    public void run() {
        if (writeFailure.hasHappened()) {
            return;
        }
        try {
            long covered = total.getAsLong();
            work.run();
            onDone(covered);
        } catch (IOException | RuntimeException e) {
            writeFailure.record(e);
        }
        isScheduled.set(false);
    }

    @Override
    public String toString() {
        return name;
    }
}
