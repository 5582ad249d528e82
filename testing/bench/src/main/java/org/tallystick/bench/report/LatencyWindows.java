package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.List;
import org.tallystick.bench.folder.Latencies;

/** Latencies by second of intended time, from which those of any stretch of a run follow. */
public final class LatencyWindows {
    private static final int WINDOW_SECONDS = 5;

    private final List<Latencies> seconds = new ArrayList<>();

    /** @param histogram as in {@link RunReport.Distribution}, whose {@code samples} include the infinite ones */
    public void add(int second, String histogram, long samples) {
        while (seconds.size() <= second) {
            seconds.add(new Latencies());
        }
        Latencies more = Latencies.decode(histogram);
        more.expect(samples);
        seconds.get(second).add(more);
    }

    public int length() {
        return seconds.size();
    }

    /** Of the seconds from {@code from} to {@code to - 1}. NaN if they hold no samples. */
    public double p99Ms(int from, int to) {
        var all = new Latencies();
        for (int second = Math.max(0, from); second < Math.min(to, length()); second++) {
            all.add(seconds.get(second));
        }
        return all.percentileMs(99);
    }

    /** The worst p99 of any five of those seconds in a row, or that of all if there are fewer. */
    public double worstP99Ms(int from, int to) {
        double worst = Double.NaN;
        for (int first = from; first == from || first + WINDOW_SECONDS <= Math.min(to, length()); first++) {
            double p99 = p99Ms(first, Math.min(to, first + WINDOW_SECONDS));
            worst = Double.isNaN(worst) || p99 > worst ? p99 : worst;
        }
        return worst;
    }
}
