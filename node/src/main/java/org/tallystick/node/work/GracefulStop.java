package org.tallystick.node.work;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.tallystick.serving.Departure;

/** Drives a {@link Departure} from outside the replica's thread, so that the time limit holds even if that thread is stuck. */
public final class GracefulStop {
    private final Departure departure;
    private final Inbox inbox;
    private final CountDownLatch over = new CountDownLatch(1);

    public GracefulStop(Departure departure, Inbox inbox) {
        this.departure = departure;
        this.inbox = inbox;
    }

    /** Returns false if the time ran out first. */
    public boolean run(Duration limit) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < limit.toNanos()) {
            inbox.add(replica -> {
                if (departure.isOver(replica, (System.nanoTime() - startNanos) / 1000)) {
                    over.countDown();
                }
            });
            if (over.await(Departure.STEP_MICROS, TimeUnit.MICROSECONDS)) {
                return true;
            }
        }
        return false;
    }
}
