package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.bench.folder.HostResult;
import org.tallystick.bench.workload.StreamSpec;
import org.tallystick.bench.workload.Workload;

/** How a run went over time, held against its own calm: the time from the warm-up until the first trouble. */
final class CourseFigures {
    private static final int WINDOW = LatencyWindows.WINDOW_SECONDS;
    private static final int STRETCH_SECONDS = 10;
    /** Delay is normal within this ratio of the calm's p99, or within {@link #NORMAL_MARGIN_MS} of it. */
    private static final double NORMAL_RATIO = 1.5;

    private static final double NORMAL_MARGIN_MS = 20;

    private final Workload workload;
    private final Map<String, RunReport.StreamReport> streams;
    private final int seconds;
    private final int calmFrom;
    private final int calmTo;

    /** The deliveries of all streams. */
    final LatencyWindows all;

    final double calmP99Ms;

    CourseFigures(Workload workload, Map<String, RunReport.StreamReport> streams) {
        this.workload = workload;
        this.streams = streams;
        all = LatencyWindows.of(streams.values());
        seconds = all.length();
        calmFrom = (int) Math.ceil(workload.warmup());
        // Messages of the last second before the trouble may be caught by it.
        calmTo = troubles().mapToInt(time -> (int) Math.ceil(time) - 1).reduce(seconds, Math::min);
        calmP99Ms = all.p99Ms(calmFrom, calmTo);
    }

    /** When faults begin, when subscribers return, and when rates begin to change, after the warm-up. */
    private Stream<Double> troubles() {
        var times = new ArrayList<Double>();
        workload.faults().forEach(fault -> times.add(fault.during().from()));
        for (StreamSpec stream : workload.streams()) {
            stream.subscribers().forEach(group -> group.returnsMicros().forEach(back -> times.add(back / 1e6)));
            for (int point = 0; point + 1 < stream.rate().size(); point++) {
                StreamSpec.RatePoint from = stream.rate().get(point);
                if (from.messagesPerSecond() != stream.rate().get(point + 1).messagesPerSecond()) {
                    times.add(from.time());
                }
            }
        }
        return times.stream().filter(time -> time > workload.warmup());
    }

    RunReport.Course report(List<HostResult.MemberSeries> members) {
        int clockSeconds = streams.values().stream()
                .mapToInt(stream -> stream.acknowledgedByClock().length)
                .max()
                .orElse(0);
        return new RunReport.Course(
                new RunReport.Calm(calmFrom, calmTo, calmP99Ms, all.worstP99Ms(calmFrom, calmTo)),
                window(all, calmFrom, seconds),
                IntStream.range(0, Math.ceilDiv(seconds, WINDOW))
                        .mapToObj(index -> all.p99Ms(index * WINDOW, (index + 1) * WINDOW))
                        .toList(),
                IntStream.range(0, Math.ceilDiv(clockSeconds, STRETCH_SECONDS))
                        .mapToObj(index -> stretch(index * STRETCH_SECONDS, members))
                        .toList(),
                backlogs(clockSeconds),
                streams.keySet().stream().filter(this::isJob).map(this::job).toList());
    }

    /** Of the seconds from {@code from} to {@code to - 1}. */
    RunReport.Window window(LatencyWindows traffic, int from, int to) {
        double worst = traffic.worstP99Ms(from, to);
        return new RunReport.Window(from, to, worst, worst / calmP99Ms, traffic.maxMs(from, to));
    }

    private RunReport.Stretch stretch(int from, List<HostResult.MemberSeries> members) {
        return new RunReport.Stretch(
                from,
                perSecond(from, this::offered),
                perSecond(from, this::acknowledgedByClock),
                members.stream()
                        .mapToLong(member -> member.seconds().stream()
                                .skip(from)
                                .limit(STRETCH_SECONDS)
                                .mapToLong(HostResult.Second::leaderChanges)
                                .sum())
                        .max()
                        .orElse(0));
    }

    private static double perSecond(int from, IntToLongFunction count) {
        return IntStream.range(from, from + STRETCH_SECONDS).mapToLong(count).sum() / (double) STRETCH_SECONDS;
    }

    /** There is a backlog while more waits for its acknowledgement than is offered in half a second. */
    private List<RunReport.Backlog> backlogs(int clockSeconds) {
        var backlogs = new ArrayList<RunReport.Backlog>();
        long waiting = 0;
        long peak = 0;
        int from = 0;
        for (int second = 0; second < clockSeconds; second++) {
            // A message that is never acknowledged would otherwise keep the backlog from ending.
            waiting += sum(second, RunReport.Period::acknowledged) - acknowledgedByClock(second);
            if (second >= calmFrom && waiting > offered(Math.min(second, seconds - 1)) / 2) {
                from = peak == 0 ? second : from;
                peak = Math.max(peak, waiting);
            } else if (peak > 0) {
                backlogs.add(new RunReport.Backlog(from, second + 1, peak, normalFrom(second + 1)));
                peak = 0;
            }
        }
        if (peak > 0) {
            backlogs.add(new RunReport.Backlog(from, Double.POSITIVE_INFINITY, peak, Double.POSITIVE_INFINITY));
        }
        return backlogs;
    }

    /** When the first window of normal delay begins, from this second on. */
    private double normalFrom(int second) {
        double normalMs = Math.max(NORMAL_RATIO * calmP99Ms, calmP99Ms + NORMAL_MARGIN_MS);
        return IntStream.rangeClosed(second, seconds - WINDOW)
                .filter(from -> all.p99Ms(from, from + WINDOW) <= normalMs)
                .asDoubleStream()
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** A job is a stream that begins after the warm-up, beside others. */
    private boolean isJob(String name) {
        List<Integer> active = activeSeconds(name);
        return streams.size() > 1 && !active.isEmpty() && active.getFirst() > calmFrom;
    }

    private List<Integer> activeSeconds(String name) {
        return streamsWhere(name, true).getFirst().seconds().stream()
                .filter(period -> period.offered() > 0)
                .map(RunReport.Period::second)
                .toList();
    }

    private RunReport.Job job(String name) {
        int from = activeSeconds(name).getFirst();
        int to = activeSeconds(name).getLast() + 1;
        LatencyWindows own = LatencyWindows.of(streamsWhere(name, true));
        LatencyWindows others = LatencyWindows.of(streamsWhere(name, false));
        IntToDoubleFunction ratio = first -> own.p99Ms(first, first + WINDOW) / others.p99Ms(first, first + WINDOW);
        return new RunReport.Job(
                name,
                own.p99Ms(from, from + 1),
                window(own, from, to),
                window(others, from, seconds),
                DoubleStream.concat(
                                DoubleStream.of(own.p99Ms(from, from + 1) / others.p99Ms(from, from + WINDOW)),
                                IntStream.rangeClosed(from, to - WINDOW).mapToDouble(ratio))
                        .max()
                        .orElseThrow());
    }

    private List<RunReport.StreamReport> streamsWhere(String name, boolean isThatOne) {
        return streams.entrySet().stream()
                .filter(stream -> stream.getKey().equals(name) == isThatOne)
                .map(Map.Entry::getValue)
                .toList();
    }

    private long offered(int second) {
        return sum(second, RunReport.Period::offered);
    }

    private long sum(int second, ToLongFunction<RunReport.Period> count) {
        return second >= seconds
                ? 0
                : streams.values().stream()
                        .mapToLong(stream -> count.applyAsLong(stream.seconds().get(second)))
                        .sum();
    }

    private long acknowledgedByClock(int second) {
        return streams.values().stream()
                .map(RunReport.StreamReport::acknowledgedByClock)
                .mapToLong(counts -> second < counts.length ? counts[second] : 0)
                .sum();
    }
}
