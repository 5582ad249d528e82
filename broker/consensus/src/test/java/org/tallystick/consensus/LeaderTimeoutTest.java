package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.RecoveredState;

class LeaderTimeoutTest {
    @Test
    void theTimeThatSlicesWaitForRenewalsCountsAsTheUsualDelay() {
        var group = new MemoryGroup(7);
        group.createPartitions(7);
        MemoryGroup.Host host = group.hosts.getFirst();
        var context = new Context(host.seat, Tuning.DEFAULT, 1, 0, host);
        var partitions = new Partitions(context, RecoveredState.EMPTY);
        partitions.applyGovernance(
                Objects.requireNonNull(host.log.get(0)).getFirst().first());
        var leaderTimeout = new LeaderTimeout(context, new Accusations(context), false);
        leaderTimeout.update();

        context.now = 450_000;
        for (Partition partition : partitions.all()) {
            partition.enter(7);
            leaderTimeout.onCertified(partition, 0, false);
        }
        leaderTimeout.update();

        assertThat(leaderTimeout.micros()).isEqualTo(2 * context.now);
    }
}
