package org.tallystick.faults;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallystick.faults.control.Fault;

/**
 * What to start.
 *
 * @param folder where keys, data and logs go; it may hold an exchange already
 * @param faults those that may be applied. With none that needs a way into the process, and no delays, every member runs
 *     the shipped node.
 * @param liars the members to which a lie may be applied
 * @param rttMillis empty, or one number per member: the round trip between two sites is the mean of their numbers
 * @param jvmOptions for each node process
 */
public record ExchangePlan(
        Path folder,
        int members,
        Set<Fault> faults,
        Set<Integer> liars,
        List<Double> rttMillis,
        List<String> jvmOptions) {
    public ExchangePlan {
        faults = Set.copyOf(faults);
        liars = Set.copyOf(liars);
        rttMillis = List.copyOf(rttMillis);
        jvmOptions = List.copyOf(jvmOptions);
        if (!rttMillis.isEmpty() && rttMillis.size() != members) {
            throw new IllegalArgumentException(
                    "rtt_ms has " + rttMillis.size() + " numbers, but needs one for each of " + members + " members.");
        }
    }

    /** An exchange with no delays, to which any fault may be applied. */
    public static ExchangePlan of(Path folder, int members) {
        Set<Integer> all = IntStream.range(0, members).boxed().collect(Collectors.toSet());
        return new ExchangePlan(folder, members, EnumSet.allOf(Fault.class), all, List.of(), List.of());
    }

    public ExchangePlan withFaults(Set<Fault> faults) {
        return new ExchangePlan(folder, members, faults, liars, rttMillis, jvmOptions);
    }

    public ExchangePlan withLiars(Set<Integer> liars) {
        return new ExchangePlan(folder, members, faults, liars, rttMillis, jvmOptions);
    }

    public ExchangePlan withRttMillis(List<Double> rttMillis) {
        return new ExchangePlan(folder, members, faults, liars, rttMillis, jvmOptions);
    }

    public ExchangePlan withJvmOptions(List<String> jvmOptions) {
        return new ExchangePlan(folder, members, faults, liars, rttMillis, jvmOptions);
    }
}
