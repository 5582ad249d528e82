package org.tallystick.ledger.governance;

import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.roster.Roster;

/** The limits that hold until a quorum changes them. All the members' shares together fit the disk that the roster states (P9), so they shrink as seats are added. They do not rise when a member leaves, since its messages stay. */
public final class FoundingLimits {
    private static final long GIB = 1024L * Limits.MIB;

    /** For the longest journal, the room that a node keeps free, and the batches that are under way when a share fills. */
    private static final long NODE_OVERHEAD_BYTES = 4 * GIB;

    /** A partition takes room in the state files and for its checkpoints, even while it has no records. */
    private static final long SHARE_BYTES_PER_PARTITION = 48 * Limits.KIB;

    /** A share takes at least this long to fill, so that what is under way when it is full is a small part of it. */
    private static final int SECONDS_TO_FILL = 8;

    private FoundingLimits() {}

    public static long of(Limit limit, Roster roster) {
        return of(limit, roster, roster.generation().size());
    }

    static long of(Limit limit, Roster roster, int present) {
        int members = Math.max(present, roster.seatHistory().mostMembers());
        if (roster.diskGib() == Roster.NO_DISK_STATED) {
            return limit.atFounding();
        }
        // History takes about 1.2 times its charge on a disk. A liar can make that twice with tiny messages, and twice
        // again by letting its files expire unevenly. Fewer than a third lie, so the mean is about twice.
        long shareMib = (roster.diskGib() * GIB - NODE_OVERHEAD_BYTES) / 2 / members / Limits.MIB;
        long shareBytes = shareMib * Limits.MIB;
        long fitting = switch (limit) {
            case RETAINED_BYTES -> shareBytes;
            case PARTITIONS ->
                Math.min(Catalog.MAX_PARTITIONS_PER_GROUP / members, shareBytes / SHARE_BYTES_PER_PARTITION);
            case MEMBER_RATE, APP_RATE -> shareMib / SECONDS_TO_FILL * Limits.MIB;
            default -> Long.MAX_VALUE;
        };
        return Math.min(fitting, limit.atFounding());
    }
}
