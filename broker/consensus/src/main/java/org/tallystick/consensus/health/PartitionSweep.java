package org.tallystick.consensus.health;

import java.util.List;
import java.util.function.Predicate;
import org.tallystick.consensus.core.Partition;

/** One pass over all partitions, which may be spread over many turns. */
final class PartitionSweep {
    private final List<Partition> partitions;
    private int next = Integer.MAX_VALUE;

    /** @param partitions it may grow meanwhile */
    PartitionSweep(List<Partition> partitions) {
        this.partitions = partitions;
    }

    /** Begins again at the first partition. */
    void restart() {
        next = 0;
    }

    boolean isUnderWay() {
        return next != Integer.MAX_VALUE;
    }

    /** Goes on until the visitor has returned true for so many partitions, or has seen the last. Returns for how many it has. */
    int advance(int most, Predicate<Partition> visitor) {
        int count = 0;
        for (; count < most && next < partitions.size(); next++) {
            count += visitor.test(partitions.get(next)) ? 1 : 0;
        }
        next = next < partitions.size() ? next : Integer.MAX_VALUE;
        return count;
    }
}
