package org.tallystick.consensus.health;

import org.tallystick.consensus.core.GroupCommit;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.env.DiskSpace;
import org.tallystick.ledger.log.Limits;

/** Whether this node's disk has the room and the speed for more batches. */
public final class DiskState {
    private static final long MAX_UNSYNCED_BYTES = 48L * Limits.MIB;

    private final int members;
    private final GroupCommit groupCommit;
    private DiskSpace space = DiskSpace.ENOUGH;
    private boolean isStoreFull;
    private boolean isHung;

    public DiskState(int members, GroupCommit groupCommit) {
        this.members = members;
        this.groupCommit = groupCommit;
    }

    public DiskSpace space() {
        return space;
    }

    public void setSpace(DiskSpace space) {
        this.space = space;
    }

    public void setHung(boolean isHung) {
        this.isHung = isHung;
    }

    /** What the peers are told, so that their operators do not count on this node. */
    boolean takesRecords() {
        return space == DiskSpace.ENOUGH && !isHung;
    }

    /** True while the store's background work is too far behind for it to take more batches. */
    public boolean isStoreFull() {
        return isStoreFull;
    }

    public void setStoreFull(boolean isFull) {
        isStoreFull = isFull;
    }

    boolean isBacklogged() {
        return groupCommit.unsyncedBytes() > MAX_UNSYNCED_BYTES;
    }

    /** While it is, the replica stores no batches. It catches up later. */
    public boolean isBehind() {
        return isBacklogged() || isStoreFull;
    }

    /**
     * Proposals are taken for longer. If all disks stall together the leaders soon stop, and what they had sent by then
     * must not be dropped, or a quorum would lack it and only a view change would help.
     */
    public boolean canTakeProposals() {
        return groupCommit.unsyncedBytes() < (members + 2) * Rounds.MAX_BYTES_TO_PROPOSE && !isStoreFull;
    }
}
