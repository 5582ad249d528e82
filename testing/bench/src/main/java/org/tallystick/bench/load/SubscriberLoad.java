package org.tallystick.bench.load;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.folder.LoadResult;
import org.tallystick.bench.folder.RunClock;
import org.tallystick.bench.schedule.Payload;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Workload;
import org.tallystick.checker.history.Fingerprint;
import org.tallystick.checker.history.ObservedMessage;

/** Writes down what one subscriber is given. */
final class SubscriberLoad implements BenchSubscriber.Listener {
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

    private void record(BenchSubscriber.Delivery delivery) {
        long now = clock.join().micros();
        if (seen.drain.isLate(
                plan.index(), delivery.partition(), 1, now, clock.join().endMicros())) {
            return;
        }
        seen.sawOffset(delivery.partition(), delivery.offset());
        seen.history.accepted(
                plan.index(), recorded(delivery), delivery.offset(), Observations.fingerprint(delivery.chainHash()));

        seen.received.increment();
        // Bytes that nobody published have no latency. The checker will find them in the history.
        Payload.Stamp stamp = new Payload(delivery.key(), delivery.value()).stamp();
        if (stamp != null && isPlausible(stamp)) {
            seen.deliveries.append(
                    plan.index(),
                    delivery.partition(),
                    stamp.publisher(),
                    stamp.intendedMicros(),
                    Math.max(0, now - stamp.intendedMicros()));
        }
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
        seen.history.gapReported(plan.index(), partition, to, System.currentTimeMillis());
        seen.received.add(to - from);
        seen.gap(new LoadResult.Gap(plan.index(), partition, to - from, now));
    }

    @Override
    public void failed(Throwable cause) {
        seen.error(plan.identity().name(), cause);
    }
}
