package org.tallystick.consensus;

import java.util.Arrays;
import java.util.Map;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.Courier;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Counts, for each member's apps, what a partition must remember for ever: its publishers.
 * Each member has an equal share, so that one who abuses it shuts out nobody's apps but its own (P6). In the
 * governance log a member's {@link Courier} has a share apart from its other apps.
 */
final class Quotas {
    private final int members;
    private final boolean isGovernance;
    private final int[] publishers;

    Quotas(int partition, int members) {
        this.members = members;
        isGovernance = partition == Catalog.GOVERNANCE_PARTITION;
        publishers = new int[isGovernance ? 2 * members : members];
    }

    private Quotas(Quotas original) {
        members = original.members;
        isGovernance = original.isGovernance;
        publishers = original.publishers.clone();
    }

    Quotas copy() {
        return new Quotas(this);
    }

    void recount(Map<PublisherId, SequenceState> sequences) {
        Arrays.fill(publishers, 0);
        sequences.keySet().forEach(publisher -> publishers[shareOf(publisher)]++);
    }

    boolean hasRoomFor(SliceHeader slice) {
        int share = shareOf(slice.publisher());
        return slice.firstSequence() != 0
                || publishers[share] < Limits.MAX_PUBLISHERS_PER_PARTITION / publishers.length;
    }

    /** Counts the slice, unless there is no room for it. */
    boolean admit(SliceHeader slice) {
        boolean hasRoom = hasRoomFor(slice);
        if (hasRoom) {
            int share = shareOf(slice.publisher());
            publishers[share] += slice.firstSequence() == 0 ? 1 : 0;
        }
        return hasRoom;
    }

    private int shareOf(PublisherId publisher) {
        return publisher.app().member() + (isGovernance && Courier.is(publisher.app()) ? members : 0);
    }
}
