package org.tallystick.bench.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.tallystick.bench.workload.Workload;

/** Numbers for people. */
public final class Formats {
    private Formats() {}

    public static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    /** Three significant digits. */
    public static String number(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "-" : "infinite";
        }
        return Math.abs(value) >= 100
                ? count(Math.round(value))
                : new BigDecimal(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }

    public static String millis(double millis) {
        if (!Double.isFinite(millis)) {
            return Double.isNaN(millis) ? "-" : "infinite";
        }
        return millis < 1000 ? number(millis) + " ms" : number(millis / 1000) + " s";
    }

    static String members(List<Integer> members) {
        return members.size() == Workload.MEMBERS
                ? "all"
                : members.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
