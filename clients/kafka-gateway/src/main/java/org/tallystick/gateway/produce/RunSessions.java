package org.tallystick.gateway.produce;

/**
 * P1: how the sessions of a partition's slices show whose {@link SequenceRun} they are of, even if a recovery has lost that an ID was passed on.
 *
 * <p>Each term of the claim has a range of sessions. A gateway sends in the upper half of its range only under the IDs that it has drawn, and
 * only those does it pass on. It begins one further session each time, and the client library uses one up at each refusal. So the slices of an
 * unbroken session there are of one run. That is the first run that was given their first number, if no session was skipped before them.
 */
final class RunSessions {
    private static final long PER_TERM = 1 << 20;
    private static final long UPPER_HALF = PER_TERM / 2;

    /** How often an ID may be passed on in a partition. The rest of the range is for refusals. */
    static final long MAX_HANDOVERS = UPPER_HALF / 2;

    private RunSessions() {}

    static long firstOf(long term, boolean hasDrawnTheId) {
        return term * PER_TERM + (hasDrawnTheId ? UPPER_HALF : 0);
    }

    static long termOf(long session) {
        return session / PER_TERM;
    }

    /** @param before the session of the record with the number before, or 0 if that is not known */
    static boolean beginsTheFirstRunAt(long sequence, long session, long before) {
        return sequence == 0
                ? session % PER_TERM == UPPER_HALF
                : session % PER_TERM > UPPER_HALF && session == before + 1;
    }
}
