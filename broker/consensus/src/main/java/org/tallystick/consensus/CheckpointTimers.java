package org.tallystick.consensus;

import java.util.List;
import java.util.Objects;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.wire.Standing;

/** Sees to it that each partition's checkpoints are made when due. A partition with nothing to cover, trim or remove has none, but for
 * one after each change of the group's keys: its seal. */
final class CheckpointTimers {

    private static final int LOOKED_AT_PER_TICK = 512;
    /** If a checkpoint is what brought the last leader down, as a bad clock could, records go first for this long, if any may. */
    private static final long QUIET_MICROS = 3_000_000;

    private static final long CALLED_FOR_MICROS = 10_000_000;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;
    private final LeaderTimeout leaderTimeout;
    private final CatchUp catchUp;
    private final ViewChanges viewChanges;
    private int cursor;

    CheckpointTimers(
            Context context,
            Partitions partitions,
            Peers peers,
            LeaderTimeout leaderTimeout,
            CatchUp catchUp,
            ViewChanges viewChanges) {
        this.context = context;
        this.partitions = partitions;
        this.peers = peers;
        this.leaderTimeout = leaderTimeout;
        this.catchUp = catchUp;
        this.viewChanges = viewChanges;
    }

    /** True if the governance log calls for a checkpoint, whatever the time: a seal, or one that states new topics or a recovery. */
    private static boolean isCalledFor(Context context, Partition partition, long governanceHeight) {
        return (!partition.hasRekeyCheckpoint() && context.epochs.rekeyHeight() <= governanceHeight)
                || partition.hasUnstatedPlacements(governanceHeight)
                || partition.hasUnstatedRecovery();
    }

    static boolean mayPropose(Context context, Partition partition, long governanceHeight) {
        Chain chain = partition.chain;
        return (context.wallMillis >= chain.checkpointDueAtMillis()
                        || isCalledFor(context, partition, governanceHeight)
                        || chain.sequences().hasEndedRows(governanceHeight))
                && context.wallMillis >= chain.tip().timeMillis()
                && !chain.backsCheckpoint()
                && (partition.hasUnstatedRecovery()
                        || context.since(partition.partitionTimes.leaderSince)
                                >= partition.partitionTimes.backOff(QUIET_MICROS));
    }

    /** A voter's own clock must agree, because a false date could expire a whole log. */
    static boolean isValid(Context context, Partition partition, Batch batch, long clockMillis, long settledHeight) {
        long height = batch.header().governanceHeight();
        Retention retention = partition.retentionAt(height);
        long time = batch.header().timeMillis();

        return Math.abs(time - clockMillis) <= retention.clockSlackMillis()
                // Or a leader could go on trimming by a retention that has been lengthened.
                && retention.equals(partition.retentionAt(Math.max(height, settledHeight)))
                && Objects.requireNonNull(batch.checkpoint()).equals(partition.checkpointAt(time, height));
    }

    void tick() {
        List<Partition> all = partitions.all();
        for (int i = 0; i < Math.min(LOOKED_AT_PER_TICK, all.size()); i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            if ((context.wallMillis < partition.chain.checkpointDueAtMillis()
                            && !isCalledFor(partition)
                            && !partition.chain.sequences().hasEndedRows(partitions.governanceHeightToPropose()))
                    || peers.standing() != Standing.CURRENT
                    || catchUp.isBehind(partition)) {
                partition.partitionTimes.checkpointDueSince = Context.NEVER;
            } else {
                onDue(partition);
            }
        }
    }

    private boolean isCalledFor(Partition partition) {
        return isCalledFor(context, partition, partitions.governanceHeightToPropose());
    }

    private void onDue(Partition partition) {
        PartitionTimes partitionTimes = partition.partitionTimes;
        if (partitionTimes.checkpointDueSince == Context.NEVER) {
            partitionTimes.checkpointDueSince = context.now;
        }
        if (context.since(Math.max(partitionTimes.checkpointDueSince, partitionTimes.leaderSince))
                >= allowedMicros(partition)) {
            viewChanges.complain(partition);
        } else if (partition.needsRenewal()) {
            viewChanges.renew(partition);
        }
        if (partition.mayPropose) {
            partition.markChanged();
        }
    }

    /**
     * A leader that made no checkpoints would fill every disk. The margin keeps a fast clock from blaming it. After that it has the
     * same timeout as for a slice, or slow nodes would depose each other in every partition at once.
     */
    private long allowedMicros(Partition partition) {
        long marginMicros = QUIET_MICROS + 4 * partition.chain.retention().clockSlackMillis() * 1000;
        if (isCalledFor(partition)) {
            // No clock says when it is due. Until it is made, retired keys count for something or a topic cannot be
            // used.
            if (!peers.isFit(partition.leader())) {
                return 0;
            }
            marginMicros = Math.min(marginMicros, CALLED_FOR_MICROS);
        }
        return partition.partitionTimes.backOff(marginMicros) + 2 * leaderTimeout.microsFor(partition);
    }
}
