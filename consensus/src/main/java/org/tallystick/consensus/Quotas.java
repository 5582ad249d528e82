package org.tallystick.consensus;

import java.util.Arrays;
import java.util.Map;
import org.tallystick.consensus.durable.SequenceState;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.PublisherId;
import org.tallystick.ledger.log.SliceHeader;

/**
 * Counts, for each member's apps, what a partition must remember for ever: its publishers, and in the governance log its
 * records too. Each member has an equal share, so that one who abuses it shuts out nobody's apps but its own (P6).
 */
final class Quotas {
    private final long maxRecords;
    private final int[] publishers;
    private final long[] records;

    Quotas(int partition, int members) {
        this(
                partition == Catalog.GOVERNANCE_PARTITION ? Catalog.MAX_COMMANDS_PER_MEMBER : Long.MAX_VALUE,
                new int[members],
                new long[members]);
    }

    private Quotas(long maxRecords, int[] publishers, long[] records) {
        this.maxRecords = maxRecords;
        this.publishers = publishers;
        this.records = records;
    }

    Quotas copy() {
        return new Quotas(maxRecords, publishers.clone(), records.clone());
    }

    void recount(Map<PublisherId, SequenceState> sequences) {
        Arrays.fill(publishers, 0);
        Arrays.fill(records, 0);
        sequences.forEach((publisher, state) -> {
            publishers[publisher.app().member()]++;
            records[publisher.app().member()] += state.nextSequence();
        });
    }

    boolean hasRoomFor(SliceHeader slice) {
        int member = slice.publisher().app().member();
        return (slice.firstSequence() != 0
                        || publishers[member] < Limits.MAX_PUBLISHERS_PER_PARTITION / publishers.length)
                && records[member] + slice.count() <= maxRecords;
    }

    /** Counts the slice, unless there is no room for it. */
    boolean admit(SliceHeader slice) {
        boolean hasRoom = hasRoomFor(slice);
        if (hasRoom) {
            int member = slice.publisher().app().member();
            publishers[member] += slice.firstSequence() == 0 ? 1 : 0;
            records[member] += slice.count();
        }
        return hasRoom;
    }
}
