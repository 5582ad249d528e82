package org.tallystick.consensus;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.rules.Sequences;

/**
 * How much one member's apps have used of their budgets of publisher IDs, in the partitions that this node hosts.
 *
 * @param fullestPercent in the partition where it is most. One app is refused from 50 on, if it has all of them
 */
public record PublisherIdsInUse(long rows, long budget, long fullestPercent) {
    /** By member. */
    static List<PublisherIdsInUse> in(List<Partition> partitions, int members) {
        long[] rows = new long[members];
        long[] fullest = new long[members];
        long[] budgets = new long[members];
        for (Partition partition : partitions) {
            Sequences sequences = partition.chain.sequences();
            for (int member = 0; member < members; member++) {
                int budget = sequences.budgetAt(member, Long.MAX_VALUE);
                budgets[member] += budget;
                int held = sequences.rowsHeldFor(member);
                rows[member] += held;
                fullest[member] = Math.max(fullest[member], 100L * held / budget);
            }
        }
        return IntStream.range(0, members)
                .mapToObj(member -> new PublisherIdsInUse(rows[member], budgets[member], fullest[member]))
                .toList();
    }
}
