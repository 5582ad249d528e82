package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;

/** A node can be current, and yet too far behind in a partition for another member to stop. Its readiness goes by this count. */
class FarBehindTest {
    private static final long SECOND = 1_000_000;
    private static final int BEHIND = 6;

    private final MemoryGroup group = new MemoryGroup(7);
    private final Replica replica = group.hosts.get(BEHIND).replica;
    private long sequence;

    @Test
    void aNodeKnowsForAsLongAsItIsSecondsBehind() {
        group.createPartitions(2);
        publishFor(5);
        assertThat(replica.gauges().partitionsFarBehind()).isZero();

        group.hosts.forEach(host -> host.reaches =
                (to, message) -> to != BEHIND || !(message instanceof Proposal || message instanceof HistoryReply));
        publishFor(5);
        assertThat(replica.gauges().partitionsFarBehind()).isEqualTo(1);

        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        publishFor(5);
        assertThat(replica.gauges().partitionsFarBehind()).isZero();
    }

    private void publishFor(int seconds) {
        for (int i = 0; i < 4 * seconds; i++) {
            group.submit(0, 0, sequence++, List.of(1), new byte[1]);
            group.runFor(SECOND / 4);
        }
    }
}
