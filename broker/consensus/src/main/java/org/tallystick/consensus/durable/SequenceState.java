package org.tallystick.consensus.durable;

import org.tallystick.ledger.log.SliceHeader;

/** Where one publisher stands in one partition. */
public record SequenceState(long session, long nextSequence) {
    public static final SequenceState NEW = new SequenceState(0, 0);

    public static SequenceState after(SliceHeader slice) {
        return new SequenceState(slice.session(), slice.nextSequence());
    }

    /** The one rule behind exactly-once (P4) and each publisher's order (P2). */
    public boolean isFollowedBy(SliceHeader slice) {
        return slice.firstSequence() == nextSequence && slice.session() >= session;
    }

    /** True if the slice can never follow, whatever else is logged. */
    public boolean hasPassed(SliceHeader slice) {
        return slice.firstSequence() < nextSequence || slice.session() < session;
    }
}
