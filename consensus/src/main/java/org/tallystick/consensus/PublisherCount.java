package org.tallystick.consensus;

import java.util.Arrays;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Counts a partition's publishers by the member that vouched for them. Each member has an equal share of the room, so
 * that one who invents publishers shuts out nobody's apps but its own (P6).
 */
final class PublisherCount {
    private final int[] byMember;

    PublisherCount(int members) {
        this(new int[members]);
    }

    private PublisherCount(int[] byMember) {
        this.byMember = byMember;
    }

    PublisherCount copy() {
        return new PublisherCount(byMember.clone());
    }

    void clear() {
        Arrays.fill(byMember, 0);
    }

    void add(PublisherId newcomer) {
        byMember[newcomer.app().member()]++;
    }

    boolean hasRoomFor(PublisherId newcomer) {
        return byMember[newcomer.app().member()] < Limits.MAX_PUBLISHERS_PER_PARTITION / byMember.length;
    }

    /** Counts the slice's publisher if this is its first slice. Returns false if there is no room for it. */
    boolean admit(SliceHeader slice) {
        if (slice.firstSequence() != 0) {
            return true;
        }
        boolean hasRoom = hasRoomFor(slice.publisher());
        if (hasRoom) {
            add(slice.publisher());
        }
        return hasRoom;
    }
}
