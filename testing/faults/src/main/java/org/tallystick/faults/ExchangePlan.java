package org.tallystick.faults;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.tallystick.faults.control.Fault;

/**
 * What to start.
 *
 * @param folder where keys, data and logs go; it may hold an exchange already
 * @param faults those that may be applied. With none that needs a way into the process, and no delays, every member runs
 *     the shipped node.
 * @param rttMillis empty, or one number per member: the round trip between two sites is the mean of their numbers
 * @param jvmOptions for each node process
 */
public record ExchangePlan(
        Path folder, int members, Set<Fault> faults, List<Double> rttMillis, List<String> jvmOptions) {
    public ExchangePlan {
        faults = Set.copyOf(faults);
        rttMillis = List.copyOf(rttMillis);
        jvmOptions = List.copyOf(jvmOptions);
        if (!rttMillis.isEmpty() && rttMillis.size() != members) {
            throw new IllegalArgumentException(
                    "rtt_ms has " + rttMillis.size() + " numbers, but needs one for each of " + members + " members.");
        }
    }

    /** An exchange with no delays, to which any fault may be applied. */
    public static ExchangePlan of(Path folder, int members) {
        return new ExchangePlan(folder, members, EnumSet.allOf(Fault.class), List.of(), List.of());
    }

    public ExchangePlan withFaults(Set<Fault> faults) {
        return new ExchangePlan(folder, members, faults, rttMillis, jvmOptions);
    }

    public ExchangePlan withRttMillis(List<Double> rttMillis) {
        return new ExchangePlan(folder, members, faults, rttMillis, jvmOptions);
    }

    public ExchangePlan withJvmOptions(List<String> jvmOptions) {
        return new ExchangePlan(folder, members, faults, rttMillis, jvmOptions);
    }
}
