package org.tallystick.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.core.Partition;

class LeaderTimeoutTest {
    static LeaderTimeout timeoutOf(BareCore bare) {
        var flushes = new FlushTimer(bare, bare.core, new DiskState(7, bare.core.groupCommit()), new SendInterval(0));
        return new LeaderTimeout(bare.env, new Accusations(bare.env, bare.core.epochs()), flushes, false);
    }

    @Test
    void theTimeThatSlicesWaitForRenewalsCountsAsTheUsualDelay() {
        var bare = new BareCore(7, true);

        LeaderTimeout leaderTimeout = timeoutOf(bare);
        leaderTimeout.update();

        bare.now = 450_000;
        for (Partition partition : bare.core.partitions().all()) {
            bare.enter(partition, 7);
            leaderTimeout.timesOf(partition).onNewView(bare.env, false);
            leaderTimeout.onCertified(partition, 0, false);
        }
        leaderTimeout.update();

        assertThat(leaderTimeout.micros()).isEqualTo(2 * bare.now);
    }
}
