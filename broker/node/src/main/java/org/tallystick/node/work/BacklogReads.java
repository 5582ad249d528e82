package org.tallystick.node.work;

import java.util.concurrent.locks.LockSupport;
import org.tallystick.serving.DiskTask;

/** The threads that read for subscribers that are far behind. However many those are, they get these threads and no more. */
public final class BacklogReads implements AutoCloseable {
    private static final long POLL_NANOS = 1_000_000;

    private final TaskScheduler threads;
    private final BacklogThrottle throttle;

    public BacklogReads(int size, int catchUpMibPerSecond) {
        threads = TaskScheduler.forReads("backlog-reads", size, "a client");
        throttle = new BacklogThrottle(catchUpMibPerSecond, System.nanoTime());
    }

    public void read(DiskTask read) {
        threads.execute(() -> {
            while (!threads.isClosed() && !throttle.mayRead(System.nanoTime())) {
                LockSupport.parkNanos(POLL_NANOS);
            }
            throttle.onRead(read.run());
        });
    }

    /** Live traffic sets the rate of these reads. Call it only on the replica's thread. */
    public void onLiveTraffic(int slices, long bytes) {
        throttle.onLive(slices, bytes);
    }

    @Override
    public void close() {
        threads.close();
    }
}
