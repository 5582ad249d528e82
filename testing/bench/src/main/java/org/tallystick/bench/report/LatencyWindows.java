package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.tallystick.bench.folder.Latencies;

/** Latencies by second of intended time, from which those of any stretch of a run follow. */
public final class LatencyWindows {
    static final int WINDOW_SECONDS = 5;

    private final List<Latencies> seconds = new ArrayList<>();

    /** The deliveries of these streams together. */
    static LatencyWindows of(Collection<RunReport.StreamReport> streams) {
        var windows = new LatencyWindows();
        streams.stream()
                .flatMap(stream -> stream.seconds().stream())
                .forEach(period -> windows.add(
                        period.second(),
                        period.delivery().histogram(),
                        period.delivery().samples()));
        return windows;
    }

    /** @param histogram as in {@link RunReport.Distribution}, whose {@code samples} include the infinite ones */
    public void add(int second, String histogram, long samples) {
        Latencies more = Latencies.decode(histogram);
        more.expect(samples);
        at(second).add(more);
    }

    Latencies at(int second) {
        while (seconds.size() <= second) {
            seconds.add(new Latencies());
        }
        return seconds.get(second);
    }

    public int length() {
        return seconds.size();
    }

    /** Of the seconds from {@code from} to {@code to - 1}. NaN if they hold no samples. */
    public double p99Ms(int from, int to) {
        return merged(from, to).percentileMs(99);
    }

    double maxMs(int from, int to) {
        return merged(from, to).percentileMs(100);
    }

    private Latencies merged(int from, int to) {
        var all = new Latencies();
        for (int second = Math.max(0, from); second < Math.min(to, length()); second++) {
            all.add(seconds.get(second));
        }
        return all;
    }

    /** The worst p99 of any five of those seconds in a row, or that of all if there are fewer. */
    public double worstP99Ms(int from, int to) {
        return windowP99sMs(from, to).max().orElse(Double.NaN);
    }

    /** Their median. One stall sets the p99 of a longer stretch, and would so excuse any trouble that is held against it. */
    double usualP99Ms(int from, int to) {
        double[] sorted = windowP99sMs(from, to).sorted().toArray();
        return sorted.length == 0 ? Double.NaN : sorted[(sorted.length - 1) / 2];
    }

    private DoubleStream windowP99sMs(int from, int to) {
        return IntStream.rangeClosed(from, Math.max(from, Math.min(to, length()) - WINDOW_SECONDS))
                .mapToDouble(first -> p99Ms(first, Math.min(to, first + WINDOW_SECONDS)))
                .filter(p99 -> !Double.isNaN(p99));
    }
}
