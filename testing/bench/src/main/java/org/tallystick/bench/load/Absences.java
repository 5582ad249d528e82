package org.tallystick.bench.load;

import java.util.List;
import java.util.stream.LongStream;
import org.tallystick.bench.broker.BenchSubscriber;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.SubscriberGroup;

/** Takes one subscriber offline, or stalls it, at its group's times. Intervals may overlap. */
final class Absences extends PublisherDriver.Task {
    private final SubscriberGroup group;
    private final BenchSubscriber subscriber;
    private boolean offline;
    private boolean stalled;

    Absences(SubscriberGroup group, BenchSubscriber subscriber) {
        this.group = group;
        this.subscriber = subscriber;
    }

    @Override
    long run(long nowMicros) {
        if (stalled != covers(group.stalled(), nowMicros)) {
            stalled = !stalled;
            subscriber.setStalled(stalled);
        }
        if (offline != covers(group.offline(), nowMicros)) {
            offline = !offline;
            subscriber.setOffline(offline);
        }
        return group.absences().stream()
                .flatMapToLong(interval -> LongStream.of(interval.fromMicros(), interval.toMicros()))
                .filter(time -> time > nowMicros)
                .min()
                .orElse(DONE);
    }

    private static boolean covers(List<Interval> intervals, long micros) {
        return intervals.stream().anyMatch(interval -> interval.contains(micros));
    }
}
