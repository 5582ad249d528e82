package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Relay;

/** What a replica passes on for a peer takes up its own share of the leader's memory, which its clients need (P9). */
class PassedOnSlicesTest {
    private static final long MILLISECOND = 1_000;
    private static final int HOME = 0;
    private static final int LEADER = 1;
    private static final int LIAR = 6;
    private static final int PARTITION = 1;
    private static final int PIPELINE = 30;

    /**
     * The liar has the home pass on a run of large slices, and has a rival of the first logged, which leaves the rest behind a gap. Then
     * it replaces them at the home with tiny ones, so that it seems to have little waiting there, and begins again.
     */
    private static void fillTheHomesShareAtTheLeader(MemoryGroup group) {
        MemoryGroup.Host liar = group.hosts.get(LIAR);
        for (int round = 0; round < 12; round++) {
            MemoryGroup.App app = group.newApp(LIAR, "app-" + round);
            liar.deliver(LEADER, new Relay(List.of(app.slice(PARTITION, 0, records(2, 1)))));
            liar.deliver(
                    HOME,
                    new Relay(List.of(app.slice(PARTITION, 0, records(1, 1)), app.slice(PARTITION, 1, records(2, 1)))));
            for (int sequence = 3; sequence < 11; sequence++) {
                liar.deliver(HOME, new Relay(List.of(app.slice(PARTITION, sequence, records(1, 500_000)))));
            }
            group.runFor(20 * MILLISECOND);
            for (int sequence = 3; sequence < 11; sequence++) {
                liar.deliver(HOME, new Relay(List.of(app.slice(PARTITION, sequence, records(1, 1))), true));
            }
            group.runFor(5 * MILLISECOND);
        }
    }

    private static List<byte[]> records(int count, int bytes) {
        return Collections.nCopies(count, new byte[bytes]);
    }

    private static long timeToPublishAPipeline(MemoryGroup group) {
        MemoryGroup.Host home = group.hosts.get(HOME);
        long before = home.nextOffset(PARTITION);
        for (int sequence = 0; sequence < PIPELINE; sequence++) {
            group.submit(HOME, 0, sequence, List.of(PARTITION), new byte[1]);
        }
        return group.runUntil(() -> home.nextOffset(PARTITION) >= before + PIPELINE);
    }

    @Test
    void aLiarCannotUseUpAHomesShareAtTheLeaderWithSlicesThatTheHomePassesOn() {
        var group = new MemoryGroup(7);
        group.createPartitions(1);
        var control = new MemoryGroup(7);
        control.createPartitions(1);
        long undisturbed = timeToPublishAPipeline(control);

        fillTheHomesShareAtTheLeader(group);

        assertThat(timeToPublishAPipeline(group)).isLessThanOrEqualTo(2 * undisturbed);
    }
}
