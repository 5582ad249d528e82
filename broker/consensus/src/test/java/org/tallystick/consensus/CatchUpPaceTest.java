package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** One member returns 50 MB behind in one partition, while another partition has a trickle. The times are simulated. */
class CatchUpPaceTest {
    private static final long MILLISECOND = 1_000;
    private static final int HOME = 0;
    private static final int BULKY = 1;
    private static final int TRICKLING = 2;

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host returning = group.hosts.get(6);
    private final long missedHeight;
    private long sequence;

    CatchUpPaceTest() {
        group.createPartitions(2);
        returning.isUp = false;
        for (int i = 0; i < 100; i++) {
            group.submit(HOME, 0, i, List.of(BULKY), new byte[500_000]);
            group.runFor(30 * MILLISECOND);
        }
        missedHeight = group.hosts.get(HOME).height(BULKY);
        returning.isUp = true;
        trickle(500 * MILLISECOND);
    }

    private void trickle(long micros) {
        for (long end = group.now + micros; group.now < end; group.runFor(40 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, List.of(TRICKLING), new byte[1]);
        }
    }

    @Test
    void aReturningNodeTakesItsTimeWhileTheOthersManageWithoutIt() {
        trickle(1_500 * MILLISECOND);

        assertThat(returning.height(BULKY)).isBetween(1L, missedHeight * 2 / 3);
    }

    @Test
    void aReturningNodeHurriesOnceTheQuorumNeedsIt() {
        long trickled = group.hosts.get(HOME).height(TRICKLING);
        group.hosts.get(4).isUp = false;
        group.hosts.get(5).isUp = false;
        trickle(1_500 * MILLISECOND);

        assertThat(returning.height(BULKY)).isEqualTo(missedHeight);
        assertThat(group.hosts.get(HOME).height(TRICKLING)).isGreaterThan(trickled + 10);
    }
}
