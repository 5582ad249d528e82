package org.tallystick.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Lines and points as SVG, which needs no script and no style sheet. Infinite values are crosses along the top. */
public final class Plot {
    /** A linear axis starts at 0. */
    public record Axis(boolean isLogarithmic, DoubleFunction<String> format) {
        public static final Axis LINEAR = new Axis(false, Formats::number);
        public static final Axis LOGARITHMIC = new Axis(true, Formats::number);
        public static final Axis SECONDS = new Axis(false, seconds -> Formats.number(seconds) + " s");
        public static final Axis MILLIS = new Axis(true, Formats::millis);
    }

    private record Line(String label, String colour, double[] xs, double[] ys) {}

    private record Band(String label, String colour, double from, double to) {}

    /** An axis, and where its marks go. The first and the last are its ends. */
    private record Scale(Axis axis, List<Double> marks) {
        double share(double value) {
            double low = marks.getFirst();
            double high = marks.getLast();
            double within = Math.clamp(value, low, high);
            return axis.isLogarithmic ? Math.log(within / low) / Math.log(high / low) : within / high;
        }
    }

    private static final List<String> COLOURS =
            List.of("#0b62c4", "#3a3f47", "#e07b00", "#a24bb8", "#15936a", "#4fb3e8", "#b5a000");
    private static final int WIDTH = 1000;
    private static final int LEFT = 72;
    private static final int RIGHT = WIDTH - 32;
    private static final int HEIGHT = 190;
    private static final int ROW_HEIGHT = 15;
    private static final int CHARACTER_WIDTH = 7;

    private final String title;
    private final Axis xAxis;
    private final Axis yAxis;
    private final List<Line> lines = new ArrayList<>();
    private final List<Band> bands = new ArrayList<>();

    public Plot(String title, Axis xAxis, Axis yAxis) {
        this.title = title;
        this.xAxis = xAxis;
        this.yAxis = yAxis;
    }

    /** Adds points, joined by a line. Lines that share a label share an entry in the key, so give them one colour. */
    public Plot line(String label, int colour, double[] xs, double[] ys) {
        lines.add(new Line(label, COLOURS.get(colour % COLOURS.size()), xs, ys));
        return this;
    }

    /** Adds a line of one value for each second, in the next colour. */
    Plot line(String label, DoubleStream bySecond) {
        double[] ys = bySecond.toArray();
        return line(
                label,
                lines.size(),
                IntStream.range(0, ys.length)
                        .mapToDouble(second -> second + 0.5)
                        .toArray(),
                ys);
    }

    /** Shades a stretch of the horizontal axis. */
    void band(String label, double from, double to, boolean isFault) {
        bands.add(new Band(label, isFault ? "#b3261e" : "#566170", from, to));
    }

    public boolean isEmpty() {
        return positive(Line::ys).findAny().isEmpty();
    }

    /** As a file of its own. */
    public String file() {
        return svg().replaceFirst("<svg", "<svg xmlns='http://www.w3.org/2000/svg'");
    }

    /** As an element of a web page. */
    String svg() {
        Scale x = scale(xAxis, positive(Line::xs), 14);
        Scale y = scale(yAxis, positive(Line::ys), 5);
        var svg = new StringBuilder(text(LEFT, 16, "font-weight='bold' font-size='15' fill='#1c2530'", title));
        int top = labelBands(svg, x, key(svg) + ROW_HEIGHT) + 5;
        for (Band band : bands) {
            svg.append(format(
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s' opacity='0.1'/>%n",
                    x(x, band.from), top, Math.max(1, x(x, band.to) - x(x, band.from)), HEIGHT, band.colour));
        }
        for (double mark : y.marks) {
            svg.append(format("<path d='M%d %.1fH%d' stroke='#e1e5eb'/>", LEFT, y(y, mark, top), RIGHT));
            svg.append(text(LEFT - 8, y(y, mark, top) + 4, "text-anchor='end'", yAxis.format.apply(mark)));
        }
        x.marks.forEach(mark ->
                svg.append(text(x(x, mark), top + HEIGHT + 17, "text-anchor='middle'", xAxis.format.apply(mark))));
        lines.forEach(line -> svg.append(path(line, x, y, top)));
        return format(
                "<svg viewBox='0 0 %d %d' role='img' font-family='sans-serif' font-size='12' fill='#566170'>%n"
                        + "<rect width='100%%' height='100%%' fill='white'/>%n%s</svg>%n",
                WIDTH, top + HEIGHT + 24, svg);
    }

    /** Returns the height of its last row. */
    private int key(StringBuilder svg) {
        var colours = new LinkedHashMap<String, String>();
        lines.forEach(line -> colours.put("● " + line.label, line.colour));
        if (lines.stream().flatMapToDouble(line -> Arrays.stream(line.ys)).anyMatch(Double::isInfinite)) {
            colours.put("× infinite", "#566170");
        }
        int left = LEFT;
        int row = 20 + ROW_HEIGHT;
        for (Map.Entry<String, String> entry : colours.entrySet()) {
            int width = CHARACTER_WIDTH * (entry.getKey().length() + 2);
            if (left + width > WIDTH) {
                left = LEFT;
                row += ROW_HEIGHT;
            }
            svg.append(text(left, row, "fill='" + entry.getValue() + "'", entry.getKey()));
            left += width;
        }
        return row;
    }

    /** Puts each label in the first row where it covers no other, and returns the height of the last row. */
    private int labelBands(StringBuilder svg, Scale x, int firstRow) {
        var rowEnds = new double[bands.size() + 1];
        int lastRow = 0;
        for (Band band :
                bands.stream().sorted(Comparator.comparingDouble(Band::from)).toList()) {
            int row = 0;
            while (rowEnds[row] > x(x, band.from)) {
                row++;
            }
            rowEnds[row] = x(x, band.from) + CHARACTER_WIDTH * band.label.length();
            lastRow = Math.max(lastRow, row);
            svg.append(text(x(x, band.from), firstRow + ROW_HEIGHT * row, "fill='" + band.colour + "'", band.label));
        }
        return firstRow + ROW_HEIGHT * lastRow;
    }

    private String path(Line line, Scale x, Scale y, int top) {
        var path = new StringBuilder();
        boolean isJoined = false;
        for (int i = 0; i < line.xs.length; i++) {
            boolean isPoint = Double.isFinite(line.ys[i]) && Double.isFinite(line.xs[i]);
            if (isPoint) {
                path.append(format(isJoined ? "L%.1f %.1f" : "M%.1f %.1fh0", x(x, line.xs[i]), y(y, line.ys[i], top)));
            } else if (Double.isInfinite(line.ys[i]) && Double.isFinite(line.xs[i])) {
                path.append(format(
                        "M%.1f %dl5 5m0 -5l-5 5", x(x, line.xs[i]) - 2.5, top + 1 + 7 * COLOURS.indexOf(line.colour)));
            }
            isJoined = isPoint;
        }
        return format(
                "<path d='%s' fill='none' stroke='%s' stroke-width='%s' stroke-linecap='round' stroke-linejoin='round'/>%n",
                path, line.colour, line.xs.length == 1 && isJoined ? "8" : "1.6");
    }

    private DoubleStream positive(Function<Line, double[]> values) {
        return lines.stream()
                .map(values)
                .flatMapToDouble(Arrays::stream)
                .filter(value -> Double.isFinite(value) && value > 0);
    }

    /** A linear scale has at most that many steps. A logarithmic one has a mark at each power of ten, and at 2 and 5 if it has few. */
    private static Scale scale(Axis axis, DoubleStream values, int maxSteps) {
        var range = values.summaryStatistics();
        double largest = range.getCount() == 0 ? 1 : range.getMax();
        var marks = new ArrayList<Double>();
        if (axis.isLogarithmic) {
            marks.add(powerOfTenBelow(Math.clamp(range.getMin(), 0.1, Math.max(0.1, largest))));
            boolean isWide = largest / marks.getFirst() > 1000;
            do {
                marks.add(isWide ? 10 * marks.getLast() : roundUp(1.5 * marks.getLast()));
            } while (marks.getLast() < largest);
        } else {
            double step = roundUp(largest / maxSteps);
            while (marks.isEmpty() || marks.getLast() < largest) {
                marks.add(marks.size() * step);
            }
        }
        return new Scale(axis, marks);
    }

    private static double powerOfTenBelow(double value) {
        return Math.pow(10, Math.floor(Math.log10(value)));
    }

    /** To the next of 1, 2, 5, 10, 20 and so on. */
    private static double roundUp(double least) {
        double power = powerOfTenBelow(least);
        return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
    }

    private static double x(Scale scale, double value) {
        return LEFT + (RIGHT - LEFT) * scale.share(value);
    }

    private static double y(Scale scale, double value, int top) {
        return top + HEIGHT * (1 - scale.share(value));
    }

    private static String text(double x, double y, String attributes, String text) {
        return format("<text x='%.1f' y='%.1f' %s>%s</text>%n", x, y, attributes, HtmlReport.escape(text));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
