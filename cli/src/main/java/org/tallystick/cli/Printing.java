package org.tallystick.cli;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Lets a signal end the printing before the last save, so that nothing is printed which that save lacks. */
final class Printing {
    /** Nobody may be reading the pipe. */
    private static final long PATIENCE_SECONDS = 5;

    private final Semaphore turn = new Semaphore(1);
    private volatile boolean isEnded;

    /** Before the first write of some messages. Once it is ended, this does not return. */
    void begin() {
        turn.acquireUninterruptibly();
        if (isEnded) {
            finish();
        }
    }

    boolean isEnded() {
        return isEnded;
    }

    /** Once all that was written is flushed and handed to the feed. If it is ended, the thread waits here for the process to end. */
    void finish() {
        turn.release();
        while (isEnded) {
            LockSupport.park();
        }
    }

    /** For a shutdown hook. */
    void end() {
        isEnded = true;
        try {
            var _ = turn.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
