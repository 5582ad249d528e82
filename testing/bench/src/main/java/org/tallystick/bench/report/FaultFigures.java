package org.tallystick.bench.report;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallystick.bench.broker.BenchClients;
import org.tallystick.bench.folder.Latencies;
import org.tallystick.bench.schedule.PublisherPlan;
import org.tallystick.bench.schedule.RunLayout;
import org.tallystick.bench.schedule.SubscriberPlan;
import org.tallystick.bench.workload.FaultSpec;
import org.tallystick.bench.workload.Interval;
import org.tallystick.bench.workload.Workload;

/**
 * The figures of one fault. A delivery is affected if a listed member led its partition when the fault began, or was then
 * in use by its publisher or its subscriber.
 */
final class FaultFigures implements TrafficListener {
    private static final int MARGIN_SECONDS = 15;
    private static final int WINDOW_SECONDS = LatencyWindows.WINDOW_SECONDS;
    /** A lie has to be found out first, so the exchange is given longer to settle than after an accident. */
    private static final int LIE_GRACE_SECONDS = 5;

    private static final int ACCIDENT_GRACE_SECONDS = 3;
    private static final long SECOND = 1_000_000;

    private final RunLayout layout;
    private final FaultSpec fault;
    private final long fired;
    private final int[] leaders;
    private final int @Nullable [] leadersAfter;
    private final boolean[] listed = new boolean[Workload.MEMBERS];
    private final ClientMoves moves;
    private final BitSet publishersThere = new BitSet();
    private final BitSet subscribersThere = new BitSet();
    private final SlowestByStep aroundStart;
    private final SlowestByStep aroundEnd;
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
    /** The same traffic, by second of the run. */
    private final LatencyWindows others = new LatencyWindows();
    /** Of the affected messages of the fault's time. */
    private final Resumption sinceStart;
    /** Of all messages that had not been delivered by its end. */
    private final Resumption sinceEnd;
    /** Of their acknowledgements, by publisher. */
    private final Resumption publishersSinceEnd;

    /** @param leaders by partition, who led it when the fault began; -1 where unknown */
    FaultFigures(
            RunLayout layout,
            FaultSpec fault,
            long fired,
            int[] leaders,
            int @Nullable [] leadersAfter,
            ClientMoves moves) {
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
        this.moves = moves;
        layout.publishers().forEach(each -> publishersThere.set(each.index(), usesListed(each.identity())));
        layout.subscribers().forEach(each -> subscribersThere.set(each.index(), usesListed(each.identity())));
        aroundStart = new SlowestByStep(fromMicros);
        aroundEnd = new SlowestByStep(toMicros);
        double last = layout.workload().seconds();
        var shown =
                new Interval(Math.max(0, during.from() - MARGIN_SECONDS), Math.min(last, during.to() + MARGIN_SECONDS));
        ledByListed = new Series(shown, during);
        ledByOthers = new Series(shown, during);
        othersDuring = seconds((int) Math.max(0, Math.ceil(Math.min(last, during.to()) - during.from()) + 1));
        int copies = IntStream.range(0, layout.partitionCount())
                .map(partition -> layout.streamOf(partition).copies())
                .max()
                .orElse(0);
        sinceStart = new Resumption(copies * layout.partitionCount());
        sinceEnd = new Resumption(copies * layout.partitionCount());
        publishersSinceEnd = new Resumption(layout.publishers().size());
    }

    private int readerOf(int partition, SubscriberPlan subscriber) {
        return subscriber.copy() * layout.partitionCount() + partition;
    }

    private boolean usesListed(BenchClients.Identity client) {
        return moves.usesAnyOf(client, fault.members(), fromMicros);
    }

    private static Latencies[] seconds(int count) {
        return Stream.generate(Latencies::new).limit(count).toArray(Latencies[]::new);
    }

    @Override
    public void offered(PublisherPlan publisher, int partition, long intendedMicros) {
        if (!isNear(intendedMicros)) {
            return;
        }
        series(partition).offered(publisher, partition, intendedMicros);
        if (intendedMicros >= toMicros) {
            publishersSinceEnd.awaited(publisher.index(), intendedMicros);
        }
        for (SubscriberPlan subscriber : layout.readersOf(partition)) {
            if (!subscriber.isLive()) {
                continue;
            }
            if (intendedMicros >= toMicros) {
                sinceEnd.awaited(readerOf(partition, subscriber), intendedMicros);
            }
            boolean isAffected = isAffected(subscriber, partition, publisher.index());
            if (!isAffected) {
                others.at((int) (intendedMicros / SECOND)).expect(1);
            } else if (fault.during().contains(intendedMicros)) {
                sinceStart.awaited(readerOf(partition, subscriber), intendedMicros);
            }
            Latencies samples = samplesOf(isAffected, intendedMicros);
            if (samples != null) {
                samples.expect(1);
            }
        }
    }

    @Override
    public void delivered(
            SubscriberPlan subscriber, int partition, int publisher, long intendedMicros, long latencyMicros) {
        long arrivalMicros = intendedMicros + latencyMicros;
        if (subscriber.isLive()) {
            aroundStart.delivered(intendedMicros, latencyMicros);
            aroundEnd.delivered(intendedMicros, latencyMicros);
        }
        if (subscriber.isLive() && arrivalMicros >= toMicros) {
            sinceEnd.awaited(readerOf(partition, subscriber), Math.max(toMicros, intendedMicros));
            sinceEnd.arrived(readerOf(partition, subscriber), arrivalMicros);
        }
        if (!isNear(intendedMicros)) {
            return;
        }
        series(partition).delivered(subscriber, partition, publisher, intendedMicros, latencyMicros);
        if (!subscriber.isLive()) {
            return;
        }
        boolean isAffected = isAffected(subscriber, partition, publisher);
        if (!isAffected) {
            others.at((int) (intendedMicros / SECOND)).record(latencyMicros);
        } else if (fault.during().contains(intendedMicros)) {
            sinceStart.arrived(readerOf(partition, subscriber), arrivalMicros);
        }
        Latencies samples = samplesOf(isAffected, intendedMicros);
        if (samples != null) {
            samples.record(latencyMicros);
        }
    }

    @Override
    public void acknowledged(
            PublisherPlan publisher, int partition, long offset, long intendedMicros, long latencyMicros) {
        if (intendedMicros + latencyMicros >= toMicros) {
            publishersSinceEnd.awaited(publisher.index(), Math.max(toMicros, intendedMicros));
            publishersSinceEnd.arrived(publisher.index(), intendedMicros + latencyMicros);
        }
        if (isNear(intendedMicros)) {
            series(partition).acknowledged(publisher, partition, offset, intendedMicros, latencyMicros);
        }
    }

    private boolean isAffected(SubscriberPlan subscriber, int partition, int publisher) {
        return isLedByListed(partition) || publishersThere.get(publisher) || subscribersThere.get(subscriber.index());
    }

    /** Says where a sample belongs, if anywhere. */
    private @Nullable Latencies samplesOf(boolean isAffected, long intended) {
        if (isAffected) {
            return intended >= Math.max(warmupMicros, fromMicros) && intended < toMicros ? affected : null;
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

    RunReport.FaultReport report(CourseFigures course) {
        Interval during = fault.during();
        int from = (int) during.from();
        int to = (int) Math.ceil(during.to());
        int settled =
                (int) Math.ceil(during.from()) + (fault.action().isLie() ? LIE_GRACE_SECONDS : ACCIDENT_GRACE_SECONDS);
        // Messages of the last second before a fault may be caught by it, so that second counts towards it.
        int nextFault = layout.workload().faults().stream()
                .filter(other -> other.during().from() >= during.to() && other.index() != fault.index())
                .mapToInt(other -> (int) other.during().from() - 1)
                .reduce(Integer.MAX_VALUE, Math::min);
        return new RunReport.FaultReport(
                fault.action().label(),
                during.from(),
                during.to() - during.from(),
                fault.members(),
                fired,
                sinceStart.longestMs(),
                sinceEnd.longestMs(),
                publishersSinceEnd.longestMs(),
                phase(course, from - 1, Math.max(to, from - 1 + WINDOW_SECONDS)),
                settled < (int) during.to() ? phase(course, settled, (int) during.to()) : null,
                phase(course, (int) during.to(), Math.min(nextFault, (int) during.to() + MARGIN_SECONDS)),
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
                new RunReport.Timeline(
                        leaving(layout.publishers().stream().map(PublisherPlan::identity)),
                        leaving(layout.subscribers().stream().map(SubscriberPlan::identity)),
                        aroundStart.millis(),
                        aroundEnd.millis()),
                split(ledByListed),
                split(ledByOthers));
    }

    private RunReport.Leaving leaving(Stream<BenchClients.Identity> clients) {
        List<BenchClients.Identity> there = clients.filter(this::usesListed).toList();
        double[] millis = there.stream()
                .flatMapToLong(client -> moves.leftAt(client, fault.members(), fromMicros).stream())
                .filter(at -> at < toMicros)
                .mapToDouble(at -> (at - fromMicros) / 1000.0)
                .sorted()
                .toArray();
        return millis.length == 0
                ? new RunReport.Leaving(there.size(), 0, Double.NaN, Double.NaN, Double.NaN)
                : new RunReport.Leaving(
                        there.size(), millis.length, millis[0], millis[millis.length / 2], millis[millis.length - 1]);
    }

    private RunReport.Phase phase(CourseFigures course, int from, int to) {
        return new RunReport.Phase(course.window(course.all, from, to), course.window(others, from, to));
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
