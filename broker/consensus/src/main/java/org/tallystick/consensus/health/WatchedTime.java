package org.tallystick.consensus.health;

import java.util.Objects;
import java.util.stream.LongStream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.durable.Ageing;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Checkpoint;
import org.tallystick.ledger.log.Retention;

/**
 * How much time a leader states in a checkpoint, and how little a voter lets it state. Voters hold back a checkpoint that states more
 * than they have watched, so a leader heeds their restarts (P8). Whatever it leaves out keeps records longer, so there is a budget for
 * that (P9).
 */
public final class WatchedTime {
    /** The budget comes back at one part in so many of the time that is stated. */
    private static final int REFILL_PARTS = 16;

    /** A node that has come back may learn of the last checkpoint so much later. */
    private static final long SETTLING_MILLIS = 2 * Retention.MAX_CLOCK_SLACK_MILLIS;

    private final Environment env;
    private final Peers peers;
    private final LeaderTimeout timeout;

    public WatchedTime(Environment env, Peers peers, LeaderTimeout timeout) {
        this.env = env;
        this.peers = peers;
        this.timeout = timeout;
    }

    /** Liars may claim anything and then withhold their votes. So it suits every peer while the budget lasts, and may overdraw that once if leaders keep failing. */
    public long toState(Partition partition, long timeMillis) {
        PartitionTimes times = timeout.timesOf(partition);
        if (isDueFor(times, 2 * Timings.UNWATCHED_CHECKPOINT_MICROS)) {
            return 0;
        }
        long byQuorum = watchedByQuorum(partition, timeMillis);
        // A monotonic clock stands still while its machine is suspended, which shows as a leap.
        boolean heedsLeaps = times.leadersOwingCheckpoint > 0;
        long byAll = peers.others().stream()
                .filter(peer -> peers.isAlive(peer.member))
                .mapToLong(peer -> watchedSince(
                        partition, Math.max(peer.runningSince, heedsLeaps ? peer.steadySince : Clock.NEVER)))
                .reduce(byQuorum, Math::min);
        boolean haveFailed = haveLeadersFailed(times);
        long costMillis = haveFailed ? 0 : byQuorum - byAll;
        long millis = times.unstatedMillis + costMillis <= budgetMillis(partition) ? byAll : byQuorum;
        // A voter's monotonic clock may be slow.
        return haveFailed ? millis - millis / REFILL_PARTS : millis;
    }

    /** False if the checkpoint leaves out too much. A leader that has restarted may leave out a gap of any length, unless a trim waits. */
    public boolean admits(Partition partition, Batch batch) {
        Checkpoint checkpoint = Objects.requireNonNull(batch.checkpoint());
        if (checkpoint.watchedMillis() < 0) {
            return true;
        }
        PartitionTimes times = timeout.timesOf(partition);
        long budgetMillis = budgetMillis(partition);
        long mostMillis = 2 * budgetMillis + SETTLING_MILLIS;
        long leftOutMillis = watchedByQuorum(partition, batch.timeMillis()) - checkpoint.watchedMillis();
        if (!partition.chain.hasExpiredMarkAt(batch.timeMillis())) {
            leftOutMillis = Math.min(leftOutMillis, budgetMillis);
        }
        long inAllMillis = times.unstatedMillis + leftOutMillis - checkpoint.watchedMillis() / REFILL_PARTS;
        boolean isExcused = partition.isLeader()
                || haveLeadersFailed(times)
                || isDueFor(times, Timings.UNWATCHED_CHECKPOINT_MICROS);
        if (inAllMillis > mostMillis && !isExcused) {
            return false;
        }
        // What is excused must leave room for the next leaders' usual errors.
        long debtMillis = isExcused ? Math.max(times.unstatedMillis, mostMillis - SETTLING_MILLIS / 2) : mostMillis;
        times.unstatedMillis = Math.clamp(inAllMillis, 0, debtMillis);
        return true;
    }

    /** Two of the gaps of an idle partition. */
    private static long budgetMillis(Partition partition) {
        Retention retention = partition.chain.retention();
        return 2 * Ageing.intervalMillis(retention.leastMillis() > 0 ? retention.leastAge() : retention);
    }

    private boolean haveLeadersFailed(PartitionTimes times) {
        return times.leadersOwingCheckpoint > env.seat().maxFaulty();
    }

    private boolean isDueFor(PartitionTimes times, long micros) {
        return times.checkpointDueSince != Clock.NEVER && env.since(times.checkpointDueSince) > micros;
    }

    private long watchedByQuorum(Partition partition, long timeMillis) {
        long ownMillis = partition.stopwatch.watchedMillis();
        long peersMillis = peers.others().stream()
                .mapToLong(peer -> peers.isAlive(peer.member) ? watchedSince(partition, peer.runningSince) : 0)
                .sorted()
                .skip(env.seat().memberCount() - env.seat().quorum())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        Retention retention = partition.chain.retention();
        // A little less than voters allow.
        long driftMillis = ownMillis / (Ageing.driftParts(retention) * 9L / 8);
        return LongStream.of(peersMillis, ownMillis + driftMillis, partition.stopwatch.allowedMillis(retention))
                .reduce(Math.max(0, timeMillis - partition.chain.lastCheckpointMillis()), Math::min);
    }

    /** What a peer that began to watch at that time allows. */
    private long watchedSince(Partition partition, long time) {
        long millis = env.since(time) / 1000;
        return millis > partition.stopwatch.watchedMillis() ? Long.MAX_VALUE : Math.max(0, millis - SETTLING_MILLIS);
    }
}
