package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;

/**
 * The figures of one fault. A delivery is affected if a listed member led its partition when the fault began, or is the
 * home of its publisher or its subscriber.
 */
final class FaultFigures implements TrafficListener {
    private static final int MARGIN_SECONDS = 15;
    private static final int WINDOW_SECONDS = 5;
    private static final long SECOND = 1_000_000;

    private final RunLayout layout;
    private final FaultSpec fault;
    private final long fired;
    private final int[] leaders;
    private final int @Nullable [] leadersAfter;
    private final boolean[] listed = new boolean[Workload.MEMBERS];
    private final long warmupMicros;
    private final long fromMicros;
    private final long toMicros;
    private final Series ledByListed;
    private final Series ledByOthers;

    private final Latencies affected = new Latencies();
    private final Latencies othersBefore = new Latencies();
    /** By second since the fault began. */
    private final Latencies[] othersDuring;
    /** By second since it ended. */
    private final Latencies[] othersAfter = seconds(MARGIN_SECONDS);
    /** By partition and copy: when the first affected message of the fault's time was intended. */
    private final long[][] firstIntended;
    /** By partition and copy: when the first such message was delivered. */
    private final long[][] firstDelivered;

    /** @param leaders by partition, who led it when the fault began; -1 where unknown */
    FaultFigures(RunLayout layout, FaultSpec fault, long fired, int[] leaders, int @Nullable [] leadersAfter) {
        this.layout = layout;
        this.fault = fault;
        this.fired = fired;
        this.leaders = leaders;
        this.leadersAfter = leadersAfter;
        fault.members().forEach(member -> listed[member] = true);
        Interval during = fault.during();
        warmupMicros = Workload.micros(layout.workload().warmup());
        fromMicros = during.fromMicros();
        toMicros = during.toMicros();
        double last = layout.workload().seconds();
        var shown =
                new Interval(Math.max(0, during.from() - MARGIN_SECONDS), Math.min(last, during.to() + MARGIN_SECONDS));
        ledByListed = new Series(shown, during);
        ledByOthers = new Series(shown, during);
        othersDuring = seconds((int) Math.max(0, Math.ceil(Math.min(last, during.to()) - during.from()) + 1));
        firstIntended = never(layout);
        firstDelivered = never(layout);
    }

    private static Latencies[] seconds(int count) {
        return Stream.generate(Latencies::new).limit(count).toArray(Latencies[]::new);
    }

    private static long[][] never(RunLayout layout) {
        var times = new long[layout.partitionCount()][];
        for (int partition = 0; partition < times.length; partition++) {
            times[partition] = new long[layout.streamOf(partition).copies()];
            Arrays.fill(times[partition], Long.MAX_VALUE);
        }
        return times;
    }

    @Override
    public void offered(PublisherPlan publisher, int partition, long intendedMicros) {
        if (!isNear(intendedMicros)) {
            return;
        }
        series(partition).offered(publisher, partition, intendedMicros);
        for (SubscriberPlan subscriber : layout.readersOf(partition)) {
            Latencies samples = note(firstIntended, subscriber, partition, publisher.home(), intendedMicros, 0);
            if (samples != null) {
                samples.expect(1);
            }
        }
    }

    @Override
    public void delivered(
            SubscriberPlan subscriber, int partition, int publisherHome, long intendedMicros, long latencyMicros) {
        if (!isNear(intendedMicros)) {
            return;
        }
        series(partition).delivered(subscriber, partition, publisherHome, intendedMicros, latencyMicros);
        Latencies samples = note(firstDelivered, subscriber, partition, publisherHome, intendedMicros, latencyMicros);
        if (samples != null) {
            samples.record(latencyMicros);
        }
    }

    @Override
    public void acknowledged(
            PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros) {
        if (isNear(intendedMicros)) {
            series(partition).acknowledged(publisher, partition, offset, intendedMicros, latencyMicros);
        }
    }

    /** Keeps the earliest time of affected traffic in {@code firsts}, and says where the sample belongs, if anywhere. */
    private @Nullable Latencies note(
            long[][] firsts, SubscriberPlan subscriber, int partition, int publisherHome, long intended, long delay) {
        if (!subscriber.isLive()) {
            return null;
        }
        if (isLedByListed(partition) || listed[publisherHome] || listed[subscriber.home()]) {
            if (intended < fromMicros || intended >= toMicros) {
                return null;
            }
            firsts[partition][subscriber.copy()] = Math.min(firsts[partition][subscriber.copy()], intended + delay);
            return intended < warmupMicros ? null : affected;
        }
        if (intended < Math.max(warmupMicros, fromMicros - MARGIN_SECONDS * SECOND)
                || intended >= toMicros + MARGIN_SECONDS * SECOND) {
            return null;
        }
        if (intended < fromMicros) {
            return othersBefore;
        }
        return intended < toMicros
                ? othersDuring[(int) ((intended - fromMicros) / SECOND)]
                : othersAfter[(int) ((intended - toMicros) / SECOND)];
    }

    private boolean isNear(long intendedMicros) {
        long margin = (MARGIN_SECONDS + 1) * SECOND;
        return intendedMicros >= fromMicros - margin && intendedMicros < toMicros + margin;
    }

    private boolean isLedByListed(int partition) {
        return leaders[partition] >= 0 && listed[leaders[partition]];
    }

    private Series series(int partition) {
        return isLedByListed(partition) ? ledByListed : ledByOthers;
    }

    /**
     * The longest that a subscriber of a partition waited for its first affected message. The wait runs from when that
     * message was intended: for a busy partition that is the start of the fault, and a quiet one is not blamed for its
     * silence.
     */
    private double resumeMs() {
        long longest = 0;
        for (int partition = 0; partition < firstIntended.length; partition++) {
            for (int copy = 0; copy < firstIntended[partition].length; copy++) {
                if (firstIntended[partition][copy] == Long.MAX_VALUE) {
                    continue;
                }
                if (firstDelivered[partition][copy] == Long.MAX_VALUE) {
                    return Double.POSITIVE_INFINITY;
                }
                longest = Math.max(longest, firstDelivered[partition][copy] - firstIntended[partition][copy]);
            }
        }
        return longest / 1000.0;
    }

    /** The worst p99 of any five seconds in a row that hold samples, or of all seconds if there are fewer. */
    private static double worstWindowP99Ms(Latencies[] seconds) {
        List<Latencies> used =
                Arrays.stream(seconds).dropWhile(second -> second.count() == 0).toList();
        while (!used.isEmpty() && used.getLast().count() == 0) {
            used = used.subList(0, used.size() - 1);
        }
        double worst = Double.NaN;
        for (int first = 0; first == 0 || first + WINDOW_SECONDS <= used.size(); first++) {
            var window = new Latencies();
            used.subList(first, Math.min(first + WINDOW_SECONDS, used.size())).forEach(window::add);
            double p99 = window.percentileMs(99);
            worst = Double.isNaN(worst) || p99 > worst ? p99 : worst;
        }
        return worst;
    }

    RunReport.FaultReport report() {
        Interval during = fault.during();
        return new RunReport.FaultReport(
                fault.action().label(),
                during.from(),
                during.to() - during.from(),
                fault.members(),
                fired,
                resumeMs(),
                worstWindowP99Ms(othersDuring),
                othersBefore.percentileMs(99),
                worstWindowP99Ms(othersAfter),
                affected.percentileMs(99),
                Arrays.stream(othersDuring).mapToLong(Latencies::count).sum(),
                (int) IntStream.range(0, leaders.length)
                        .filter(this::isLedByListed)
                        .count(),
                (int) Arrays.stream(leaders).filter(leader -> leader < 0).count(),
                othersDeposed(),
                split(ledByListed),
                split(ledByOthers));
    }

    private @Nullable Integer othersDeposed() {
        int[] after = leadersAfter;
        return after == null
                ? null
                : (int) IntStream.range(0, leaders.length)
                        .filter(partition -> leaders[partition] >= 0
                                && !isLedByListed(partition)
                                && after[partition] != leaders[partition])
                        .count();
    }

    private RunReport.Split split(Series series) {
        return new RunReport.Split(series.total().period((int) fault.during().from()), series.periods());
    }
}
