package org.tallystick.consensus;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tallystick.consensus.core.Partition;

/**
 * Who leads each hosted partition, for operators. It is flat, so that the replica's thread makes it in one quick pass.
 *
 * @param partitions their IDs, rising
 * @param leaders the member for each of them
 * @param leaderless the IDs of those that have work and wait for a new leader
 */
public record Leadership(int[] partitions, int[] leaders, int[] leaderless) {
    static Leadership of(List<Partition> all, Predicate<Partition> awaitsLeader) {
        int[] partitions = new int[all.size()];
        int[] leaders = new int[all.size()];
        var leaderless = IntStream.builder();
        for (int i = 0; i < partitions.length; i++) {
            Partition partition = all.get(i);
            partitions[i] = partition.id;
            leaders[i] = partition.leader();
            if (awaitsLeader.test(partition)) {
                leaderless.add(partition.id);
            }
        }
        return new Leadership(partitions, leaders, leaderless.build().toArray());
    }
}
