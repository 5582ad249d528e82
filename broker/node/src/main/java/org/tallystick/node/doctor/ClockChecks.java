package org.tallystick.node.doctor;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A wrong clock costs time, never safety: nodes refuse batches whose time is too far from their own. */
final class ClockChecks {
    private static final String SUBJECT = "clock";
    private static final String SET_IT = "Set this machine's clock by NTP: timedatectl set-ntp true";

    /** Far more than NTP leaves. */
    private static final long NOTABLE_MILLIS = 2000;

    /** What adjtimex returns while nothing keeps the clock right. */
    private static final int UNSYNCHRONIZED = 5;

    /** More than a struct timex. All zero, it asks and sets nothing. */
    private static final int TIMEX_BYTES = 512;

    private ClockChecks() {}

    static Finding ofKernel() {
        return switch (kernelClockState()) {
            case -1 ->
                Finding.skipped(
                        SUBJECT, "This system does not say whether NTP keeps its clock.", "Check that it does.");
            case UNSYNCHRONIZED ->
                Finding.warning(SUBJECT, "Nothing keeps this machine's clock right, so it will drift.", SET_IT);
            default -> Finding.ok(SUBJECT, "The kernel says that the clock is synchronized.");
        };
    }

    /** This clock is blamed only if more than f members differ from it in the same direction, so that liars cannot frame it. */
    static Finding compare(Map<String, Long> aheadMillis, int maxFaulty, long toleranceMillis) {
        if (aheadMillis.size() <= maxFaulty) {
            return Finding.skipped(
                    SUBJECT, "Too few members answered to compare clocks.", "Run this again when they are up.");
        }
        List<Long> sorted = aheadMillis.values().stream().sorted().toList();
        long behind = sorted.get(sorted.size() - 1 - maxFaulty);
        long ahead = -sorted.get(maxFaulty);
        long wrongBy = Math.max(behind, ahead);
        if (wrongBy > Math.min(NOTABLE_MILLIS, toleranceMillis)) {
            return new Finding(
                    wrongBy > toleranceMillis ? Finding.Verdict.PROBLEM : Finding.Verdict.WARNING,
                    SUBJECT,
                    "This clock is " + wrongBy / 1000 + " s " + (behind > ahead ? "behind" : "ahead of")
                            + " the other members'. Beyond " + toleranceMillis / 1000
                            + " s the node can neither lead nor vote.",
                    SET_IT);
        }
        String odd = aheadMillis.entrySet().stream()
                .filter(member -> Math.abs(member.getValue()) > NOTABLE_MILLIS)
                .map(member -> member.getKey() + " by " + member.getValue() / 1000 + " s")
                .collect(Collectors.joining(", "));
        return odd.isEmpty()
                ? Finding.ok(SUBJECT, "It agrees with the clocks of the " + sorted.size() + " members that answered.")
                : Finding.warning(
                        SUBJECT, "Some members' clocks differ from this one: " + odd + ".", "Tell their operators.");
    }

    private static int kernelClockState() {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            return (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("adjtimex"),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
                    .invokeExact(arena.allocate(TIMEX_BYTES, Long.BYTES));
        } catch (Throwable notLinux) {
            return -1;
        }
    }
}
