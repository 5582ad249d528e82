package org.tallystick.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.rules.Sequences;

/**
 * How much one member's apps have used of their budgets of publisher IDs, in the partitions that this node hosts.
 *
 * @param fullestPercent in the partition where it is most. One app is refused from 50 on, if it has all of them
 */
public record PublisherIdsInUse(long rows, long budget, long fullestPercent) {
    /** Goes round the partitions in steps. To count thousands at once would hold up a whole wave. */
    public static final class Count {
        public static final int MOST_STEPS = 25;
        private static final int LEAST_STEP = 256;

        private final long[] rows;
        private final long[] fullest;
        private final long[] budgets;
        private final Consumer<List<PublisherIdsInUse>> whenDone;
        private int next;

        /** @param whenDone gets each result, by member */
        public Count(int members, Consumer<List<PublisherIdsInUse>> whenDone) {
            this.whenDone = whenDone;
            rows = new long[members];
            fullest = new long[members];
            budgets = new long[members];
        }

        void goOn(List<Partition> partitions) {
            int step = Math.max(LEAST_STEP, Math.ceilDiv(partitions.size(), MOST_STEPS));
            for (int end = Math.min(partitions.size(), next + step); next < end; next++) {
                add(partitions.get(next).chain.sequences());
            }
            if (next == partitions.size()) {
                whenDone.accept(IntStream.range(0, rows.length)
                        .mapToObj(member -> new PublisherIdsInUse(rows[member], budgets[member], fullest[member]))
                        .toList());
                List.of(rows, fullest, budgets).forEach(sums -> Arrays.fill(sums, 0));
                next = 0;
            }
        }

        private void add(Sequences sequences) {
            for (int member = 0; member < rows.length; member++) {
                int budget = sequences.budgetAt(member, Long.MAX_VALUE);
                budgets[member] += budget;
                int held = sequences.tableAtTip().rowsHeldFor(member);
                rows[member] += held;
                fullest[member] = Math.max(fullest[member], 100L * held / budget);
            }
        }
    }
}
