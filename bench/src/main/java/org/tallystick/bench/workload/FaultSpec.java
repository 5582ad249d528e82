package org.tallystick.bench.workload;

import java.util.List;
import java.util.Locale;

/**
 * Something done to some members for a while.
 *
 * @param index its place in the workload's list, which tells overlapping faults apart
 * @param ms the delay of {@code slow_disk} and {@code drag}, otherwise 0
 */
public record FaultSpec(int index, Interval during, Action action, List<Integer> members, double ms) {
    public enum Action {
        PAUSE,
        CRASH,
        WIPE,
        ISOLATE,
        SLOW_DISK,
        DRAG,
        CENSOR,
        EQUIVOCATE,
        SPAM,
        TAMPER,
        STALE;

        /** Its name in a workload file. */
        public String key() {
            return name().toLowerCase(Locale.ROOT);
        }

        public boolean takesMs() {
            return this == SLOW_DISK || this == DRAG;
        }

        /** Whether a member that does this breaks the protocol, rather than suffers bad luck. */
        public boolean isLie() {
            return compareTo(DRAG) >= 0;
        }
    }
}
