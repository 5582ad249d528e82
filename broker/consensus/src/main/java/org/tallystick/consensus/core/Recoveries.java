package org.tallystick.consensus.core;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.tallystick.consensus.env.Effects;
import org.tallystick.consensus.message.RecoveryBases;

/**
 * A running replica's part in a recovery beyond f. The operator enacts one on the stopped node. From then on the replica is in
 * the recovery's views, and stays silent in each partition until it holds the base. docs/reference/protocol.md has the argument.
 */
final class Recoveries {
    private final Partitions partitions;
    private final Partition.Shared shared;
    private final Effects effects;
    /** By member, a later recovery that it says it has enacted. */
    private final Map<Integer, RecoveryBases> claimed = new TreeMap<>();

    Recoveries(Partitions partitions, Partition.Shared shared, Effects effects) {
        this.partitions = partitions;
        this.shared = shared;
        this.effects = effects;
    }

    /** A node that missed a recovery, or has lost its disk since, takes it from f + 1 peers, one of which is honest. Returns true if it does so now. */
    boolean onSurvey(int member, RecoveryBases theirs) {
        if (theirs.number() <= shared.eligibility().recovery().enacted().number()) {
            return false;
        }
        claimed.put(member, theirs);
        boolean isBelieved =
                Collections.frequency(claimed.values(), theirs) > shared.seat().maxFaulty();
        if (isBelieved) {
            claimed.values().removeIf(other -> other.number() <= theirs.number());
            follow(theirs);
        }
        return isBelieved;
    }

    /** True if the member has stated, since this start, a recovery that this replica does not know. */
    boolean isAhead(int member) {
        return claimed.containsKey(member);
    }

    private void follow(RecoveryBases recovery) {
        shared.eligibility().onEnacted(recovery);
        shared.groupCommit().record(shared.eligibility().recovery());
        effects.recoveryLearned(recovery);
        effects.note("This node has learned of recovery " + recovery.number() + " from its peers.");
        for (Partition partition : partitions.all()) {
            if (partition.holdsLostBatches()) {
                effects.note("In partition ID " + partition.id + " this node holds certified batches that recovery "
                        + recovery.number()
                        + " gave up, so it cannot follow the others there. Stop it, keep its data folder"
                        + " as the only copy of those batches, and start it with an empty one.");
            }
            partition.followRecovery();
            partition.markChanged();
        }
        shared.listener().onRecovery();
    }
}
