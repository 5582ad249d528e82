package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Proposal;

/** Times here are simulated. A checkpoint falls due a minute after a partition's first message. */
class RoutineCheckpointsTest {
    private static final int MEMBERS = 7;
    private static final int PARTITIONS = 20 * MEMBERS;
    private static final List<Integer> ALL =
            IntStream.rangeClosed(1, PARTITIONS).boxed().toList();
    private static final List<Integer> BUSY =
            IntStream.rangeClosed(PARTITIONS + 1, PARTITIONS + MEMBERS).boxed().toList();
    private static final long SECOND = 1_000_000;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);

    RoutineCheckpointsTest() {
        group.createPartitions(PARTITIONS + MEMBERS);
    }

    @Test
    void inAQuietGroupTheyShareTheirSyncs() {
        for (int partition : ALL) {
            group.submit(0, 0, 0, List.of(partition), new byte[1]);
            group.runFor(SECOND / 50);
        }
        group.runFor(SECOND);
        group.flushes = 0;
        group.runFor(60 * SECOND - SECOND / 4);

        assertThat(ALL).allMatch(this::hasItsCheckpoint);
        // They fall due over three seconds, and go twice a second.
        assertThat(group.flushes / MEMBERS).isLessThanOrEqualTo(7 * 7);
    }

    @Test
    void inABusyGroupAFewRideWithEachProposal() {
        group.submit(0, 0, 0, ALL, new byte[1]);
        group.runFor(59 * SECOND);
        var bundleSizes = new ArrayList<Integer>();
        group.hosts.forEach(host -> host.sends = message -> !(message instanceof Proposal proposal)
                || bundleSizes.add(proposal.entries().size()));
        for (int sequence = 0; sequence < 300; sequence++) {
            group.submit(0, 0, sequence, BUSY, new byte[1]);
            group.runFor(SECOND / 200);
        }

        assertThat(ALL).allMatch(this::hasItsCheckpoint);
        assertThat(bundleSizes).allMatch(size -> size <= 3);
    }

    private boolean hasItsCheckpoint(int partition) {
        return group.hosts.getFirst().height(partition) == 2;
    }
}
