package org.tallystick.storage;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Work that falls due as the journal grows. The executor should do it; past a limit, the appending thread does. */
final class Chore {
    private final Work work;
    private final long dueBytes;
    private final long limitBytes;
    private final Executor executor;
    private final AtomicLong writtenBytes = new AtomicLong();
    private final AtomicLong doneBytes = new AtomicLong();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile @Nullable Exception failure;

    /** It covers all that was written before it started, and may be called from two threads at once. */
    interface Work {
        void run() throws IOException;
    }

    Chore(Work work, long dueBytes, long limitBytes, Executor executor) {
        this.work = work;
        this.dueBytes = dueBytes;
        this.limitBytes = limitBytes;
        this.executor = executor;
    }

    /** Throws if the work has failed, here or in the background. */
    void onWritten(int bytes) throws IOException {
        long behind = writtenBytes.addAndGet(bytes) - doneBytes.get();
        if (behind >= limitBytes) {
            run();
        } else if (behind >= dueBytes && isScheduled.compareAndSet(false, true)) {
            executor.execute(() -> {
                run();
                isScheduled.set(false);
            });
        }
        Exception failed = failure;
        if (failed != null) {
            throw new IOException(failed.getMessage(), failed);
        }
    }

    private void run() {
        try {
            long covered = writtenBytes.get();
            work.run();
            doneBytes.accumulateAndGet(covered, Math::max);
        } catch (IOException | RuntimeException e) {
            if (failure == null) {
                failure = e;
            }
        }
    }
}
