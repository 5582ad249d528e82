package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A chart of values by second, as SVG, with the warm-up and the faults marked. It needs no script. */
final class Chart {
    private record Line(String label, double[] values) {}

    private static final int WIDTH = 1100;
    private static final int LEFT = 72;
    private static final int RIGHT = WIDTH - 16;
    private static final int PLOT_HEIGHT = 190;
    private static final int LABEL_HEIGHT = 14;
    private static final int COLOURS = 7;

    private final RunReport report;
    private final String title;
    private final boolean isLatency;
    private final List<Line> lines = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();
    private int top;
    private double low;
    private double high;

    private Chart(RunReport report, String title, boolean isLatency) {
        this.report = report;
        this.title = title;
        this.isLatency = isLatency;
    }

    static Chart linear(RunReport report, String title) {
        return new Chart(report, title, false);
    }

    /** Milliseconds on a logarithmic scale. Infinite values are drawn as crosses along the top. */
    static Chart latency(RunReport report, String title) {
        return new Chart(report, title, true);
    }

    Chart line(String label, DoubleStream values) {
        lines.add(new Line(label, values.toArray()));
        return this;
    }

    String html() {
        int[] rows = faultLabelRows();
        top = 10 + LABEL_HEIGHT * (Arrays.stream(rows).max().orElse(0) + 1);
        List<Double> levels = chooseLevels();
        add("<figure><figcaption><b>%s</b>", HtmlReport.escape(title));
        for (int i = 0; i < lines.size(); i++) {
            add("<span class='key c%d'>%s</span>", i % COLOURS, HtmlReport.escape(lines.get(i).label));
        }
        if (values().anyMatch(Double::isInfinite)) {
            add("<span>&#215; infinite</span>");
        }
        add("</figcaption><svg viewBox='0 0 %d %d' role='img'>", WIDTH, top + PLOT_HEIGHT + 24);
        band("warmup", 0, report.run().warmup(), "warm-up", 0);
        for (int i = 0; i < rows.length; i++) {
            RunReport.FaultReport fault = report.faults().get(i);
            band("fault", fault.at(), fault.at() + fault.duration(), label(fault), rows[i]);
        }
        axes(levels);
        for (int i = 0; i < lines.size(); i++) {
            draw(lines.get(i).values, i % COLOURS);
        }
        add("</svg></figure>\n");
        return svg.toString();
    }

    private DoubleStream values() {
        return lines.stream().flatMapToDouble(line -> Arrays.stream(line.values));
    }

    /** Sets the vertical range, and returns where its grid lines go. */
    private List<Double> chooseLevels() {
        var range =
                values().filter(value -> Double.isFinite(value) && value > 0).summaryStatistics();
        double largest = range.getCount() == 0 ? 1 : range.getMax();
        var levels = new ArrayList<Double>();
        if (isLatency) {
            levels.add(Math.pow(10, Math.floor(Math.log10(Math.clamp(range.getMin(), 0.1, Math.max(0.1, largest))))));
            do {
                levels.add(10 * levels.getLast());
            } while (levels.getLast() < largest);
        } else {
            double step = roundStep(largest / 5);
            for (int i = 0; levels.isEmpty() || levels.getLast() < largest; i++) {
                levels.add(i * step);
            }
        }
        low = levels.getFirst();
        high = levels.getLast();
        return levels;
    }

    /** The next of 1, 2, 5, 10, 20 and so on. */
    private static double roundStep(double least) {
        double power = Math.pow(10, Math.floor(Math.log10(least)));
        return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
    }

    private static String label(RunReport.FaultReport fault) {
        return fault.action() + " " + Formats.members(fault.members());
    }

    /** Puts each fault's label in the lowest row where it covers no other. */
    private int[] faultLabelRows() {
        List<RunReport.FaultReport> faults = report.faults();
        var rows = new int[faults.size()];
        var rowEnds = new double[faults.size() + 1];
        rowEnds[0] = report.run().warmup() > 0 ? LEFT + 56 : 0;
        IntStream.range(0, faults.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> faults.get(index).at()))
                .forEach(index -> {
                    double left = x(faults.get(index).at());
                    while (rowEnds[rows[index]] > left) {
                        rows[index]++;
                    }
                    rowEnds[rows[index]] = left + 7 * label(faults.get(index)).length();
                });
        return rows;
    }

    private void band(String kind, double from, double to, String label, int row) {
        if (to > 0 && from < report.run().endedAt()) {
            add(
                    "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'/>",
                    kind, x(from), top, Math.max(1, x(to) - x(from)), PLOT_HEIGHT);
            add("<text class='%s' x='%.1f' y='%d'>%s</text>", kind, x(from), top - 5 - LABEL_HEIGHT * row, label);
        }
    }

    private void axes(List<Double> levels) {
        for (double level : levels) {
            add("<path class='grid' d='M%d %.1fH%d'/>", LEFT, y(level), RIGHT);
            add(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 8, y(level) + 4, isLatency ? Formats.millis(level) : Formats.number(level));
        }
        int step = (int) roundStep(Math.max(1, report.run().endedAt() / 14));
        for (int second = 0; second <= report.run().endedAt(); second += step) {
            add("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x(second), top + PLOT_HEIGHT + 17, second);
        }
    }

    private void draw(double[] values, int colour) {
        var path = new StringBuilder();
        for (int second = 0; second < values.length; second++) {
            double x = x(second + 0.5);
            if (Double.isFinite(values[second])) {
                boolean joined = second > 0 && Double.isFinite(values[second - 1]);
                path.append(String.format(Locale.ROOT, joined ? "L%.1f %.1f" : "M%.1f %.1fh0", x, y(values[second])));
            } else if (Double.isInfinite(values[second])) {
                path.append(String.format(Locale.ROOT, "M%.1f %dl5 5m0 -5l-5 5", x - 2.5, top + 1 + 7 * colour));
            }
        }
        add("<path class='line c%d' d='%s'/>", colour, path);
    }

    private double x(double seconds) {
        return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / report.run().endedAt());
    }

    private double y(double value) {
        double share = isLatency ? Math.log(Math.max(low, value) / low) / Math.log(high / low) : value / high;
        return top + PLOT_HEIGHT * (1 - share);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }
}
