package org.tallystick.bench.goals;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * All that is kept of one run, such as {@code peak ours scale=0.2 p99_ms=48.1 p99_by_5s=90,51,47}. Whatever follows a
 * {@code #} is for people, so the tool's output can be pasted into the data file as it is.
 */
record RunLine(String goal, Side side, Map<String, double[]> figures) {
    RunLine(String goal, Side side) {
        this(goal, side, new LinkedHashMap<>());
    }

    static List<RunLine> readAll(Path file) throws IOException {
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .map(text -> text.replaceFirst("#.*", "").strip())
                        .filter(text -> !text.isEmpty())
                        .map(RunLine::parse)
                        .toList()
                : List.of();
    }

    static RunLine parse(String text) {
        try {
            List<String> words = List.of(text.split(" +"));
            var line = new RunLine(words.getFirst(), Side.named(words.get(1)));
            for (String word : words.subList(2, words.size())) {
                int sign = word.indexOf('=');
                line.put(
                        word.substring(0, sign),
                        Arrays.stream(word.substring(sign + 1).split(","))
                                .mapToDouble(value ->
                                        value.equals("inf") ? Double.POSITIVE_INFINITY : Double.parseDouble(value))
                                .toArray());
            }
            return line;
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "This line of the data file is not 'TARGET SIDE name=value ...': " + text, e);
        }
    }

    /** A figure that is unknown is left out. */
    void put(String name, double... values) {
        if (!Arrays.stream(values).allMatch(Double::isNaN)) {
            figures.put(name, values);
        }
    }

    /** NaN if the run has no such figure, so that it fails any comparison. */
    double get(String name) {
        return series(name).length == 0 ? Double.NaN : series(name)[0];
    }

    double[] series(String name) {
        return figures.getOrDefault(name, new double[0]);
    }

    String text() {
        var text = new StringBuilder(goal + " " + side.label);
        figures.forEach((name, values) -> text.append(" ")
                .append(name)
                .append("=")
                .append(Arrays.stream(values)
                        .mapToObj(value -> format(value, values.length > 1 ? 2 : 4))
                        .collect(Collectors.joining(","))));
        return text.toString();
    }

    static String format(double value, int digits) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "NaN" : "inf";
        }
        return new BigDecimal(value)
                .round(new MathContext(digits))
                .stripTrailingZeros()
                .toPlainString();
    }
}
