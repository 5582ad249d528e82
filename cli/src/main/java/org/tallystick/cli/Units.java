package org.tallystick.cli;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.roster.Roster;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads and writes quantities such as {@code 30d} and {@code 10GiB}. */
final class Units {
    private static final String UNLIMITED = "unlimited";
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,18})([A-Za-z]+)");

    private record Unit(String name, long size) {}

    static final Units MILLIS = new Units(
            "an age such as 90s, 15m, 12h or 30d",
            List.of(
                    new Unit("d", 86_400_000),
                    new Unit("h", 3_600_000),
                    new Unit("m", 60_000),
                    new Unit("s", 1000),
                    new Unit("ms", 1)));

    /** Only for reading. */
    private static final Units MILLIS_OR_YEARS = new Units(
            "an age such as 12h, 30d or 1y",
            Stream.concat(Stream.of(new Unit("y", 365 * 86_400_000L)), MILLIS.largestFirst.stream())
                    .toList());

    static final Units BYTES = new Units(
            "a size such as 64KiB, 500MiB or 10GiB",
            List.of(
                    new Unit("TiB", 1L << 40),
                    new Unit("GiB", 1L << 30),
                    new Unit("MiB", 1L << 20),
                    new Unit("KiB", 1L << 10),
                    new Unit("B", 1)));

    static final class Age implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return MILLIS.parse(text);
        }
    }

    /** How long a guest's credential lasts. */
    static final class Lifetime implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            long millis = MILLIS_OR_YEARS.parse(text);
            if (millis < 1000 || millis > MILLIS_OR_YEARS.parse("100y")) {
                throw new TypeConversionException("a guest's credential must last from 1s to 100y");
            }
            return millis;
        }
    }

    static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return BYTES.parse(text);
        }
    }

    /** A node's disk, in whole GiB. */
    static final class Disk implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            long gib = BYTES.parse(text) >> 30;
            if (gib < Roster.MIN_DISK_GIB || gib > Roster.MAX_DISK_GIB) {
                throw new TypeConversionException("a node's disk must be from 8GiB to 16384TiB");
            }
            return (int) gib;
        }
    }

    private final String expected;
    private final List<Unit> largestFirst;

    private Units(String expected, List<Unit> largestFirst) {
        this.expected = expected;
        this.largestFirst = largestFirst;
    }

    long parse(String text) {
        if (text.equals(UNLIMITED)) {
            return Retention.UNLIMITED;
        }
        Matcher quantity = QUANTITY.matcher(text);
        if (quantity.matches()) {
            long count = Long.parseLong(quantity.group(1));
            for (Unit unit : largestFirst) {
                if (unit.name().equals(quantity.group(2)) && count <= Retention.UNLIMITED / unit.size()) {
                    return count * unit.size();
                }
            }
        }
        throw new TypeConversionException("'" + text + "' is not " + expected + ", or '" + UNLIMITED + "'");
    }

    /** In a form that {@link #parse} reads back. */
    String exactly(long value) {
        Unit unit = largest(candidate -> value % candidate.size() == 0);
        return value >= Retention.UNLIMITED ? UNLIMITED : value / unit.size() + unit.name();
    }

    String roughly(long value) {
        Unit unit = largest(candidate -> value >= 10 * candidate.size());
        return value / unit.size() + unit.name();
    }

    private Unit largest(Predicate<Unit> fits) {
        return largestFirst.stream().filter(fits).findFirst().orElse(largestFirst.getLast());
    }
}
