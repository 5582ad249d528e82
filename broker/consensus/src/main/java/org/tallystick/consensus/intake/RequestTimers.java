package org.tallystick.consensus.intake;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.health.CheckpointSchedule;
import org.tallystick.consensus.health.Lag;
import org.tallystick.consensus.health.Lateness;
import org.tallystick.consensus.health.LeaderTimeout;
import org.tallystick.consensus.health.Pacemaker;
import org.tallystick.consensus.health.PartitionTimes;
import org.tallystick.consensus.health.Peer;
import org.tallystick.consensus.health.Peers;
import org.tallystick.consensus.health.PerPartition;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Slice;

/**
 * Runs each partition's one timer, for its oldest work of any kind: a slice that could be logged, a batch without its certificate, or
 * a checkpoint that is due. Nothing that a leader says stops it short of a certificate, so no leader can keep a slice out (P6, P8).
 * It also tells {@link Lateness} of each leader's oldest slice, which deposes a bad leader long before this timer would.
 */
public final class RequestTimers {
    /** Nearly every round is over within this time, and then costs no timer. It is a small part of the shortest timeout. */
    public static final long UNTIMED_MICROS = 3 * Timings.TICK_MICROS;

    /** So the timers cost no more when thousands of partitions are late. They fire somewhat later instead. */
    static final int PARTITIONS_PER_TICK = 128;

    /** Liars can get a batch stuck under an honest leader now and then, and so hold up its other work. Such delays count
     * against the member only in this many partitions at once. */
    private static final int STUCK_TO_COUNT = 8;

    /** The wait of work that there is not. */
    private static final long NONE = -1;

    private final Environment env;
    private final PerPartition<Backlog> backlogs;
    private final Peers peers;
    private final LeaderTimeout timeout;
    private final Lateness lateness;
    private final Lag lag;
    private final CheckpointSchedule checkpoints;
    private final Requests requests;
    private final Pacemaker pacemaker;
    private final List<Partition> partitions;
    /** By index, those that have work. A batch counts as that only once its round is {@linkplain #UNTIMED_MICROS timed}. */
    private final BitSet watched = new BitSet();
    /** Those whose leader is unfit, or whose view has yet to be started or renewed. They are looked at in the next tick, without all the others. */
    private final Set<Partition> urgent = new LinkedHashSet<>();

    private long sweepBeganAt = Clock.NEVER;
    /** The index from which the sweep runs downwards, or -1 between sweeps. */
    private int cursor = -1;

    private long unfit;

    public RequestTimers(
            Environment env,
            List<Partition> partitions,
            PerPartition<Backlog> backlogs,
            Peers peers,
            LeaderTimeout timeout,
            Lateness lateness,
            Lag lag,
            CheckpointSchedule checkpoints,
            Requests requests,
            Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.backlogs = backlogs;
        this.peers = peers;
        this.timeout = timeout;
        this.lateness = lateness;
        this.lag = lag;
        this.checkpoints = checkpoints;
        this.requests = requests;
        this.pacemaker = pacemaker;
    }

    /** Call after each change to the partition. */
    public void watch(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        Backlog backlog = backlogs.of(partition);
        times.setUnfinished(partition.hasUnfinishedBatches(), env.now());
        if (times.hasFailedLeaders() && partition.isStarted()) {
            times.forgetFailedLeadersIfDone(requests.findOldestLoggable(partition));
        }
        boolean hasWork = times.hasBatchesToCome() || !backlog.isEmpty();
        watched.set(partition.index, hasWork);
        if (hasWork && pacemaker.isCheapToLeave(partition) && pacemaker.leavesAtOnce(partition)) {
            pacemaker.complain(partition);
        }
        if (hasWork
                && ((peers.fitness.unfit() >> partition.leader() & 1) != 0
                        || partition.needsRenewal()
                        || !partition.isStarted())) {
            urgent.add(partition);
        }
    }

    /** A certificate changes nothing for a timer that is not running, unless that has been stretched. */
    public void onCertified(Partition partition, List<Batch> batches) {
        PartitionTimes times = timeout.timesOf(partition);
        times.onCertificate(env.now(), batches);
        if (watched.get(partition.index) || times.hasFailedLeaders()) {
            partition.markChanged();
        }
    }

    /** It has work, and its view has not started. */
    public boolean awaitsLeader(Partition partition) {
        return !partition.isStarted() && watched.get(partition.index);
    }

    public boolean isIdle() {
        return watched.isEmpty();
    }

    /** Call it before {@link Peers#update}. */
    public void measureLeaders() {
        for (Peer leader : peers.others()) {
            var toCountAnew = new ArrayList<PublisherQueue>(0);
            lateness.setOldestSlice(
                    leader.member, oldestSliceMicros(leader.member, toCountAnew), peers.fitness.isQuorumVoting());
            toCountAnew.forEach(requests::countAnew);
        }
    }

    /** The age of the oldest slice that this replica should have proposed by now, or 0. */
    public long heldUpMicros() {
        for (Iterator<PublisherQueue> queues = requests.waitingFor(env.self()); queues.hasNext(); queues.remove()) {
            PublisherQueue queue = queues.next();
            if (!queue.isEmpty() && !isProposed(queue) && requests.isLoggable(queue)) {
                return env.since(queue.countsSince);
            }
        }
        return 0;
    }

    /**
     * A slice that is beyond its leader's allowance is shown to all, who then measure it too. So a leader that singles out one home has
     * f + 1 accusers all the same. It counts only if its signature is good: an honest leader may have had to drop it otherwise.
     */
    private long oldestSliceMicros(int leader, List<PublisherQueue> toCountAnew) {
        long oldest = 0;
        long lateIssuers = 0;
        var doubtful = new HashSet<Partition>();
        Iterator<PublisherQueue> queues = requests.waitingFor(leader);
        for (int looked = 0; looked < PARTITIONS_PER_TICK && queues.hasNext(); looked++) {
            PublisherQueue queue = queues.next();
            long waited = timeout.waitedInAll(queue.countsSince);
            if (queue.isEmpty()
                    || !requests.isLoggable(queue)
                    || queue.wasHeldBack
                    || queue.mayHaveLostToARival()
                    || !requests.isValidForEveryLeader(queue)) {
                queues.remove();
            } else if (waited <= lateness.allowanceMicros(leader)
                    || !peers.isCaughtUp()
                    || !peers.fitness.isQuorumVoting()) {
                // This age can only raise the allowance, which another member's app must not do with a bad signature.
                boolean isSound = queue.first().isSigned() || queue.first().issuer() == env.self();
                return Math.max(oldest, isSound ? waited : 0);
            } else if (lag.isBehind(queue.partition)
                    || waitsForClocks(queue.partition)
                    || (oldest == 0 && !queue.first().slice().provesSigned())) {
                queues.remove();
            } else if (queue.wasAheadOfItsLeader || requests.isAheadOfItsLeader(queue)) {
                // The slice counts again, from a time at which the leader had announced the decision.
                queue.wasAheadOfItsLeader = requests.isAheadOfItsLeader(queue);
                toCountAnew.add(queue);
            } else {
                queue.wasStuck = queue.wasStuck || isStuck(queue);
                boolean isDoubtful =
                        queue.wasStuck || lateness.ownsUpToStrain(leader) || pacemaker.hasLeaderLeft(queue.partition);
                // The slices of f other members may be behind any amount of theirs, which only the leader has.
                lateIssuers |= 1L << queue.first().issuer();
                boolean mayBeInAFlood = lateness.ownsUpToStrain(leader)
                        && queue.first().issuer() != env.self()
                        && Long.bitCount(lateIssuers) <= env.seat().maxFaulty();
                boolean isOneOfMany = isDoubtful && doubtful.add(queue.partition) && doubtful.size() >= STUCK_TO_COUNT;
                if (!isDoubtful || (isOneOfMany && !mayBeInAFlood)) {
                    oldest = Math.max(oldest, waited);
                } else if ((!queue.wasStuck || isOneOfMany)
                        && queue.first().isSigned()
                        && waited > lateness.allowanceMicros(leader) + Timings.LEADER_STALL_MICROS) {
                    // So owning up spares a leader the accusation, but gains it no time.
                    pacemaker.complainEarly(queue.partition);
                }
                requests.remindLeaderOnce(queue);
                if (wasHeardSince(leader, waited - lateness.allowanceMicros(leader))) {
                    requests.showOwnOnce(queue);
                }
            }
        }
        return oldest;
    }

    /** An honest leader's checkpoint may be refused for its date. The slices behind it are left to the partition's timer, which accuses nobody. */
    private static boolean waitsForClocks(Partition partition) {
        return partition.slots().stream()
                .anyMatch(slot -> slot.needsCloseClocks()
                        && !slot.isLocked()
                        && !slot.isClosed()
                        && slot.leaf.view() == partition.view());
    }

    /** True if it waits for votes or for a view, and not just for its leader to propose it. */
    private boolean isStuck(PublisherQueue queue) {
        Partition partition = queue.partition;
        boolean isMoving = env.since(timeout.timesOf(partition).certifiedAt()) <= lateness.allowanceMicros();
        return !partition.isStarted()
                || isProposed(queue)
                || awaitsThisReplicasVote(queue)
                || (!isMoving
                        && (partition.hasUnfinishedBatches()
                                || !partition.slots().isEmpty()));
    }

    /** True if the leader has proposed it in a batch that this replica does not back, as for lack of room. */
    private static boolean awaitsThisReplicasVote(PublisherQueue queue) {
        Partition partition = queue.partition;
        // A liar can propose any number of rivals, so only the first is searched.
        return partition.slots().stream()
                .filter(slot -> !slot.isClosed()
                        && slot.leaf.view() == partition.view()
                        && slot.leaf.height() == partition.chain.tipHeight() + 1)
                .limit(1)
                .anyMatch(slot ->
                        slot.batch.slices().stream().anyMatch(queue.first().content()::isSameAs));
    }

    private static boolean isProposed(PublisherQueue queue) {
        Slice slice = queue.first().content();
        return queue.partition.chain.sequences().atTip(slice.rowKey()).hasPassed(slice);
    }

    /** A leader that has frozen needs no witness, and one that has been heard since the slice was late has not. */
    private boolean wasHeardSince(int leader, long microsAgo) {
        return env.since(peers.get(leader).heardAt()) <= microsAgo && peers.fitness.isFit(leader);
    }

    /** Showing a slice to all is costly, and needless where all are about to give up on the leader anyway. */
    private boolean isAboutToBeReplaced(int leader) {
        return !peers.fitness.isLostOnlyHere(leader) && (peers.fitness.isQuiet(leader) || !peers.fitness.isFit(leader));
    }

    /** Call it after {@link Peers#update}. */
    public void tick() {
        long newlyUnfit = peers.fitness.unfit() & ~unfit;
        unfit = peers.fitness.unfit();
        for (int i = watched.nextSetBit(0); newlyUnfit != 0 && i >= 0; i = watched.nextSetBit(i + 1)) {
            if ((newlyUnfit >> partitions.get(i).leader() & 1) != 0) {
                urgent.add(partitions.get(i));
            }
        }
        urgent.forEach(this::check);
        urgent.clear();
        if (cursor < 0 && env.since(sweepBeganAt) >= env.tuning().heartbeatMicros()) {
            sweepBeganAt = env.now();
            cursor = watched.length() - 1;
        }
        cursor = watched.previousSetBit(cursor);
        for (int left = PARTITIONS_PER_TICK; left > 0 && cursor >= 0; left--) {
            check(partitions.get(cursor));
            cursor = watched.previousSetBit(cursor - 1);
        }
    }

    /** A node that is cut off, or still fetching what it missed, cannot tell whose fault a delay is. */
    private void check(Partition partition) {
        if (!watched.get(partition.index) || !peers.isCaughtUp()) {
            return;
        }
        long period = timeout.periodMicros(partition);
        long waited = checkpoints.overdueMicros(partition);
        long unfinishedSince = timeout.timesOf(partition).unfinishedSince();
        if (unfinishedSince != Clock.NEVER && isNotOwnDelay(partition, unfinishedSince, period)) {
            waited = Math.max(waited, timeout.waited(partition, unfinishedSince));
        }
        for (PublisherQueue queue : backlogs.of(partition)) {
            if (hasWaitedInVain(queue, period) && requests.isHopeless(queue)) {
                requests.giveUp(queue);
                backlogs.of(partition).remove(queue);
            } else {
                waited = Math.max(waited, chase(queue, period));
            }
        }
        if (waited >= (pacemaker.leavesAtOnce(partition) ? 0 : 2 * period + peers.quorumSilenceMicros())) {
            pacemaker.complain(partition);
        } else if (partition.needsRenewal()) {
            pacemaker.renew(partition);
        } else if (!partition.isStarted()) {
            timeout.onAwaitingView(partition);
            pacemaker.remindOfView(partition);
        }
    }

    /** Sends a late slice again, and returns how long the leader can be blamed for it. */
    private long chase(PublisherQueue queue, long period) {
        Partition partition = queue.partition;
        int leader = partition.leader();
        if (Math.max(queue.since, queue.resentAt) < peers.get(leader).backInTouchAt()
                || peers.detours.isNewSince(leader, queue.resentAt)) {
            requests.resendToLeader(queue);
        }
        long waited = timeout.waited(partition, queue.since);
        boolean isLeaderUnfit = pacemaker.leavesAtOnce(partition);
        boolean isLongOverdue = isLongOverdue(queue.since, period);
        if ((waited < period && !isLeaderUnfit && !isLongOverdue)
                || !requests.hasHadItsTurn(queue)
                || !isNotOwnDelay(partition, queue.since, period)) {
            return NONE;
        }
        boolean mayHelp = (peers.fitness.isQuorumVoting() || isLeaderUnfit)
                && (!isAboutToBeReplaced(leader) || waited >= 2 * period);
        if (mayHelp || isLongOverdue) {
            if (env.since(queue.resentAt) >= period) {
                requests.resendToLeader(queue);
            }
            if (env.since(queue.shownAt) >= period) {
                requests.pushLate(queue, isLeaderUnfit, isLongOverdue);
            }
        }
        // The leader's clock may not allow an ID at the edge of its life. It gets longer, but must not keep the slice
        // out (P6).
        long dueMicros = 2 * period + (requests.isValidForEveryLeader(queue) ? 0 : Timings.USUAL_CLOCK_ERROR_MICROS);
        // A tag convinces nobody else: an honest leader may have had to drop a slice whose signature is bad.
        return isLeaderUnfit || (waited >= dueMicros && queue.first().slice().provesSigned()) ? waited : NONE;
    }

    /**
     * True after f + 1 timeouts, under however many leaders. Liars can end each view just before the work is late there, and can keep
     * more than f replicas a little behind for ever, so from then on neither is an excuse.
     */
    private boolean isLongOverdue(long since, long period) {
        return timeout.waitedInAll(since) >= 2 * period * (env.seat().maxFaulty() + 1);
    }

    private boolean isNotOwnDelay(Partition partition, long since, long period) {
        return isLongOverdue(since, period) || !lag.isBehind(partition);
    }

    /**
     * True if what a slice skips should have come by now. The partition's uncertified batches may hold it, though, since a power cut
     * may have lost only their certificate.
     */
    private boolean hasWaitedInVain(PublisherQueue queue, long period) {
        long unfinishedSince = timeout.timesOf(queue.partition).unfinishedSince();
        return timeout.waited(queue.partition, queue.since) >= 2 * period
                && (unfinishedSince == Clock.NEVER
                        || env.since(unfinishedSince) < env.tuning().minPatienceMicros())
                && !lag.isBehind(queue.partition);
    }
}
