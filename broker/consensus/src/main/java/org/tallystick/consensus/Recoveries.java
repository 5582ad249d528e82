package org.tallystick.consensus;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.RecoveryBases;
import org.tallystick.ledger.wire.Standing;

/**
 * A running replica's part in a recovery beyond f. The operator enacts one on the stopped node. From then on the replica is in
 * the recovery's views, and stays silent in each partition until it holds the base. docs/protocol.md has the argument.
 */
final class Recoveries {
    private static final int QUERIES_PER_STEP = 256;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;

    /** By member, a later recovery that it says it has enacted. */
    private final Map<Integer, RecoveryBases> claimed = new TreeMap<>();

    /** The partitions that lack their base, in the order in which to ask for it, each with the place of the peer to ask. */
    private final LinkedHashMap<Partition, Integer> lacking = new LinkedHashMap<>();

    Recoveries(Context context, Partitions partitions, Peers peers) {
        this.context = context;
        this.partitions = partitions;
        this.peers = peers;
        if (context.recovery.isHalted()) {
            context.effects.note("This node has reported for recovery " + context.recovery.reportedFor()
                    + ". It serves what it holds, and takes no other part until `tally recover enact` has been run on its"
                    + " data. See docs/recovery.md.");
        }
    }

    /** A node that missed a recovery, or has lost its disk since, takes it from f + 1 peers, one of which is honest. */
    void onSurvey(int member, RecoveryBases theirs) {
        if (theirs.number() <= context.recovery.enacted().number()) {
            return;
        }
        claimed.put(member, theirs);
        if (Collections.frequency(claimed.values(), theirs) > context.seat.maxFaulty()) {
            claimed.values().removeIf(other -> other.number() <= theirs.number());
            follow(theirs);
        }
    }

    private void follow(RecoveryBases recovery) {
        context.recovery = context.recovery.withEnacted(recovery);
        context.groupCommit.record(context.recovery);
        context.effects.recoveryLearned(recovery);
        context.effects.note("This node has learned of recovery " + recovery.number() + " from its peers.");
        for (Partition partition : partitions.all()) {
            if (partition.holdsLostBatches()) {
                context.effects.note(
                        "In partition ID " + partition.id + " this node holds certified batches that recovery "
                                + recovery.number()
                                + " gave up, so it cannot follow the others there. Stop it, keep its data folder"
                                + " as the only copy of those batches, and start it with an empty one.");
            }
            partition.followRecovery();
            partition.markChanged();
        }
    }

    /** Call after each change to the partition. */
    void speakIfCovered(Partition partition) {
        if (!partition.lacksRecoveryBase) {
            return;
        }
        if (partition.holdsRecoveryBase()) {
            partition.lacksRecoveryBase = false;
            partition.hasStuckSlots = true;
            lacking.remove(partition);
        } else if (partition.holdsLostBatches()) {
            lacking.remove(partition);
        } else {
            lacking.putIfAbsent(partition, partition.id % peers.others().size());
        }
    }

    /** Catching up brings only certified batches, and a base may lie above those. So the peers are asked for their locks, in turn. */
    void step() {
        int due = peers.standing() == Standing.CURRENT ? Math.min(lacking.size(), QUERIES_PER_STEP) : 0;
        for (int i = 0; i < due; i++) {
            Map.Entry<Partition, Integer> next = Objects.requireNonNull(lacking.pollFirstEntry());
            Partition partition = next.getKey();
            lacking.put(partition, (next.getValue() + 1) % peers.others().size());
            Peer asked = peers.others().get(next.getValue());
            context.effects.send(asked.member, new LockQuery(new Height(partition.id, partition.certifiedHeight())));
        }
    }
}
