package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.DiskSpace;

/** Every replica counts as voters only those members that could vote for a batch. */
class VotersTest {
    private static final long SECOND = 1_000_000;

    private final MemoryGroup group = new MemoryGroup(7);

    @Test
    void aMemberWithAFullDiskOrAWrongClockIsNoVoterUntilThatIsMended() {
        group.createPartitions(1);
        group.hosts.get(5).replica.setDiskSpace(DiskSpace.EXHAUSTED);
        group.hosts.get(6).clockErrorMillis = -120_000;
        group.hosts.get(4).clockErrorMillis = 20_000;
        group.runFor(3 * SECOND);

        assertThat(group.hosts)
                .allSatisfy(host -> assertThat(host.replica.status().voting())
                        .containsExactly(true, true, true, true, true, false, false));

        group.hosts.get(5).replica.setDiskSpace(DiskSpace.ENOUGH);
        group.hosts.get(6).clockErrorMillis = 0;
        group.runFor(3 * SECOND);

        assertThat(group.hosts)
                .allSatisfy(host -> assertThat(host.replica.status().voters()).isEqualTo(7));
    }
}
