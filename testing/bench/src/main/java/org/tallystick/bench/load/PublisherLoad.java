package org.tallystick.bench.load;

import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchPublisher;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.PlannedMessage;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.Schedule;
import org.tallystick.bench.workload.Workload;

/** One publisher working through its schedule. Messages go to the library in order, so a refused one holds up the rest. */
final class PublisherLoad extends PublisherDriver.Task {
    /** A publisher with a backlog lets the others have their turn after this many messages. */
    private static final int MESSAGES_PER_TURN = 1024;

    private static final long FIRST_RETRY_MICROS = TimerWheel.TICK_MICROS;
    private static final long LONGEST_RETRY_MICROS = 32_000;

    final PublisherDriver driver;
    final PublisherPlan plan;
    final BenchPublisher publisher;
    final long fingerprint;

    private final Schedule schedule;
    private final long timeoutMicros;
    /** By partition of the topic, how many messages the library has accepted. */
    private final int[] accepted;

    private @Nullable PlannedMessage next;
    /** The next message's bytes, once they were made for an offer that the library refused. */
    private @Nullable Payload nextPayload;
    /** From a refusal until the backlog is gone, lateness is the library's doing and not the generator's. */
    private boolean heldBack;

    private long retryMicros = FIRST_RETRY_MICROS;

    PublisherLoad(PublisherDriver driver, PublisherPlan plan, Schedule schedule, BenchPublisher publisher) {
        this.driver = driver;
        this.plan = plan;
        this.schedule = schedule;
        this.publisher = publisher;
        fingerprint = SubscriberLoad.publisherFingerprint(publisher.id(), plan.index());
        timeoutMicros = Workload.micros(driver.workload.timeout());
        accepted = new int[plan.topic().partitions()];
        next = schedule.next();
    }

    void start() {
        if (next != null) {
            driver.schedule(this, next.intendedMicros());
        }
    }

    @Override
    long run(long nowMicros) {
        long now = nowMicros;
        for (int turn = 0; turn < MESSAGES_PER_TURN; turn++) {
            PlannedMessage message = next;
            if (message == null || message.intendedMicros() >= driver.clock.cutMicros()) {
                return DONE;
            }
            if (message.intendedMicros() > now) {
                heldBack = false;
                return message.intendedMicros();
            }
            if (!heldBack) {
                driver.recordLateness(message, now);
            }
            if (now - message.intendedMicros() > timeoutMicros) {
                drop();
            } else if (offer(message, now)) {
                retryMicros = FIRST_RETRY_MICROS;
                now = driver.clock.micros();
            } else {
                heldBack = true;
                long retryAt = now + retryMicros;
                retryMicros = Math.min(2 * retryMicros, LONGEST_RETRY_MICROS);
                return retryAt;
            }
            next = schedule.next();
            nextPayload = null;
        }
        return now;
    }

    private void drop() {
        driver.seen.dropped.increment();
        if (!heldBack) {
            driver.seen.droppedUnoffered.increment();
        }
    }

    private boolean offer(PlannedMessage message, long nowMicros) {
        if (!driver.hasMemory()) {
            return false;
        }
        int slot = message.partition() - plan.topic().firstPartition();
        if (nextPayload == null) {
            nextPayload = Payload.of(driver.workload.seed(), message, accepted[slot]);
        }
        if (!new Send(this, message, accepted[slot], nextPayload, nowMicros, false).handOver(nextPayload, nowMicros)) {
            return false;
        }
        accepted[slot]++;
        return true;
    }
}
