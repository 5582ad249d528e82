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
    private static final int CHECKS_PER_PATIENCE = 25;

    /** While all is well, a look finds nothing and costs a few cache misses for each partition. */
    private static final int CHECKS_PER_PATIENCE_WHEN_CALM = 5;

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

    private long checkedAt = Context.NEVER;
    private boolean isCalm;
    private long unfitAtLastCheck;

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
        isCalm &= peers.unfit() == unfitAtLastCheck;
        if (context.since(checkedAt)
                >= patience.micros() / (isCalm ? CHECKS_PER_PATIENCE_WHEN_CALM : CHECKS_PER_PATIENCE)) {
            checkAll();
        } else if (peers.standing() == Standing.CURRENT) {
            urgent.removeIf(partition -> partition.watchIndex < 0);
            urgent.forEach(this::check);
        }
        urgent.clear();
    }

    private void checkAll() {
        checkedAt = context.now;
        unfitAtLastCheck = peers.unfit();
        isCalm = true;
        patience.update();
        escalations.onTick();
        // A node that is itself behind or cut off cannot tell whose fault a delay is.
        for (int i = 0; i < watched.size() && peers.standing() == Standing.CURRENT; i++) {
            check(watched.get(i));
        }
    }

    private static boolean hasWork(Partition partition) {
        return partition.hasUnfinishedBatches() || !partition.backlogs.isEmpty();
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
            } else if (requests.isNext(partition, backlog.first())) {
                chase(partition, backlog, waited, allowed);
                // A tag convinces nobody else: an honest leader may have had to drop a slice whose signature is bad.
                isOverdue = isOverdue
                        || isLeaderDown
                        || (waited >= 2 * allowed && backlog.first().slice().provesSigned());
            } else if (waited >= 2 * allowed && !isStuck(partition)) {
                requests.giveUp(partition, backlog);
                backlogs.remove();
                partition.markChanged();
            }
        }
        if (partition.hasUnfinishedBatches()) {
            if (partition.timers.unfinishedSince == Context.NEVER) {
                partition.timers.unfinishedSince = context.now;
            }
            isOverdue |= (isLeaderDown || waited(partition, partition.timers.unfinishedSince) >= 2 * allowed)
                    && !catchUp.isBehind(partition);
        }
        if (isOverdue) {
            if (!isLeaderDown && !peers.isQuiet(partition.leader())) {
                partition.ballots().timedOutAt = context.now;
            }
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
