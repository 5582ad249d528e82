package org.tallystick.consensus.durable;

import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.log.SliceHeader;

/** Where one publisher stands in one partition. */
public record SequenceState(long session, long nextSequence) {
    public static final SequenceState NEW = new SequenceState(0, 0);

    public static SequenceState after(Slice slice) {
        return new SequenceState(slice.session(), slice.nextSequence());
    }

    /**
     * The one rule behind exactly-once (P4) and each publisher's order (P2). A recovery can lose a session, and an earlier one can
     * then take its numbers. The lost session's later slices must not follow those, so a slice names the session before it.
     */
    public boolean isFollowedBy(Slice slice) {
        return slice.firstSequence() == nextSequence
                && slice.session() >= session
                && (slice.previousSession() == SliceHeader.ANY_SESSION || slice.previousSession() == session);
    }

    /** True if the session that the slice names cannot be what keeps it out when its turn comes, unless it is passed by then. */
    public boolean leadsTo(Slice slice) {
        return slice.previousSession() == SliceHeader.ANY_SESSION
                || (slice.previousSession() == session && slice.session() == session)
                || isFollowedBy(slice);
    }

    /** True if the slice can never follow, whatever else is logged. */
    public boolean hasPassed(Slice slice) {
        return slice.firstSequence() < nextSequence || slice.session() < session;
    }
}
