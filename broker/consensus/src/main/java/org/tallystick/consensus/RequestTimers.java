package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.ledger.wire.Standing;

/** Times the leaders of the partitions that have work. Only a certificate stops a timer. */
final class RequestTimers {
    /** An overloaded replica has the most to look at, and the least need to look often. */
    private static final int STEPS_PER_PATIENCE = 25;

    /** While all is well, a look finds nothing and costs a few cache misses for each partition. */
    private static final int STEPS_PER_PATIENCE_WHEN_CALM = 5;

    /** So the timers cost no more when thousands of partitions are late. They fire somewhat later instead. */
    static final int PARTITIONS_PER_TICK = 128;

    private final Context context;
    private final Peers peers;
    private final LeaderTimeout leaderTimeout;
    private final Requests requests;
    private final CatchUp catchUp;
    private final ViewChanges viewChanges;
    private final LateSliceLimiter lateSliceLimiter;
    private final List<Partition> watched = new ArrayList<>();
    /** Those whose leader is unfit, or must renew its view. They are looked at in the next tick, without all the others. */
    private final Set<Partition> urgent = new LinkedHashSet<>();

    private long steppedAt = Context.NEVER;
    /** The sweep runs downwards from here, so that filling a gap from the end of the list makes it miss nothing. */
    private int cursor;

    private boolean isCalm;
    private long unfit;

    RequestTimers(
            Context context,
            Peers peers,
            LeaderTimeout leaderTimeout,
            Requests requests,
            CatchUp catchUp,
            ViewChanges viewChanges) {
        this.context = context;
        this.peers = peers;
        this.leaderTimeout = leaderTimeout;
        this.requests = requests;
        this.catchUp = catchUp;
        this.viewChanges = viewChanges;
        this.lateSliceLimiter = new LateSliceLimiter(context.seat.maxFaulty());
    }

    /** Call after each change to the partition. */
    void watch(Partition partition) {
        if (!partition.hasUnfinishedBatches()) {
            partition.partitionTimes.unfinishedSince = Context.NEVER;
        }
        if (partition.partitionTimes.hasFailedLeaders() && partition.isStarted() && !hasOverdueWork(partition)) {
            partition.partitionTimes.forgetFailedLeaders();
        }
        if (hasWork(partition)) {
            if (partition.watchIndex < 0) {
                partition.watchIndex = watched.size();
                watched.add(partition);
            }
            if ((peers.unfit() >> partition.leader() & 1) != 0 || partition.needsRenewal()) {
                urgent.add(partition);
            }
        } else if (partition.watchIndex >= 0) {
            Partition last = watched.removeLast();
            if (last != partition) {
                last.watchIndex = partition.watchIndex;
                watched.set(last.watchIndex, last);
            }
            partition.watchIndex = -1;
        }
    }

    boolean isIdle() {
        return watched.isEmpty();
    }

    void tick() {
        long newlyUnfit = peers.unfit() & ~unfit;
        isCalm &= peers.unfit() == unfit;
        unfit = peers.unfit();
        for (int i = 0; newlyUnfit != 0 && i < watched.size(); i++) {
            if ((newlyUnfit >> watched.get(i).leader() & 1) != 0) {
                urgent.add(watched.get(i));
            }
        }
        urgent.forEach(this::checkIfCurrent);
        urgent.clear();
        if (context.since(steppedAt)
                >= leaderTimeout.micros() / (isCalm ? STEPS_PER_PATIENCE_WHEN_CALM : STEPS_PER_PATIENCE)) {
            steppedAt = context.now;
            if (cursor == 0) {
                cursor = watched.size();
                isCalm = true;
                leaderTimeout.update();
                lateSliceLimiter.onSweep();
            }
            lateSliceLimiter.onStep();
        }
        cursor = Math.min(cursor, watched.size());
        for (int end = Math.max(0, cursor - PARTITIONS_PER_TICK); cursor > end; ) {
            checkIfCurrent(watched.get(--cursor));
        }
    }

    /** A node that is itself behind or cut off cannot tell whose fault a delay is. */
    private void checkIfCurrent(Partition partition) {
        if (partition.watchIndex >= 0 && peers.standing() == Standing.CURRENT) {
            check(partition);
        }
    }

    private static boolean hasWork(Partition partition) {
        return partition.hasUnfinishedBatches() || !partition.backlogs.isEmpty();
    }

    /**
     * True if work that an honest leader would get certified has waited since before the present leader. The timeout stays long for
     * just so long. If any certificate restored it, liars could keep it too short by certifying their own slices. If only a certificate
     * did, a liar could save up a timeout of any length by losing an idle partition again and again.
     */
    private boolean hasOverdueWork(Partition partition) {
        PartitionTimes partitionTimes = partition.partitionTimes;
        // Records may go on while clocks keep every checkpoint from a quorum.
        return (partitionTimes.isFromBeforeThisLeader(partitionTimes.checkpointDueSince)
                        && partitionTimes.certifiedAt <= partitionTimes.leaderSince)
                || partitionTimes.isFromBeforeThisLeader(partitionTimes.unfinishedSince)
                || partition.backlogs.values().stream()
                        .anyMatch(publisherQueue -> partitionTimes.isFromBeforeThisLeader(publisherQueue.since)
                                && requests.isNext(partition, publisherQueue.first())
                                && !requests.isOverItsRate(partition, publisherQueue));
    }

    private void check(Partition partition) {
        long allowed = leaderTimeout.microsFor(partition);
        boolean isLeaderDown = !peers.isFit(partition.leader());
        long backInTouchAt = peers.get(partition.leader()).backInTouchAt;
        boolean isOverdue = false;
        for (Iterator<PublisherQueue> backlogs = partition.backlogs.values().iterator(); backlogs.hasNext(); ) {
            PublisherQueue publisherQueue = backlogs.next();
            long waited = waited(partition, publisherQueue.since);
            leaderTimeout.onWaiting(partition, waited);
            if (Math.max(publisherQueue.since, publisherQueue.resentAt) < backInTouchAt) {
                requests.resendToLeader(partition, publisherQueue);
            }
            boolean isLongOverdue = isLongOverdue(publisherQueue, allowed);
            if ((waited < allowed && !isLeaderDown && !isLongOverdue) || catchUp.isBehind(partition)) {
                continue;
            }
            if (!context.diskSpace.takesSlicesFor(partition.id) || context.isStoreFull) {
                // The leader is probably out of room too, and the next would be.
                publisherQueue.restartTimer(context.now);
            } else if (context.diskShares.isFullFor(publisherQueue.first().header())) {
                requests.giveUp(partition, publisherQueue);
                backlogs.remove();
                partition.markChanged();
            } else if (requests.isOverItsRate(partition, publisherQueue)) {
                publisherQueue.restartTimer(context.now);
            } else if (!requests.isNext(partition, publisherQueue.first())) {
                publisherQueue.wasHeldBack = true;
                if (waited >= 2 * allowed && !isStuck(partition)) {
                    requests.giveUp(partition, publisherQueue);
                    backlogs.remove();
                    partition.markChanged();
                }
            } else if (publisherQueue.wasHeldBack) {
                // An app can choose the moment at which a budget or a clock lets its slice pass, and the leader may not
                // have it.
                publisherQueue.restartTimer(context.now);
            } else {
                chase(partition, publisherQueue, isLongOverdue ? 2 * allowed : waited, allowed);
                // A tag convinces nobody else: an honest leader may have had to drop a slice whose signature is bad.
                isOverdue = isOverdue
                        || isLeaderDown
                        || (waited >= 2 * allowed
                                && publisherQueue.first().slice().provesSigned());
            }
        }
        // Only a slice counts against the member. A liar can show a lock that the leader's view has started without.
        if (isOverdue && !isLeaderDown && !peers.isQuiet(partition.leader()) && !leaderTimeout.isInGrace()) {
            partition.viewVotes().timedOutAt = context.now;
        }
        if (partition.hasUnfinishedBatches()) {
            if (partition.partitionTimes.unfinishedSince == Context.NEVER) {
                partition.partitionTimes.unfinishedSince = context.now;
            }
            isOverdue |= (isLeaderDown || waited(partition, partition.partitionTimes.unfinishedSince) >= 2 * allowed)
                    && !catchUp.isBehind(partition);
        }
        if (isOverdue) {
            viewChanges.complain(partition);
        } else if (partition.needsRenewal()) {
            viewChanges.renew(partition);
        }
    }

    /**
     * True after f + 1 timeouts, under however many leaders. The slice is then shown to all without waiting for the present leader.
     * Liars could otherwise end each view just before it is late there, and nobody but its home would ever know of it.
     */
    private boolean isLongOverdue(PublisherQueue publisherQueue, long allowed) {
        return context.since(Math.max(publisherQueue.since, context.currentSince))
                >= 2 * allowed * (context.seat.maxFaulty() + 1);
    }

    /** Showing a slice to all is costly, and needless where all are about to give up on the leader anyway. */
    private void chase(Partition partition, PublisherQueue publisherQueue, long waited, long allowed) {
        int leader = partition.leader();
        isCalm &= waited < allowed;
        lateSliceLimiter.onLate(leader);
        boolean isUnreachable = peers.isLostOnlyHere(leader);
        if (!isUnreachable && waited < 2 * allowed && (peers.isQuiet(leader) || !peers.isFit(leader))) {
            return;
        }
        if (context.since(publisherQueue.resentAt) >= allowed) {
            requests.resendToLeader(partition, publisherQueue);
        }
        if (context.since(publisherQueue.pushedAt) >= allowed && (isUnreachable || lateSliceLimiter.tryTake())) {
            requests.pushLate(partition, publisherQueue, isUnreachable || !peers.isFit(leader));
        }
    }

    /** Its uncertified batches may hold what a slice seems to skip, and a power cut may have lost only their certificate. */
    private boolean isStuck(Partition partition) {
        long since = partition.partitionTimes.unfinishedSince;
        return partition.hasUnfinishedBatches()
                && since != Context.NEVER
                && context.since(since) >= context.tuning.minPatienceMicros();
    }

    private long waited(Partition partition, long since) {
        return context.since(Math.max(since, Math.max(partition.partitionTimes.leaderSince, context.currentSince)));
    }
}
