package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.ledger.wire.Standing;

/** Times the leaders of the partitions that have work. Only a certificate stops a timer. */
final class Deadlines {
    /** An overloaded replica has the most to look at, and the least need to look often. */
    private static final int STEPS_PER_PATIENCE = 25;

    /** While all is well, a look finds nothing and costs a few cache misses for each partition. */
    private static final int STEPS_PER_PATIENCE_WHEN_CALM = 5;

    /** So the timers cost no more when thousands of partitions are late. They fire somewhat later instead. */
    static final int PARTITIONS_PER_TICK = 128;

    private final Context context;
    private final Peers peers;
    private final Patience patience;
    private final Requests requests;
    private final CatchUp catchUp;
    private final ViewChanges viewChanges;
    private final Escalations escalations;
    private final List<Partition> watched = new ArrayList<>();
    /** Those whose leader is unfit, or must renew its view. They are looked at in the next tick, without all the others. */
    private final Set<Partition> urgent = new LinkedHashSet<>();

    private long steppedAt = Context.NEVER;
    /** The sweep runs downwards from here, so that filling a gap from the end of the list makes it miss nothing. */
    private int cursor;

    private boolean isCalm;
    private long unfit;

    Deadlines(
            Context context,
            Peers peers,
            Patience patience,
            Requests requests,
            CatchUp catchUp,
            ViewChanges viewChanges) {
        this.context = context;
        this.peers = peers;
        this.patience = patience;
        this.requests = requests;
        this.catchUp = catchUp;
        this.viewChanges = viewChanges;
        this.escalations = new Escalations(context.seat.maxFaulty());
    }

    /** Call after each change to the partition. */
    void watch(Partition partition) {
        if (!partition.hasUnfinishedBatches()) {
            partition.timers.unfinishedSince = Context.NEVER;
        }
        if (partition.timers.hasFailedLeaders() && partition.isStarted() && !hasOverdueWork(partition)) {
            partition.timers.forgetFailedLeaders();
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
                >= patience.micros() / (isCalm ? STEPS_PER_PATIENCE_WHEN_CALM : STEPS_PER_PATIENCE)) {
            steppedAt = context.now;
            if (cursor == 0) {
                cursor = watched.size();
                isCalm = true;
                patience.update();
                escalations.onSweep();
            }
            escalations.onStep();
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
        Timers timers = partition.timers;
        // Records may go on while clocks keep every checkpoint from a quorum.
        return (timers.isFromBeforeThisLeader(timers.checkpointDueSince) && timers.certifiedAt <= timers.leaderSince)
                || timers.isFromBeforeThisLeader(timers.unfinishedSince)
                || partition.backlogs.values().stream()
                        .anyMatch(backlog -> timers.isFromBeforeThisLeader(backlog.since)
                                && requests.isNext(partition, backlog.first())
                                && !requests.isOverItsRate(partition, backlog));
    }

    private void check(Partition partition) {
        long allowed = patience.microsFor(partition);
        boolean isLeaderDown = !peers.isFit(partition.leader());
        long backInTouchAt = peers.get(partition.leader()).backInTouchAt;
        boolean isOverdue = false;
        for (Iterator<Backlog> backlogs = partition.backlogs.values().iterator(); backlogs.hasNext(); ) {
            Backlog backlog = backlogs.next();
            long waited = waited(partition, backlog.since);
            patience.onWaiting(partition, waited);
            if (Math.max(backlog.since, backlog.resentAt) < backInTouchAt) {
                requests.resendToLeader(partition, backlog);
            }
            if ((waited < allowed && !isLeaderDown) || catchUp.isBehind(partition)) {
                continue;
            }
            if (!context.diskSpace.takesSlicesFor(partition.id) || context.isStoreFull) {
                // The leader is probably out of room too, and the next would be.
                backlog.restartTimer(context.now);
            } else if (context.diskShares.isFullFor(backlog.first().header())) {
                requests.giveUp(partition, backlog);
                backlogs.remove();
                partition.markChanged();
            } else if (requests.isOverItsRate(partition, backlog)) {
                backlog.restartTimer(context.now);
            } else if (!requests.isNext(partition, backlog.first())) {
                backlog.wasHeldBack = true;
                if (waited >= 2 * allowed && !isStuck(partition)) {
                    requests.giveUp(partition, backlog);
                    backlogs.remove();
                    partition.markChanged();
                }
            } else if (backlog.wasHeldBack) {
                // An app can choose the moment at which a budget or a clock lets its slice pass, and the leader may not
                // have it.
                backlog.restartTimer(context.now);
            } else {
                chase(partition, backlog, waited, allowed);
                // A tag convinces nobody else: an honest leader may have had to drop a slice whose signature is bad.
                isOverdue = isOverdue
                        || isLeaderDown
                        || (waited >= 2 * allowed && backlog.first().slice().provesSigned());
            }
        }
        // Only a slice counts against the member. A liar can show a lock that the leader's view has started without.
        if (isOverdue && !isLeaderDown && !peers.isQuiet(partition.leader()) && !patience.isInGrace()) {
            partition.ballots().timedOutAt = context.now;
        }
        if (partition.hasUnfinishedBatches()) {
            if (partition.timers.unfinishedSince == Context.NEVER) {
                partition.timers.unfinishedSince = context.now;
            }
            isOverdue |= (isLeaderDown || waited(partition, partition.timers.unfinishedSince) >= 2 * allowed)
                    && !catchUp.isBehind(partition);
        }
        if (isOverdue) {
            viewChanges.complain(partition);
        } else if (partition.needsRenewal()) {
            viewChanges.renew(partition);
        }
    }

    /** Showing a slice to all is costly, and needless where all are about to give up on the leader anyway. */
    private void chase(Partition partition, Backlog backlog, long waited, long allowed) {
        int leader = partition.leader();
        isCalm &= waited < allowed;
        escalations.onLate(leader);
        boolean isUnreachable = peers.isLostOnlyHere(leader);
        if (!isUnreachable && waited < 2 * allowed && (peers.isQuiet(leader) || !peers.isFit(leader))) {
            return;
        }
        if (context.since(backlog.resentAt) >= allowed) {
            requests.resendToLeader(partition, backlog);
        }
        if (context.since(backlog.pushedAt) >= allowed && (isUnreachable || escalations.tryTake())) {
            requests.pushLate(partition, backlog, isUnreachable || !peers.isFit(leader));
        }
    }

    /** Its uncertified batches may hold what a slice seems to skip, and a power cut may have lost only their certificate. */
    private boolean isStuck(Partition partition) {
        long since = partition.timers.unfinishedSince;
        return partition.hasUnfinishedBatches()
                && since != Context.NEVER
                && context.since(since) >= context.tuning.minPatienceMicros();
    }

    private long waited(Partition partition, long since) {
        return context.since(Math.max(since, Math.max(partition.timers.leaderSince, context.currentSince)));
    }
}
