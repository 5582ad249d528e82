package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.CheckpointsWanted;
import org.tallystick.consensus.message.Statement;

/**
 * One honest clock is a second ahead. A liar keeps asking that node for a checkpoint at its present time, which the leader's clock
 * has not reached. The leader must hear of a request that it can meet, or that node's complaint and the liars' would depose it.
 */
class MovingWantTest {
    private static final long SECOND = 1_000_000;
    private static final long AHEAD_MILLIS = 1_000;
    private static final int PARTITION = 1;
    private static final int AHEAD = 6;
    private static final List<Integer> LIARS = List.of(4, 5);

    private final MemoryGroup group = new MemoryGroup(7);

    @Test
    void liarsCannotDeposeAnHonestLeaderWithIt() {
        group.createPartitions(1);
        group.hosts.get(AHEAD).clockErrorMillis = AHEAD_MILLIS;

        for (int i = 0; i < 4 * 140; i++) {
            var entry = new CheckpointsWanted.Entry(PARTITION, group.wallMillis() + AHEAD_MILLIS);
            group.hosts.get(LIARS.getFirst()).deliver(AHEAD, new CheckpointsWanted(List.of(entry)));
            if (i % 4 == 0) {
                LIARS.forEach(liar -> group.hosts.get(liar).lie(new Statement.AskView(PARTITION, 1, true)));
            }
            group.runFor(SECOND / 4);
        }

        assertThat(group.hosts.getFirst().replica.viewOf(PARTITION)).isZero();
    }
}
