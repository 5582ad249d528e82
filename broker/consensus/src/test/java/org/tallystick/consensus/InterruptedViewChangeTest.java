package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/** A power cut loses the ViewChanges that a leader has gathered, and those who sent them are already in its view. */
class InterruptedViewChangeTest {
    private static final int MEMBERS = 7;
    private static final int PARTITION = 1;

    @Test
    void aRenewalThatAPowerCutInterruptedIsFinishedWithoutATimeout() {
        var group = new MemoryGroup(MEMBERS);
        group.createPartitions(1);
        int leader = LeaderSchedule.leader(PARTITION, 0, MEMBERS);
        // The leader and two others are too few to start the view that the other four have entered.
        for (int i = 0; i < MEMBERS; i++) {
            group.restartInView((leader + i) % MEMBERS, PARTITION, i < 3 ? 0 : MEMBERS, null);
        }
        group.runUntil(() ->
                group.hosts.stream().allMatch(host -> host.replica.status().standing() == Standing.CURRENT));

        group.submit(leader, 0, 0, List.of(PARTITION), new byte[1]);
        long tookMicros = group.runUntil(() -> group.hosts.stream().allMatch(host -> host.height(PARTITION) > 0));

        assertThat(tookMicros).isLessThan(Tuning.DEFAULT.minPatienceMicros());
    }
}
