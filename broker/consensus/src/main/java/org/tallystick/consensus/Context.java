package org.tallystick.consensus;

import java.util.ArrayDeque;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.ledger.roster.Seat;

/** What every part of a replica needs: who it is, the time, and the list of partitions to look at again. */
final class Context {
    /** Earlier than any time, yet safe to subtract from one. */
    static final long NEVER = Long.MIN_VALUE / 4;

    final Seat seat;
    final Tuning tuning;
    final long boot;
    final Effects effects;
    final SendInterval sendInterval;
    final GroupCommit groupCommit;
    final UncertifiedBytes uncertifiedBytes;
    final DiskShares diskShares;
    final Epochs epochs;

    /** Monotonic, in microseconds. */
    long now;

    long wallMillis;

    /** False until enough peers have said that this disk is not an old one. */
    boolean isDiskVouchedFor;

    /** See {@link Recoveries}. */
    JournalRecord.RecoveryStatus recovery = JournalRecord.RecoveryStatus.NONE;

    /** The replica says nothing in a partition that was created above this height: see {@link GovernanceFollower}. */
    long sharedGovernanceHeight;

    DiskSpace diskSpace = DiskSpace.ENOUGH;

    /** True while the store's background work is too far behind for it to take more batches. */
    boolean isStoreFull;

    /** When this node last became current. No delay from before then is held against anyone. */
    long currentSince = NEVER;

    long leaderChanges;

    /** True once the node is about to stop. See {@link ControlledShutdown}. */
    boolean isLeaving;

    boolean refusesToLead;

    /** The replica's parts do not call each other in circles. They note a change here, and it is followed up later. */
    final ArrayDeque<Partition> changed = new ArrayDeque<>();

    Context(Seat seat, Tuning tuning, long boot, long counter, Effects effects) {
        this.seat = seat;
        this.tuning = tuning;
        this.boot = boot;
        this.sharedGovernanceHeight = seat.ordersGovernance() ? Long.MAX_VALUE : 0;
        this.effects = effects;
        this.sendInterval = new SendInterval(tuning.paceMicros());
        this.groupCommit = new GroupCommit(
                sendInterval, boot, counter, seat.roster().keyEpoch(seat.groupId(), seat.member()), effects);
        this.epochs = new Epochs(seat, effects);
        this.uncertifiedBytes = new UncertifiedBytes(seat.size(), tuning.uncertifiedBytes());
        this.diskShares = new DiskShares(seat.size());
    }

    /** While it is, the replica stores no batches. It catches up later. */
    boolean isDiskBehind() {
        return groupCommit.isBacklogged() || isStoreFull;
    }

    /**
     * Proposals are taken for longer. If all disks stall together the leaders soon stop, and what they had sent by then
     * must not be dropped, or a quorum would lack it and only a view change would help.
     */
    boolean canTakeProposals() {
        return groupCommit.unsyncedBytes() < (seat.size() + 2) * Rounds.MAX_BYTES_TO_PROPOSE && !isStoreFull;
    }

    int self() {
        return seat.member();
    }

    long since(long time) {
        return now - time;
    }
}
