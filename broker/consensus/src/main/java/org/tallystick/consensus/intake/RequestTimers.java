package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.health.DiskState;
import org.tallystick.consensus.health.Lag;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.health.Pacemaker;
import org.tallystick.consensus.health.PartitionTimes;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.health.PerPartition;
import org.tallystick.ledger.wire.Standing;

/**
 * Times the leaders of the partitions that have work. Nothing that a leader says stops a timer short of a certificate,
 * so no leader can keep a slice out (P6). A leader is excused while this replica finds that the slice could not be
 * logged anyway, as when a disk or a share is full, its app is over its rate, or it is not next in sequence.
 */
public final class RequestTimers {
    /** An overloaded replica has the most to look at, and the least need to look often. */
    private static final int STEPS_PER_PATIENCE = 25;

    /** While all is well, a look finds nothing and costs a few cache misses for each partition. */
    private static final int STEPS_PER_PATIENCE_WHEN_CALM = 5;

    /** So the timers cost no more when thousands of partitions are late. They fire somewhat later instead. */
    static final int PARTITIONS_PER_TICK = 128;

    private final Environment env;
    private final PerPartition<Backlog> backlogs;
    private final Peers peers;
    private final LeaderTimeout timeout;
    private final Lag lag;
    private final DiskState disk;
    private final DiskShares diskShares;
    private final Requests requests;
    private final Pacemaker pacemaker;
    private final LateSliceLimiter limiter;
    private final List<Partition> watched = new ArrayList<>();
    /** Those whose leader is unfit, or must renew its view. They are looked at in the next tick, without all the others. */
    private final Set<Partition> urgent = new LinkedHashSet<>();

    private long steppedAt = Clock.NEVER;
    /** The sweep runs downwards from here, so that filling a gap from the end of the list makes it miss nothing. */
    private int cursor;

    private boolean isCalm;
    private long unfit;

    public RequestTimers(
            Environment env,
            PerPartition<Backlog> backlogs,
            Peers peers,
            LeaderTimeout timeout,
            Lag lag,
            DiskState disk,
            DiskShares diskShares,
            Requests requests,
            Pacemaker pacemaker) {
        this.env = env;
        this.backlogs = backlogs;
        this.peers = peers;
        this.timeout = timeout;
        this.lag = lag;
        this.disk = disk;
        this.diskShares = diskShares;
        this.requests = requests;
        this.pacemaker = pacemaker;
        this.limiter = new LateSliceLimiter(env.seat().maxFaulty());
    }

    /** Call after each change to the partition. */
    public void watch(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        Backlog backlog = backlogs.of(partition);
        if (!partition.hasUnfinishedBatches()) {
            times.setUnfinishedSince(Clock.NEVER);
        }
        if (times.hasFailedLeaders() && partition.isStarted() && !hasOverdueWork(partition)) {
            times.forgetFailedLeaders();
        }
        if (hasWork(partition)) {
            if (backlog.watchIndex < 0) {
                backlog.watchIndex = watched.size();
                watched.add(partition);
            }
            if ((peers.unfit() >> partition.leader() & 1) != 0 || partition.needsRenewal()) {
                urgent.add(partition);
            }
        } else if (backlog.watchIndex >= 0) {
            Partition last = watched.removeLast();
            if (last != partition) {
                backlogs.of(last).watchIndex = backlog.watchIndex;
                watched.set(backlogs.of(last).watchIndex, last);
            }
            backlog.watchIndex = -1;
        }
    }

    /** It has work, and its view has not started. */
    public boolean awaitsLeader(Partition partition) {
        return !partition.isStarted() && backlogs.of(partition).watchIndex >= 0;
    }

    public boolean isIdle() {
        return watched.isEmpty();
    }

    public void tick() {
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
        if (env.since(steppedAt) >= timeout.micros() / (isCalm ? STEPS_PER_PATIENCE_WHEN_CALM : STEPS_PER_PATIENCE)) {
            steppedAt = env.now();
            if (cursor == 0) {
                cursor = watched.size();
                isCalm = true;
                timeout.update();
                limiter.onSweep();
            }
            limiter.onStep();
        }
        cursor = Math.min(cursor, watched.size());
        for (int end = Math.max(0, cursor - PARTITIONS_PER_TICK); cursor > end; ) {
            checkIfCurrent(watched.get(--cursor));
        }
    }

    /** A node that is itself behind or cut off cannot tell whose fault a delay is. */
    private void checkIfCurrent(Partition partition) {
        if (backlogs.of(partition).watchIndex >= 0 && peers.standing() == Standing.CURRENT) {
            check(partition);
        }
    }

    private boolean hasWork(Partition partition) {
        return partition.hasUnfinishedBatches()
                || !backlogs.of(partition).queues.isEmpty();
    }

    /**
     * True if work that an honest leader would get certified has waited since before the present leader. The timeout stays long for
     * just so long. If any certificate restored it, liars could keep it too short by certifying their own slices. If only a certificate
     * did, a liar could save up a timeout of any length by losing an idle partition again and again.
     */
    private boolean hasOverdueWork(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        return times.hasOverdueBatches()
                || backlogs.of(partition).queues.values().stream()
                        .anyMatch(queue -> times.isFromBeforeThisLeader(queue.since)
                                && requests.isNext(partition, queue.first())
                                && !requests.isOverItsRate(partition, queue));
    }

    private void check(Partition partition) {
        long allowed = timeout.microsFor(partition);
        boolean isLeaderDown = !peers.isFit(partition.leader());
        long backInTouchAt = peers.get(partition.leader()).backInTouchAt();
        boolean isOverdue = false;
        for (Iterator<PublisherQueue> queues =
                        backlogs.of(partition).queues.values().iterator();
                queues.hasNext(); ) {
            PublisherQueue queue = queues.next();
            long waited = waited(partition, queue.since);
            timeout.onWaiting(partition, waited);
            if (Math.max(queue.since, queue.resentAt) < backInTouchAt) {
                requests.resendToLeader(partition, queue);
            }
            boolean isLongOverdue = isLongOverdue(queue, allowed);
            if (!isLongOverdue && ((waited < allowed && !isLeaderDown) || lag.isBehind(partition))) {
                continue;
            }
            if (!disk.space().takesSlicesFor(partition.id) || disk.isStoreFull()) {
                // The leader is probably out of room too, and the next would be.
                queue.restartTimer(env.now());
            } else if (diskShares.isFullFor(queue.first().header())) {
                requests.giveUp(partition, queue);
                queues.remove();
                partition.markChanged();
            } else if (requests.isOverItsRate(partition, queue)) {
                queue.restartTimer(env.now());
            } else if (!requests.isNext(partition, queue.first())) {
                queue.wasHeldBack = true;
                if (waited >= 2 * allowed && !isStuck(partition) && !lag.isBehind(partition)) {
                    requests.giveUp(partition, queue);
                    queues.remove();
                    partition.markChanged();
                }
            } else if (queue.wasHeldBack) {
                // An app can choose the moment at which a budget or a clock lets its slice pass, and the leader may not
                // have it.
                queue.restartTimer(env.now());
            } else {
                chase(partition, queue, isLongOverdue ? 2 * allowed : waited, allowed);
                // A tag convinces nobody else: an honest leader may have had to drop a slice whose signature is bad.
                isOverdue = isOverdue
                        || isLeaderDown
                        || (waited >= 2 * allowed && queue.first().slice().provesSigned());
            }
        }
        // Only a slice counts against the member. A liar can show a lock that the leader's view has started without.
        if (isOverdue && !isLeaderDown && !peers.isQuiet(partition.leader()) && !timeout.isInGrace()) {
            timeout.timesOf(partition).onTimedOut(env.now());
        }
        if (partition.hasUnfinishedBatches()) {
            if (timeout.timesOf(partition).unfinishedSince() == Clock.NEVER) {
                timeout.timesOf(partition).setUnfinishedSince(env.now());
            }
            isOverdue |= (isLeaderDown
                            || waited(partition, timeout.timesOf(partition).unfinishedSince()) >= 2 * allowed)
                    && !lag.isBehind(partition);
        }
        if (isOverdue) {
            pacemaker.complain(partition);
        } else if (partition.needsRenewal()) {
            pacemaker.renew(partition);
        }
    }

    /**
     * True after f + 1 timeouts, under however many leaders. The slice is then shown to all without waiting for the present leader (P6).
     * Liars could otherwise end each view just before it is late there, and nobody but its home would ever know of it.
     * It is then also timed by a replica that is behind, because liars that lead can keep more than f replicas so for ever.
     */
    private boolean isLongOverdue(PublisherQueue queue, long allowed) {
        return env.since(Math.max(queue.since, timeout.currentSince()))
                >= 2 * allowed * (env.seat().maxFaulty() + 1);
    }

    /** Showing a slice to all is costly, and needless where all are about to give up on the leader anyway. */
    private void chase(Partition partition, PublisherQueue queue, long waited, long allowed) {
        int leader = partition.leader();
        isCalm &= waited < allowed;
        limiter.onLate(leader);
        boolean isUnreachable = peers.isLostOnlyHere(leader);
        if (!isUnreachable && waited < 2 * allowed && (peers.isQuiet(leader) || !peers.isFit(leader))) {
            return;
        }
        if (env.since(queue.resentAt) >= allowed) {
            requests.resendToLeader(partition, queue);
        }
        if (env.since(queue.pushedAt) >= allowed && (isUnreachable || limiter.tryTake())) {
            requests.pushLate(partition, queue, isUnreachable || !peers.isFit(leader));
        }
    }

    /** Its uncertified batches may hold what a slice seems to skip, and a power cut may have lost only their certificate. */
    private boolean isStuck(Partition partition) {
        long since = timeout.timesOf(partition).unfinishedSince();
        return partition.hasUnfinishedBatches()
                && since != Clock.NEVER
                && env.since(since) >= env.tuning().minPatienceMicros();
    }

    private long waited(Partition partition, long since) {
        return env.since(Math.max(since, Math.max(timeout.timesOf(partition).leaderSince(), timeout.currentSince())));
    }
}
