package org.tallystick.node.work;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.tallystick.serving.ShutdownSequence;

/** Drives a {@link ShutdownSequence} from outside the replica's thread, so that the time limit holds even if that thread is stuck. */
public final class GracefulStop {
    private final ShutdownSequence shutdownSequence;
    private final ReplicaInbox inbox;
    private final CountDownLatch over = new CountDownLatch(1);

    public GracefulStop(ShutdownSequence shutdownSequence, ReplicaInbox inbox) {
        this.shutdownSequence = shutdownSequence;
        this.inbox = inbox;
    }

    /** Returns false if the time ran out first. */
    public boolean run(Duration limit) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < limit.toNanos()) {
            inbox.add(replica -> {
                if (shutdownSequence.isOver(replica, (System.nanoTime() - startNanos) / 1000)) {
                    over.countDown();
                }
            });
            if (over.await(ShutdownSequence.STEP_MICROS, TimeUnit.MICROSECONDS)) {
                return true;
            }
        }
        return false;
    }
}
