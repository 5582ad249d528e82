package org.tallystick.consensus.health;

import java.util.Arrays;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;

/**
 * The unit of a partition's timer, the <i>period</i>: work is late after one, and its leader is blamed after two. It follows the
 * {@link UsualDelay}, and never a delay that has not ended, because lost votes can stall every leader until its view is changed.
 */
public final class LeaderTimeout {
    private final Environment env;
    private final UsualDelay usual;
    private final PerPartition<PartitionTimes> partitionTimes = new PerPartition<>(PartitionTimes::new);
    private final RecentPeak measured = new RecentPeak(Timings.PERIOD_HALF_LIFE_MICROS);
    private long caughtUpSince = Clock.NEVER;

    /** By leader, when work last waited for one of its views to be renewed after this node's restart. */
    private final long[] renewingAt;

    /** The latest of those times that more than f leaders reach. */
    private long manyRenewingAt = Clock.NEVER;

    private long renewalsEndAt;

    public LeaderTimeout(Environment env, UsualDelay usual, boolean isRestart) {
        this.env = env;
        this.usual = usual;
        // Nothing has been measured yet, and the first burst of renewals holds up heartbeats before any round trip
        // shows it.
        measured.add(isRestart ? 4 * env.tuning().minPatienceMicros() : 0);
        renewalsEndAt = isRestart ? Long.MAX_VALUE : Clock.NEVER;
        renewingAt = new long[env.seat().size()];
        Arrays.fill(renewingAt, Clock.NEVER);
    }

    void update(long elapsedMicros) {
        usual.update(elapsedMicros, silenceMicros());
        measured.age(caughtUpSince == Clock.NEVER ? 0 : elapsedMicros);
        measured.add(Math.max(usual.expectedMicros(), 2 * usual.achievedMicros()));
        if (env.now() < renewalsEndAt) {
            manyRenewingAt = usual.ofMoreThanF(peer -> renewingAt[peer.member]);
        }
    }

    /**
     * Work waits here for a view to start. After a power cut that may be so under more than f leaders, and replacing them would only
     * make more views to start. Nobody is timed meanwhile. That ends soon, and does not come back without another restart (P8).
     */
    public void onAwaitingView(Partition partition) {
        renewingAt[partition.leader()] = env.now();
    }

    /**
     * Only the wait in this view is measured. A liar could otherwise sit on a slice and then hand the partition to an honest leader,
     * and so multiply the period at each go.
     */
    public void onCertified(Partition partition, long waitingSince) {
        usual.onCertified(partition, waitedInAll(Math.max(waitingSince, timesOf(partition).viewEnteredAt)));
    }

    /** How much of a wait falls to the partition's present leader. A wait for a planned change does. */
    public long waited(Partition partition, long since) {
        return waitedInAll(Math.max(since, timesOf(partition).leaderSince));
    }

    /** No delay from before this node last caught up, or from when many leaders were renewing their views, is held against anyone. */
    public long waitedInAll(long since) {
        return env.since(Math.max(since, Math.max(caughtUpSince, manyRenewingAt)));
    }

    void onCaughtUp() {
        caughtUpSince = env.now();
        renewalsEndAt = Math.min(renewalsEndAt, env.now() + Timings.RENEWALS_MICROS);
    }

    long caughtUpSince() {
        return caughtUpSince;
    }

    public PartitionTimes timesOf(Partition partition) {
        return partitionTimes.of(partition);
    }

    /** Within this time no answer can be expected, so nothing is said again. Unlike the period it remembers no past trouble. */
    long answerMicros() {
        return Math.max(env.tuning().minPatienceMicros(), usual.expectedMicros());
    }

    public long periodMicros() {
        return Math.max(env.tuning().minPatienceMicros(), measured.micros());
    }

    /** Longer where several leaders in a row have failed. */
    public long periodMicros(Partition partition) {
        return timesOf(partition).backOff(periodMicros());
    }

    /** A peer that is not heard for this long is out of touch. When every leader is slow, so are heartbeats. */
    long silenceMicros() {
        return Math.max(env.tuning().silenceMicros(), periodMicros());
    }
}
