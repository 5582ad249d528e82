package org.tallystick.consensus;

import java.util.List;

/** Returns partitions to their first-choice leader, a few at a time, once it has been well for a while. */
final class PreferredLeaders {
    private static final int LOOKED_AT_PER_STEP = 512;
    private static final int HANDED_PER_STEP = 4;

    private final Context context;
    private final Partitions partitions;
    private final Peers peers;
    private final ViewChanges viewChanges;
    private int cursor;

    PreferredLeaders(Context context, Partitions partitions, Peers peers, ViewChanges viewChanges) {
        this.context = context;
        this.partitions = partitions;
        this.peers = peers;
        this.viewChanges = viewChanges;
    }

    void step() {
        List<Partition> all = partitions.all();
        int members = context.seat.size();
        int handed = 0;
        for (int i = 0; i < Math.min(LOOKED_AT_PER_STEP, all.size()) && handed < HANDED_PER_STEP; i++) {
            cursor = (cursor + 1) % all.size();
            Partition partition = all.get(cursor);
            long turn = partition.view() % members;
            if (turn != 0
                    && partition.leader() == context.self()
                    && partition.isStarted()
                    // The first choice may have lost it for making no checkpoints.
                    && context.wallMillis < partition.chain.checkpointDueAtMillis()
                    && peers.hasServedProbation(partition.leaderOf(0))) {
                viewChanges.plan(partition, partition.view() - turn + members);
                handed++;
            }
        }
    }
}
