package org.tallystick.bench.load;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.machine.CoreWaits;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;

/**
 * Writes down what one subscriber is given. All of a process's threads share the history's blocks, and each block that a thread touches
 * must come from another core's cache. So deliveries are noted here first, and handed on in runs, in their order.
 */
final class SubscriberLoad implements BenchSubscriber.Listener {
    private static final int RUN_LENGTH = 128;

    /** The partition, publisher, sequence, content, offset and chain hash; then the stamp's publisher or -1, its time, and the delay. */
    private static final int COLUMNS = 9;

    private static final ThreadLocal<String> THREAD_NAME = ThreadLocal.withInitial(CoreWaits::nameOfThisThread);

    private final long[] noted = new long[RUN_LENGTH * COLUMNS];
    private int notedEnd;
    private boolean hasNamedThread;

    private final RunLayout layout;
    private final SubscriberPlan plan;
    private final Observations seen;
    private final CompletableFuture<RunClock> clock;

    /** @param clock known before the first message is published */
    SubscriberLoad(RunLayout layout, SubscriberPlan plan, Observations seen, CompletableFuture<RunClock> clock) {
        this.layout = layout;
        this.plan = plan;
        this.seen = seen;
        this.clock = clock;
        seen.beforeClosing(this::handOn);
        for (int partition = plan.from(); partition < plan.to(); partition++) {
            seen.history.subscribed(plan.index(), partition, 0);
        }
    }

    static long publisherFingerprint(byte @Nullable [] id, int index) {
        return id != null ? Fingerprint.of(id) : Integer.toUnsignedLong(index);
    }

    /** The message as the checker knows it. The stamp stands in only for what the library does not tell. */
    static ObservedMessage recorded(BenchSubscriber.Delivery delivery) {
        var payload = new Payload(delivery.key(), delivery.value());
        Payload.Stamp stamp = Objects.requireNonNullElse(payload.stamp(), Payload.Stamp.NONE);

        return new ObservedMessage(
                delivery.partition(),
                publisherFingerprint(delivery.publisher(), stamp.publisher()),
                delivery.sequence() >= 0 ? delivery.sequence() : Integer.toUnsignedLong(stamp.sequence()),
                Observations.fingerprint(payload));
    }

    @Override
    public void delivered(BenchSubscriber.Delivery delivery) {
        seen.timed(() -> record(delivery));
    }

    private synchronized void record(BenchSubscriber.Delivery delivery) {
        if (!hasNamedThread) {
            hasNamedThread = true;
            seen.threadsOfSubscribers.put(plan.index(), THREAD_NAME.get());
        }
        RunClock started = clock.join();
        long now = started.micros();
        if (seen.drain.isLate(plan.index(), delivery.partition(), 1, now, started.endMicros())) {
            return;
        }
        ObservedMessage message = recorded(delivery);
        // Bytes that nobody published have no latency. The checker will find them in the history.
        Payload.Stamp stamp = new Payload(delivery.key(), delivery.value()).stamp();
        stamp = stamp != null && isPlausible(stamp) ? stamp : Payload.Stamp.NONE;
        noted[notedEnd++] = message.partition();
        noted[notedEnd++] = message.publisher();
        noted[notedEnd++] = message.sequence();
        noted[notedEnd++] = message.content();
        noted[notedEnd++] = delivery.offset();
        noted[notedEnd++] = Observations.fingerprint(delivery.chainHash());
        noted[notedEnd++] = stamp.publisher();
        noted[notedEnd++] = stamp.intendedMicros();
        noted[notedEnd++] = Math.max(0, now - stamp.intendedMicros());
        seen.received.increment();
        if (notedEnd == noted.length) {
            handOn();
        }
    }

    private synchronized void handOn() {
        for (int at = 0; at < notedEnd; at += COLUMNS) {
            var message = new ObservedMessage((int) noted[at], noted[at + 1], noted[at + 2], noted[at + 3]);
            seen.sawOffset(message.partition(), noted[at + 4]);
            seen.history.accepted(plan.index(), message, noted[at + 4], noted[at + 5]);
            if (noted[at + 6] >= 0) {
                seen.deliveries.append(plan.index(), message.partition(), noted[at + 6], noted[at + 7], noted[at + 8]);
            }
        }
        notedEnd = 0;
    }

    private boolean isPlausible(Payload.Stamp stamp) {
        return layout.homeOf(stamp.publisher()) >= 0
                && stamp.intendedMicros() >= 0
                && stamp.intendedMicros() <= Workload.micros(layout.workload().seconds());
    }

    @Override
    public void gap(int partition, long from, long to) {
        long now = clock.join().micros();
        if (seen.drain.isLate(
                plan.index(), partition, to - from, now, clock.join().endMicros())) {
            return;
        }
        handOn();
        seen.history.gapReported(plan.index(), partition, to, System.currentTimeMillis());
        seen.received.add(to - from);
        seen.gap(new LoadResult.Gap(plan.index(), partition, to - from, now));
    }

    @Override
    public void failed(Throwable cause) {
        seen.error(plan.identity().name(), cause);
    }
}
