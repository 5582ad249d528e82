package org.tallystick.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Work that falls due as some count of bytes grows. The executor should do it; past a limit, the appending thread does. */
final class Chore {
    private final Work work;
    private final LongSupplier totalBytes;
    private final Executor executor;
    private final AtomicLong doneBytes = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile @Nullable Exception failure;

    /** It covers all that was counted before it started, and may be called from two threads at once. */
    interface Work {
        void run() throws IOException;
    }

    Chore(Work work, LongSupplier totalBytes, Executor executor) {
        this.work = work;
        this.totalBytes = totalBytes;
        this.executor = executor;
    }

    /** Throws if the work has failed, here or in the background. */
    void keepUp(long dueBytes, long limitBytes) throws IOException {
        if (behindBytes() >= limitBytes) {
            run();
        } else if (behindBytes() >= dueBytes) {
            schedule();
        }
        Exception failed = failure;
        if (failed != null) {
            throw new IOException(failed.getMessage(), failed);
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

    private long behindBytes() {
        return totalBytes.getAsLong() - doneBytes.get();
    }

    private void run() {
        if (failure != null) {
            return;
        }
        try {
            long covered = totalBytes.getAsLong();
            work.run();
            doneBytes.accumulateAndGet(covered, Math::max);
        } catch (IOException | RuntimeException e) {
            failure = e;
        }
    }
}
