package org.tallystick.client.positions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GroupAssignmentTest {
    @Test
    void whoeverComesAndGoesNoPartitionIsListedTwiceAndAllEndUpShared() {
        var random = new Random(1);
        GroupAssignment assignment = GroupAssignment.decode(null);
        int partitions = 1;
        for (int round = 0; round < 500; round++) {
            long subscriber = random.nextInt(GroupAssignment.MAX_SUBSCRIBERS);
            partitions += random.nextInt(10) == 0 ? 1 : 0;
            assignment = random.nextBoolean()
                    ? assignment.without(entry -> entry.subscriber() == subscriber)
                    : beat(assignment, subscriber, partitions);
            if (round % 10 == 0 && !assignment.entries().isEmpty()) {
                for (int pass = 0; pass < 3; pass++) {
                    for (GroupAssignment.Entry entry : assignment.entries()) {
                        assignment = beat(assignment, entry.subscriber(), partitions);
                    }
                }
                IntSummaryStatistics counts = assignment.entries().stream()
                        .mapToInt(entry -> entry.partitions().cardinality())
                        .summaryStatistics();
                assertThat(counts.getSum()).isEqualTo(partitions);
                assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
            }
        }
    }

    @Test
    void aLoneReadersEntryAlsoHoldsThePartitionsThatAreAddedLater() {
        GroupAssignment lone =
                GroupAssignment.decode(GroupAssignment.ofALoneReader(1, 1).encode());

        assertThat(beat(lone, 1, 4).partitionsOf(1).stream()).isEmpty();
    }

    @Test
    void aNewcomerGetsNothingUntilTheHolderLetsGo() {
        GroupAssignment both = beat(beat(GroupAssignment.decode(null), 1, 5), 2, 5);
        assertThat(both.partitionsOf(2).stream()).isEmpty();

        GroupAssignment shared = beat(beat(both, 1, 5), 2, 5);
        assertThat(shared.partitionsOf(1).stream()).containsExactly(0, 1, 2);
        assertThat(shared.partitionsOf(2).stream()).containsExactly(3, 4);
    }

    @Test
    void oneThatHasNotHeardOfNewPartitionsTakesNoneOfThem() {
        GroupAssignment grown = beat(beat(GroupAssignment.decode(null), 1, 2), 2, 8);

        assertThat(beat(grown, 1, 2).partitionsOf(1).stream()).containsExactly(0, 1);
    }

    private static GroupAssignment beat(GroupAssignment before, long subscriber, int partitions) {
        var kept = new BitSet();
        before.partitionsOf(subscriber).stream()
                .limit(before.shareOf(subscriber))
                .forEach(kept::set);
        GroupAssignment after = GroupAssignment.decode(
                before.renewedBy(subscriber, 1, kept, partitions).encode());
        assertThat(after.entries().stream().flatMapToInt(entry -> entry.partitions().stream()))
                .doesNotHaveDuplicates();
        return after;
    }
}
