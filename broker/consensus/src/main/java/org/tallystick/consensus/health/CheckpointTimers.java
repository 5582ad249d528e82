package org.tallystick.consensus.health;

import java.util.List;
import org.tallystick.consensus.core.Chain;
import org.tallystick.consensus.core.Checkpoints;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Clock;
import org.tallystick.consensus.env.Environment;
import org.tallystick.ledger.wire.Standing;

/** Sees to it that each partition's checkpoints are made when due, by this replica or else by the next leader. */
public final class CheckpointTimers {

    private static final int LOOKED_AT_PER_TICK = 512;
    /** If a checkpoint is what brought the last leader down, as a bad clock could, records go first for this long, if any may. */
    private static final long QUIET_MICROS = 3_000_000;

    private static final long CALLED_FOR_MICROS = 10_000_000;

    /**
     * For a checkpoint that an earlier leader has left undone. A liar can date the chain 60 s past an honest clock, and no checkpoint
     * is proposed until that has caught up. Somewhere three honest leaders follow each other, and together they must outlast it.
     */
    private static final long INHERITED_MICROS = 20_000_000;

    private final Environment env;
    private final Partitions partitions;
    private final Checkpoints checkpoints;
    private final Peers peers;
    private final LeaderTimeout timeout;
    private final Pacemaker pacemaker;
    private int cursor;

    public CheckpointTimers(
            Environment env,
            Partitions partitions,
            Checkpoints checkpoints,
            Peers peers,
            LeaderTimeout timeout,
            Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.checkpoints = checkpoints;
        this.peers = peers;
        this.timeout = timeout;
        this.pacemaker = pacemaker;
    }

    public boolean mayPropose(Partition partition, long governanceHeight) {
        Chain chain = partition.chain;
        return checkpoints.mayBeDue(partition, env.wallMillis(), governanceHeight)
                && checkpoints.timeFor(partition, env.wallMillis())
                        >= chain.tip().timeMillis()
                && !chain.backsCheckpoint()
                && (checkpoints.hasUnstatedRecovery(partition)
                        || env.since(timeout.timesOf(partition).leaderSince)
                                >= timeout.timesOf(partition).backOff(QUIET_MICROS));
    }

    /** A replica that is behind in the partition times its leader all the same, because liars can keep it so. */
    public void tick() {
        List<Partition> all = partitions.all();
        for (int i = 0; i < Math.min(LOOKED_AT_PER_TICK, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            if (!checkpoints.mayBeDue(partition, env.wallMillis(), partitions.governanceHeightToPropose())
                    || peers.standing() != Standing.CURRENT) {
                timeout.timesOf(partition).checkpointDueSince = Clock.NEVER;
            } else {
                onDue(partition);
            }
        }
    }

    private void onDue(Partition partition) {
        PartitionTimes times = timeout.timesOf(partition);
        if (times.checkpointDueSince == Clock.NEVER) {
            times.checkpointDueSince = env.now();
        }
        if (env.since(Math.max(times.checkpointDueSince, times.leaderSince)) >= allowedMicros(partition)) {
            pacemaker.complain(partition);
        } else if (partition.needsRenewal()) {
            pacemaker.renew(partition);
        }
        if (partition.mayPropose()) {
            partition.markChanged();
        }
    }

    /**
     * A leader that made no checkpoints would fill every disk. The margin keeps a fast clock from blaming it. After that it has the
     * same timeout as for a slice, or slow nodes would depose each other in every partition at once.
     */
    private long allowedMicros(Partition partition) {
        long marginMicros = QUIET_MICROS + 4 * partition.chain.retention().clockSlackMillis() * 1000;
        if (checkpoints.isCalledFor(partition, env.wallMillis(), partitions.governanceHeightToPropose())) {
            // No clock says when it is due. Until it is made, retired keys count for something, or a topic or a
            // partition cannot be used.
            if (!peers.isFit(partition.leader())) {
                return 0;
            }
            PartitionTimes times = timeout.timesOf(partition);
            boolean isInherited = times.isFromBeforeThisLeader(times.checkpointDueSince);
            marginMicros = Math.min(marginMicros, isInherited ? INHERITED_MICROS : CALLED_FOR_MICROS);
        }
        return timeout.timesOf(partition).backOff(marginMicros) + 2 * timeout.microsFor(partition);
    }
}
