package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.Interval;

/** Outcomes by second of intended time within one interval, and in total within another. */
final class Series implements TrafficListener {
    private final int firstSecond;
    private final MessageOutcomes[] seconds;
    private final long totalFromMicros;
    private final long totalToMicros;
    private final MessageOutcomes total = new MessageOutcomes();

    Series(Interval shown, Interval totalled) {
        firstSecond = (int) shown.from();
        seconds = new MessageOutcomes[Math.max(0, (int) Math.ceil(shown.to()) - firstSecond)];
        Arrays.setAll(seconds, _ -> new MessageOutcomes());
        totalFromMicros = totalled.fromMicros();
        totalToMicros = totalled.toMicros();
    }

    @Override
    public void offered(PublisherPlan publisher, int partition, long intendedMicros) {
        int copies = publisher.stream().liveCopies();
        update(intendedMicros, messageOutcomes -> messageOutcomes.offered(copies));
    }

    @Override
    public void delivered(
            SubscriberPlan subscriber, int partition, int publisher, long intendedMicros, long latencyMicros) {
        update(intendedMicros, messageOutcomes -> messageOutcomes.delivered(subscriber.isLive(), latencyMicros));
    }

    @Override
    public void acknowledged(
            PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros) {
        update(intendedMicros, messageOutcomes -> messageOutcomes.acknowledged(latencyMicros));
    }

    private void update(long intendedMicros, Consumer<MessageOutcomes> change) {
        int index = (int) (intendedMicros / 1_000_000) - firstSecond;
        if (index >= 0 && index < seconds.length) {
            change.accept(seconds[index]);
        }
        if (intendedMicros >= totalFromMicros && intendedMicros < totalToMicros) {
            change.accept(total);
        }
    }

    MessageOutcomes total() {
        return total;
    }

    long sum(ToLongFunction<MessageOutcomes> count) {
        return Arrays.stream(seconds).mapToLong(count).sum();
    }

    List<RunReport.Period> periods() {
        return IntStream.range(0, seconds.length)
                .mapToObj(index -> seconds[index].period(firstSecond + index))
                .toList();
    }
}
