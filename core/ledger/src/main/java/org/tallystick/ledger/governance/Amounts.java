package org.tallystick.ledger.governance;

import java.util.List;
import org.tallystick.ledger.log.Retention;

/** Writes amounts exactly, in the units that the command line reads. */
public final class Amounts {
    private Amounts() {}

    static String millis(long millis) {
        return exactly(millis, List.of("ms", "s", "m", "h", "d"), 1000, 60, 60, 24);
    }

    static String bytes(long bytes) {
        return exactly(bytes, List.of("B", "KiB", "MiB", "GiB", "TiB"), 1024, 1024, 1024, 1024);
    }

    /** Such as "30d or 10GiB per partition". */
    public static String of(Retention retention) {
        String age = millis(retention.millis());
        if (retention.bytes() == Retention.UNLIMITED) {
            return age;
        }
        String size = bytes(retention.bytes()) + " per partition"
                + (retention.leastMillis() == 0 ? "" : ", but at least " + millis(retention.leastMillis()));
        return retention.millis() == Retention.UNLIMITED ? size : age + " or " + size;
    }

    private static String exactly(long amount, List<String> units, int... steps) {
        if (amount == Retention.UNLIMITED) {
            return "unlimited";
        }
        int unit = 0;
        while (unit < steps.length && amount > 0 && amount % steps[unit] == 0) {
            amount /= steps[unit++];
        }
        return amount + units.get(unit);
    }
}
