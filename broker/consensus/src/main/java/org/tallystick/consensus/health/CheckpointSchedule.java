package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.tallystick.consensus.core.Checkpoints;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.consensus.env.Timings;
import org.tallystick.consensus.message.CheckpointsWanted;
import org.tallystick.consensus.rules.Chain;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.RowRemoval;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Finds the partitions whose checkpoint is due, so that their leader proposes it and their timer runs for it. */
public final class CheckpointSchedule {

    private static final int LOOKED_AT_PER_TICK = CheckpointsWanted.MAX_ENTRIES;
    /**
     * If a checkpoint is what brought the last leader down, as a bad clock could, records go first for this long, if any may. Liars'
     * records may bring each leader down sooner than that, so after such a term the checkpoint goes first (P8).
     */
    static final long QUIET_MICROS = 6 * Timings.LEAST_PERIOD_MICROS;

    /**
     * For a checkpoint that an earlier leader has left undone. A liar can date the chain 60 s past an honest clock, and no checkpoint
     * is proposed until that has caught up. Somewhere three honest leaders follow each other, and together they must outlast it.
     */
    private static final long INHERITED_MICROS = 2 * Timings.CHECKPOINT_MICROS;

    private final Environment env;
    private final Partitions partitions;
    private final Checkpoints checkpoints;
    private final Peers peers;
    private final Pacemaker pacemaker;
    private final LeaderTimeout timeout;
    private final BooleanSupplier lacksNoDecision;
    private int cursor;

    public CheckpointSchedule(
            Environment env,
            Partitions partitions,
            Checkpoints checkpoints,
            Peers peers,
            Pacemaker pacemaker,
            LeaderTimeout timeout,
            BooleanSupplier lacksNoDecision) {
        this.lacksNoDecision = lacksNoDecision;
        this.env = env;
        this.partitions = partitions;
        this.checkpoints = checkpoints;
        this.peers = peers;
        this.pacemaker = pacemaker;
        this.timeout = timeout;
    }

    public boolean mayPropose(Partition partition, long governanceHeight) {
        Chain chain = partition.chain;
        return mayBeDue(partition, governanceHeight)
                && checkpoints.timeFor(partition, env.wallMillis()) >= chain.tipMillis()
                && !chain.backsCheckpoint()
                && (checkpoints.isResuming(partition)
                        || timeout.timesOf(partition).isCheckpointsTurn
                        || env.since(timeout.timesOf(partition).leaderSince)
                                >= timeout.timesOf(partition).backOff(QUIET_MICROS));
    }

    /** True if it backs a checkpoint whose date some voter's clock may refuse. Records behind that would fill the leader's window. */
    public boolean backsADoubtfulCheckpoint(Partition partition) {
        Batch last = partition.chain.lastBacked();
        return last != null
                && last.isCheckpoint()
                && peers.others().stream()
                        .anyMatch(peer -> peers.isAlive(peer.member)
                                && Math.abs(peer.wallAheadMillis)
                                        > partition.chain.retention().clockSlackMillis());
    }

    /** True if nobody waits for the partition's next checkpoint. */
    public boolean isRoutine(Partition partition) {
        long governanceHeight = partitions.governanceHeightToPropose();
        return !isWanted(partition)
                && !checkpoints.isCalledFor(partition, env.wallMillis(), governanceHeight)
                && !partition.chain.sequences().hasEndedRows(governanceHeight);
    }

    /**
     * Liars may hold a lock on a batch that this replica has let go of, and no share or rate can refuse a lock. Any later certificate makes
     * it void, so a checkpoint is wanted if none comes. Otherwise they could save one up in every idle partition, and show them all when they liked (P9).
     */
    public void onAbandoned(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        times.abandonedAt = times.abandonedAt == Clock.NEVER ? env.now() : times.abandonedAt;
    }

    /**
     * Views never fall along a log. So a lock below the head has a view that thieves of retired keys have named. Only a checkpoint of
     * that view or a later one can anchor it, and until there is one this node cannot serve that batch (P5).
     */
    private void wantForItself(Partition partition, PartitionTimes times) {
        long lastMillis = partition.chain.lastCheckpointMillis();
        boolean hasAbandoned =
                times.abandonedAt != Clock.NEVER && env.since(times.abandonedAt) > Timings.LONGEST_DELAY_MICROS;
        // Readers refuse the proof of a trim point if a recovery has lost it, and an idle partition would make no
        // other.
        boolean needsTrimProof = partition.chain.lacksMarks() && LeaderSchedule.recoveryOf(partition.view()) > 0;
        if ((hasAbandoned || needsTrimProof || partition.isLockedBelowItsHead()) && times.wantedMillis <= lastMillis) {
            // A liar may have dated the last one ahead.
            times.wantedMillis = Math.max(env.wallMillis(), lastMillis + 1);
        }
    }

    public void onWanted(CheckpointsWanted wanted) {
        for (CheckpointsWanted.Entry entry : wanted.entries()) {
            partitions.ifHosted(entry.partition(), partition -> {
                if (!isWanted(partition)) {
                    timeout.timesOf(partition).wantToldAt = env.now();
                }
                timeout.timesOf(partition)
                        .wantCheckpoint(entry.timeMillis(), env.wallMillis(), partition.chain.lastCheckpointMillis());
            });
        }
    }

    /** True if a checkpoint is wanted, to prove that an ID has expired or to make a lock void, and voters would take one with this time. */
    private boolean isWantedAt(Partition partition, long timeMillis) {
        long wantedMillis = timeout.timesOf(partition).wantedMillis;
        long lastMillis = partition.chain.lastCheckpointMillis();
        return wantedMillis > lastMillis
                && timeMillis >= Math.max(wantedMillis, lastMillis + RowRemoval.GRACE_MILLIS)
                && timeMillis >= partition.chain.tipMillis()
                && Checkpoints.takesRequests(partition, partitions.governanceHeightToPropose());
    }

    private boolean isWanted(Partition partition) {
        return isWantedAt(partition, env.wallMillis());
    }

    private boolean mayBeDue(Partition partition, long governanceHeight) {
        // Voters in group 0 take no checkpoint that puts a trim off. A doubt there ends with the next certificate.
        if (env.seat().ordersGovernance()
                && partition.id != Catalog.GOVERNANCE_PARTITION
                && !lacksNoDecision.getAsBoolean()) {
            return false;
        }
        return checkpoints.mayBeDue(partition, env.wallMillis(), governanceHeight, mayTrim(partition, governanceHeight))
                || isWanted(partition);
    }

    /** A following group trims only under a retention that it knows to be the latest (P1). Nothing brings a deleted topic back. */
    public boolean mayTrim(Partition partition, long governanceHeight) {
        return env.seat().ordersGovernance()
                || (lacksNoDecision.getAsBoolean()
                        && (governanceHeight >= partitions.governanceHeight()
                                || partition.chain.retention().equals(partition.retentionAt(governanceHeight))))
                || partition.isDeletedAt(governanceHeight);
    }

    /** A leader may need any peer's vote (P8), so it goes by the least steady clock. A liar can so keep records a minute longer. */
    public long leastSteadyMillis() {
        long leastMillis = env.clock().steadyMillis();
        for (Peer peer : peers.others()) {
            leastMillis = Math.min(leastMillis, env.since(peer.steadySince) / 1000);
        }
        return leastMillis;
    }

    /** Voters in a following group take a checkpoint that puts a trim off, so a leader could make such ones for ever (P9). */
    private boolean withholdsATrim(Partition partition, PartitionTimes times) {
        if (env.seat().ordersGovernance()
                || !partition.chain.hasExpiredMarkAt(env.wallMillis())
                || !mayTrim(partition, partitions.governanceHeightToPropose())) {
            times.trimDueSince = Clock.NEVER;
            return false;
        }
        long trimPoint = partition.chain.marksKnownFrom();
        if (times.trimDueSince == Clock.NEVER || times.trimDueFrom != trimPoint) {
            times.trimDueSince = env.now();
            times.trimDueFrom = trimPoint;
        }
        return timeout.waited(partition, times.trimDueSince) > Timings.TRIM_MICROS;
    }

    public void tick() {
        List<Partition> all = partitions.all();
        var wanted = new ArrayList<CheckpointsWanted.Entry>(0);
        for (int i = 0; i < Math.min(LOOKED_AT_PER_TICK, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            PartitionTimes times = timeout.timesOf(partition);
            wantForItself(partition, times);
            boolean isWithheld = withholdsATrim(partition, times);
            boolean isDue = isWithheld || mayBeDue(partition, partitions.governanceHeightToPropose());
            boolean wasDue = times.checkpointDueSince != Clock.NEVER;
            if (isWithheld) {
                times.checkpointDueSince = times.trimDueSince;
            } else if (isDue != wasDue) {
                times.checkpointDueSince = isDue ? env.now() : Clock.NEVER;
            }
            times.checkpointMarginMicros = isDue ? marginMicros(partition) : 0;
            if (isDue != wasDue || (isDue && partition.mayPropose())) {
                partition.markChanged();
            }
            // Whoever times the leader for it tells everyone, so no honest leader lacks the request and nobody
            // complains alone.
            if (isDue && isWanted(partition) && env.since(times.wantToldAt) >= Timings.SILENCE_MICROS) {
                times.wantToldAt = env.now();
                wanted.add(new CheckpointsWanted.Entry(partition.id, times.wantedMillis));
            }
        }
        if (!wanted.isEmpty()) {
            env.effects().broadcast(new CheckpointsWanted(wanted));
        }
    }

    /**
     * How long the leader has owed a checkpoint, or less than 0 if it owes none. One that made none would fill every disk. The wait
     * begins only after a margin, which keeps a fast clock from blaming the leader.
     */
    public long overdueMicros(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        if (times.checkpointDueSince == Clock.NEVER) {
            return -1;
        }
        // Only the leader's quiet time backs off, as the timeout that follows does. The rest is for clocks, which no
        // outage sets further apart.
        long marginMicros = marginMicros(partition);
        long quietMicros = Math.min(marginMicros, QUIET_MICROS);
        return timeout.waited(partition, times.checkpointDueSince)
                - times.backOff(quietMicros)
                - (marginMicros - quietMicros);
    }

    private long marginMicros(Partition partition) {
        long marginMicros = QUIET_MICROS + 4 * partition.chain.retention().clockSlackMillis() * 1000;
        // A request is urgent only once every honest clock allows it, or an app could have a leader blamed between two
        // clocks.
        boolean isLongWanted =
                isWantedAt(partition, env.wallMillis() - 2 * env.tuning().clockToleranceMillis());
        if (!isLongWanted
                && !checkpoints.isCalledFor(partition, env.wallMillis(), partitions.governanceHeightToPropose())) {
            return marginMicros;
        }
        // No clock says when it is due. Until it is made, retired keys count for something, or a topic or a
        // partition cannot be used.
        PartitionTimes times = timeout.timesOf(partition);
        // One that is long wanted follows a tip which every honest clock has passed.
        boolean mayAwaitItsClock = !isLongWanted && times.checkpointDueSince <= times.leaderSince;
        long mostMicros = mayAwaitItsClock ? INHERITED_MICROS : Timings.CHECKPOINT_MICROS;
        return pacemaker.leavesAtOnce(partition) ? 0 : Math.min(marginMicros, mostMicros);
    }
}
