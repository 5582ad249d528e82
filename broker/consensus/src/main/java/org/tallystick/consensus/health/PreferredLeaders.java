package org.tallystick.consensus.health;

import java.util.List;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.env.Environment;

/** Returns partitions to their first-choice leader, a few at a time, once it has been well for a while. */
public final class PreferredLeaders {
    private static final int LOOKED_AT_PER_STEP = 512;
    private static final int HANDED_PER_STEP = 4;

    private final Environment env;
    private final Partitions partitions;
    private final Peers peers;
    private final Pacemaker pacemaker;
    private int cursor;

    public PreferredLeaders(Environment env, Partitions partitions, Peers peers, Pacemaker pacemaker) {
        this.env = env;
        this.partitions = partitions;
        this.peers = peers;
        this.pacemaker = pacemaker;
    }

    public void step() {
        List<Partition> all = partitions.all();
        int members = env.seat().size();
        int handed = 0;
        for (int i = 0; i < Math.min(LOOKED_AT_PER_STEP, all.size()) && handed < HANDED_PER_STEP; i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            long turn = partition.view() % members;
            if (turn != 0
                    && partition.isLeader()
                    && partition.isStarted()
                    // The first choice may have lost it for making no checkpoints.
                    && env.wallMillis() < partition.chain.checkpointDueAtMillis()
                    && peers.hasServedProbation(partition.leaderOf(0))) {
                pacemaker.plan(partition, partition.view() - turn + members);
                handed++;
            }
        }
    }
}
