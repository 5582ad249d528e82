package org.tallystick.client.model;

import java.util.Locale;

/** The client gave up on a member, or went back to its home. Only {@link Reason#LYING} is proven. */
public record MemberChange(int group, int member, String memberName, Reason reason, String detail) {
    public enum Reason {
        /** The connection failed or closed. */
        DOWN,
        /** The connection is open, but the member is silent. */
        FROZEN,
        /** It answers, but publishes or queries take too long: it is overloaded, or it censors. */
        SLOW,
        CATCHING_UP,
        /** It cannot reach a quorum. */
        CUT_OFF,
        /** Another member proved newer data, and this one did not deliver it. */
        STALE,
        /** It says that it cannot serve a partition. */
        CANNOT_SERVE,
        /** It says that its disk is too full to take publishes. */
        DISK_FULL,
        /** It says that it is about to stop. */
        STOPPING,
        /** It sent something that fails verification. */
        LYING,
        /** Nothing is wrong with it: the home member is well again. */
        RETURNING_HOME
    }

    @Override
    public String toString() {
        return "Leaving " + memberName + " ("
                + reason.name().toLowerCase(Locale.ROOT).replace('_', ' ') + "): " + detail;
    }
}
