package org.tallystick.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Work that falls due as some count of bytes grows. The executor should do it; past a limit, the appending thread does. */
final class Chore {
    private final Work work;
    private final LongSupplier totalBytes;
    private final Executor executor;
    private final Failure failure;
    private final AtomicLong doneBytes = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** It covers all that was counted before it started, and may be called from two threads at once. */
    interface Work {
        void run() throws IOException;
    }

    Chore(Work work, LongSupplier totalBytes, Executor executor, Failure failure) {
        this.work = work;
        this.totalBytes = totalBytes;
        this.executor = executor;
        this.failure = failure;
    }

    void keepUp(long dueBytes, long limitBytes) {
        if (behindBytes() >= limitBytes) {
            run();
        } else if (behindBytes() >= dueBytes) {
            schedule();
        }
    }

    void schedule() {
        if (isScheduled.compareAndSet(false, true)) {
            executor.execute(() -> {
                run();
                isScheduled.set(false);
            });
        }
    }

    void onDone(long coveredBytes) {
        doneBytes.accumulateAndGet(coveredBytes, Math::max);
    }

    long behindBytes() {
        return totalBytes.getAsLong() - doneBytes.get();
    }

    private void run() {
        if (failure.hasHappened()) {
            return;
        }
        try {
            long covered = totalBytes.getAsLong();
            work.run();
            onDone(covered);
        } catch (IOException | RuntimeException e) {
            failure.record(e);
        }
    }
}
