package org.tallystick.bench.goals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import org.tallystick.bench.report.Formats;

/** A plot that stands alone as an SVG file. Its vertical scale is logarithmic, and infinite values are crosses along the top. */
final class Plot {
    private record Series(Side side, double[] xs, double[] ys) {}

    private static final int WIDTH = 760;
    private static final int LEFT = 64;
    private static final int RIGHT = WIDTH - 24;
    private static final int TOP = 56;
    private static final int BOTTOM = 250;

    private final String title;
    private final String xLabel;
    private final boolean isXLogarithmic;
    private final List<Series> series = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();

    Plot(String title, String xLabel, boolean isXLogarithmic) {
        this.title = title;
        this.xLabel = xLabel;
        this.isXLogarithmic = isXLogarithmic;
    }

    /** Adds points, joined by a line. */
    void add(Side side, double[] xs, double[] ys) {
        series.add(new Series(side, xs, ys));
    }

    boolean isEmpty() {
        return plottable(series.stream().map(Series::ys).toList()).findAny().isEmpty();
    }

    String svg() {
        List<Double> xs =
                isXLogarithmic ? decades(series.stream().map(Series::xs).toList()) : steps();
        List<Double> ys = decades(series.stream().map(Series::ys).toList());
        add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' width='%d' font-family='sans-serif' font-size='12'>%n",
                WIDTH, BOTTOM + 44, WIDTH);
        add(
                "<rect width='100%%' height='100%%' fill='white'/><text x='%d' y='20' font-weight='bold'>%s</text>%n",
                LEFT, title);
        List<Side> sides = series.stream().map(Series::side).distinct().sorted().toList();
        for (int i = 0; i < sides.size(); i++) {
            add(
                    "<text x='%d' y='40' fill='%s'>&#9679; %s</text>%n",
                    LEFT + 110 * i, colour(sides.get(i)), sides.get(i).label);
        }
        for (double level : ys) {
            add(
                    "<path d='M%d %.1fH%d' stroke='#ddd'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>%n",
                    LEFT, y(level, ys), RIGHT, LEFT - 6, y(level, ys) + 4, Formats.number(level));
        }
        for (double level : xs) {
            add(
                    "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>%n",
                    x(level, xs), BOTTOM + 18, Formats.number(level));
        }
        add("<text x='%d' y='%d' text-anchor='middle'>%s</text>%n", (LEFT + RIGHT) / 2, BOTTOM + 36, xLabel);
        series.forEach(each -> draw(each, xs, ys));
        return svg.append("</svg>\n").toString();
    }

    private void draw(Series points, List<Double> xs, List<Double> ys) {
        var path = new StringBuilder();
        for (int i = 0; i < points.xs.length; i++) {
            double x = x(points.xs[i], xs);
            if (Double.isInfinite(points.ys[i])) {
                path.append(String.format(Locale.ROOT, "M%.0f %dl6 6m0 -6l-6 6", x - 3, TOP - 8));
            } else if (points.ys[i] > 0) {
                boolean isJoined = i > 0 && Double.isFinite(points.ys[i - 1]) && points.ys[i - 1] > 0;
                path.append(
                        String.format(Locale.ROOT, isJoined ? "L%.0f %.0f" : "M%.0f %.0fh0", x, y(points.ys[i], ys)));
            }
        }
        boolean isDot = points.xs.length == 1 && Double.isFinite(points.ys[0]);
        add(
                "<path d='%s' fill='none' stroke='%s' stroke-width='%s' stroke-linecap='round' opacity='0.8'/>%n",
                path, colour(points.side), isDot ? "8" : "1.6");
    }

    private static String colour(Side side) {
        return switch (side) {
            case OURS -> "#0b6bcb";
            case OLD, DISK -> "#777777";
            case KAFKA -> "#d9730d";
            case KAFKA_FSYNC -> "#b0213d";
        };
    }

    private static DoubleStream plottable(List<double[]> values) {
        return values.stream().flatMapToDouble(Arrays::stream).filter(value -> Double.isFinite(value) && value > 0);
    }

    private static List<Double> decades(List<double[]> values) {
        var range = plottable(values).summaryStatistics();
        double first = Math.pow(10, Math.floor(Math.log10(range.getMin())));
        List<Integer> multiples = range.getMax() / first > 1000 ? List.of(10) : List.of(2, 5, 10);
        var levels = new ArrayList<>(List.of(first));
        for (double decade = first; levels.size() == 1 || decade < range.getMax(); decade *= 10) {
            for (int multiple : multiples) {
                levels.add(multiple * decade);
            }
        }
        return levels;
    }

    private List<Double> steps() {
        double last = plottable(series.stream().map(Series::xs).toList()).max().orElseThrow();
        double step = 10 * Math.ceil(last / 120);
        return DoubleStream.iterate(0, level -> level < last + step, level -> level + step)
                .boxed()
                .toList();
    }

    private double x(double value, List<Double> levels) {
        return LEFT + (RIGHT - LEFT) * (isXLogarithmic ? logShare(value, levels) : value / levels.getLast());
    }

    private static double y(double value, List<Double> levels) {
        return BOTTOM - (BOTTOM - TOP) * logShare(value, levels);
    }

    private static double logShare(double value, List<Double> levels) {
        return Math.log(Math.max(1, value / levels.getFirst())) / Math.log(levels.getLast() / levels.getFirst());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void add(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }
}
