package org.tallystick.checker.history;

import java.util.Set;

/**
 * A time during which a fault was certainly in force: from after it took hold until before it was lifted.
 *
 * @param fromMs wall-clock time, like every time in a history
 */
public record FaultPeriod(Effect effect, Set<Integer> members, long fromMs, long toMs) {
    public FaultPeriod {
        members = Set.copyOf(members);
    }

    /** What the fault means for a quorum. */
    public enum Effect {
        /** Paused, crashed or wiped: the members do nothing at all. */
        DOWN,
        /** The members reach each other and clients, but no unlisted member. */
        ISOLATED,
        /** Slow or lying: the members may still vote. */
        MISBEHAVING
    }
}
