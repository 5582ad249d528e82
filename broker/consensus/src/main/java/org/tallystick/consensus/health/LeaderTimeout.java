package org.tallystick.consensus.health;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;

/** How long a leader may take. It is measured against what the others achieve, so that a busy exchange blames nobody. */
public final class LeaderTimeout {
    private static final int TIMES_TYPICAL = 2;
    /** A high mean shows queues that last. One member's may then grow far beyond the others' through no fault of its own. */
    private static final int TIMES_MEAN = 8;

    private static final int MAX_TIMES_MINIMUM = 16;
    /** Lost votes can stall every leader too, and only a view change mends that, so a stall earns less. */
    private static final int MAX_TIMES_MINIMUM_IN_A_STALL = 4;

    /** The one under way, and one for each round of votes. */
    private static final int SYNCS_PER_SLICE = 4;

    /** From the first ask to the new view's first certificate. */
    private static final int ROUND_TRIPS_PER_VIEW_CHANGE = 3;

    private static final long LONGEST_SYNC_MICROS = 60_000_000;
    private static final long WINDOW_MICROS = 3_000_000;
    private static final long GRACE_MICROS = 6_000_000;

    private static final class Leader {
        /** The longest time from a slice's turn to its certificate, in this window and the one before. */
        long worst;

        long worstBefore;
        long certifiedAt = Clock.NEVER;
        /** The longest that any of its slices has been waiting, as of this sweep. */
        long longestWait;
    }

    private final Environment env;
    private final Accusations accusations;
    private final FlushTimer flushes;
    private final PerPartition<PartitionTimes> partitionTimes = new PerPartition<>(PartitionTimes::new);
    private final List<Leader> leaders;
    private long windowStartedAt = Clock.NEVER;
    private long micros;
    private long slowness;
    private long roundTrip;
    private long graceUntil;
    private long currentSince = Clock.NEVER;

    /** The longest that more than f peers have been in one sync, in this window and the one before. */
    private long diskStall;

    private long diskStallBefore;

    public LeaderTimeout(Environment env, Accusations accusations, FlushTimer flushes, boolean isRestart) {
        this.env = env;
        this.accusations = accusations;
        this.flushes = flushes;
        graceUntil = isRestart ? Long.MAX_VALUE : Clock.NEVER;
        leaders = IntStream.range(0, env.seat().size())
                .mapToObj(_ -> new Leader())
                .toList();
        micros = env.tuning().minPatienceMicros();
    }

    /** @param isTimedFromTheStart false if this replica saw only the end of the slice's way, which flatters the leader */
    public void onCertified(Partition partition, long waitingSince, boolean isTimedFromTheStart) {
        Leader leader = leaders.get(partition.leader());
        leader.certifiedAt = env.now();
        // A wait for a planned change counts, as it does for the leader's timer.
        // Capped, so that one outage does not make the replica patient for long after it.
        long since = Math.max(waitingSince, Math.max(timesOf(partition).leaderSince, currentSince));
        long took = Math.min(env.since(since), micros);
        leader.worst = Math.max(leader.worst, took);
        if (isTimedFromTheStart) {
            accusations.onCertified(partition.leader(), took);
        }
    }

    /** With so many disks stalled there is no quorum, and no other leader would do better. */
    void onDisksStalled(long stalledMicros) {
        diskStall = Math.max(diskStall, Math.min(stalledMicros, LONGEST_SYNC_MICROS));
    }

    /** Heartbeats wait in the same queues as votes, so this shows a backlog even while nothing is certified. */
    void onRoundTrip(long reachedByMoreThanFMicros) {
        roundTrip = reachedByMoreThanFMicros;
    }

    /**
     * After a power cut, cold nodes meet every client's handshake and backlog at once, and must renew every view. Replacing
     * leaders would only add to that work, so they get the most patience that measuring could give, and a timeout accuses
     * nobody. This grace begins with a restart, and lasts while partitions keep entering their first view since then. Each does
     * that only once, so nobody can draw it out for ever.
     */
    void onFirstViewChange() {
        if (isInGrace()) {
            graceUntil = env.now() + GRACE_MICROS;
        }
    }

    /** The first renewals come in one burst, which holds up heartbeats before any round trip has shown it. */
    boolean excusesSilence(long silenceMicros) {
        return isInGrace() && silenceMicros < GRACE_MICROS / 2;
    }

    public boolean isInGrace() {
        return env.now() < graceUntil;
    }

    public void onWaiting(Partition partition, long waitedMicros) {
        Leader leader = leaders.get(partition.leader());
        leader.longestWait = Math.max(leader.longestWait, waitedMicros);
    }

    /** Uses the median leader, which f liars cannot raise above an honest one. */
    public void update() {
        long minimum = env.tuning().minPatienceMicros();
        slowness = median(leader -> Math.max(leader.worst, leader.worstBefore));
        long stall = median(leader -> Math.min(leader.longestWait, env.since(leader.certifiedAt)));
        stall = Math.max(stall, flushes.flushingForMicros());
        long wanted = Math.max(
                TIMES_TYPICAL * slowness, Math.min(TIMES_TYPICAL * stall, MAX_TIMES_MINIMUM_IN_A_STALL * minimum));
        wanted = Math.max(wanted, TIMES_MEAN * accusations.usualMeanMicros());
        // A sync may take it beyond the limit: an honest member is in it, and a new leader would wait for that too.
        micros = Math.max(
                Math.clamp(wanted, minimum, MAX_TIMES_MINIMUM * minimum),
                SYNCS_PER_SLICE * Math.max(diskStall, diskStallBefore));
        if (currentSince != Clock.NEVER) {
            graceUntil = Math.min(graceUntil, env.now() + GRACE_MICROS);
        }
        boolean isNewWindow = env.since(windowStartedAt) >= WINDOW_MICROS;
        if (isNewWindow) {
            windowStartedAt = env.now();
            diskStallBefore = diskStall;
            diskStall = 0;
        }
        for (Leader leader : leaders) {
            leader.longestWait = 0;
            leader.worstBefore = isNewWindow ? leader.worst : leader.worstBefore;
            leader.worst = isNewWindow ? 0 : leader.worst;
        }
    }

    private long median(ToLongFunction<Leader> measure) {
        long[] sorted = leaders.stream().mapToLong(measure).sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    public PartitionTimes timesOf(Partition partition) {
        return partitionTimes.of(partition);
    }

    void onCurrent() {
        currentSince = env.now();
    }

    /** When this node last became current. No delay from before then is held against anyone. */
    public long currentSince() {
        return currentSince;
    }

    public long micros() {
        return Math.max(micros, leastMicros());
    }

    /** Within this time no answer can be expected, so nothing is said again, and nobody is blamed. */
    long leastMicros() {
        return Math.max(env.tuning().minPatienceMicros(), ROUND_TRIPS_PER_VIEW_CHANGE * roundTrip);
    }

    /** The median leader's worst recent delay. */
    long slownessMicros() {
        return slowness;
    }

    public long microsFor(Partition partition) {
        long least = isInGrace() ? MAX_TIMES_MINIMUM * env.tuning().minPatienceMicros() : 0;
        return timesOf(partition).backOff(Math.max(micros(), least));
    }

    /** When every leader is slow, so are heartbeats. */
    long silenceMicros() {
        return Math.max(env.tuning().silenceMicros(), micros());
    }
}
