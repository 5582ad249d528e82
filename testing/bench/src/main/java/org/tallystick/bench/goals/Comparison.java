package org.tallystick.bench.goals;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.tallystick.bench.report.Formats;

/** A table with each figure's median and range on the old side and on ours, and the ratio of the medians. */
final class Comparison {
    private static final String ROW = "%-22s %-28s %-28s %s";

    private Comparison() {}

    static String of(List<RunLine> runs) {
        var names = new LinkedHashSet<String>();
        runs.forEach(run -> names.addAll(run.figures().keySet()));
        names.removeIf(name -> runs.stream().anyMatch(run -> run.series(name).length > 1));
        var rows = new ArrayList<>(List.of(ROW.formatted("median (range)", "old", "new", "new / old")));
        for (String name : names) {
            double[] old = sorted(runs, Side.OLD, name);
            double[] ours = sorted(runs, Side.OURS, name);
            rows.add(ROW.formatted(name, describe(old), describe(ours), Formats.number(median(ours) / median(old))));
        }
        return String.join("\n", rows);
    }

    private static double[] sorted(List<RunLine> runs, Side side, String name) {
        return runs.stream()
                .filter(run -> run.side() == side)
                .mapToDouble(run -> run.get(name))
                .filter(value -> !Double.isNaN(value))
                .sorted()
                .toArray();
    }

    private static double median(double[] sorted) {
        return sorted.length == 0 ? Double.NaN : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    private static String describe(double[] sorted) {
        String median = Formats.number(median(sorted));
        return sorted.length == 0 || sorted[0] == sorted[sorted.length - 1]
                ? median
                : "%s (%s to %s)"
                        .formatted(median, Formats.number(sorted[0]), Formats.number(sorted[sorted.length - 1]));
    }
}
