package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Limits;

/**
 * An honest leader's window is full with a batch that is stuck. A liar gives it a slice for another partition, and then that
 * partition too. The leader shows the slice to all when it is late, and must own up that it is held up, or they accuse it.
 */
class InheritedSliceTest {
    private static final long SECOND = 1_000_000;
    private static final int LIAR = 1;
    private static final int LEADER = 2;

    private long accused;

    @Test
    void anHonestLeaderIsNotAccusedForASliceThatItShowsItself() {
        Tuning usual = Tuning.DEFAULT;
        var group = new MemoryGroup(
                7,
                new Tuning(
                        usual.paceMicros(),
                        usual.heartbeatMicros(),
                        usual.silenceMicros(),
                        usual.minPatienceMicros(),
                        usual.probationMicros(),
                        usual.clockToleranceMillis(),
                        64 * Limits.KIB));
        group.createPartitions(7);
        group.runFor(2 * SECOND);
        MemoryGroup.Host leader = group.hosts.get(LEADER);
        MemoryGroup.Host liar = group.hosts.get(LIAR);
        group.hosts.forEach(host -> host.sends = message -> {
            accused |= message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
            return true;
        });
        leader.reaches = (to, message) -> !(message instanceof Proposal)
                && !(message instanceof Relay relay
                        && (to == LIAR
                                || relay.submissions().getFirst().header().partition() == LEADER));
        leader.submit(group.firstSlices(LEADER, LEADER, IntStream.of(0), new byte[32 * Limits.KIB]));
        group.runFor(SECOND / 4);

        liar.deliver(LEADER, new Relay(group.firstSlices(LIAR, LIAR, IntStream.of(0), new byte[1]), true));
        liar.lie(new Statement.AskView(LIAR, 1, false));
        group.runFor(SECOND * 9 / 10);

        assertThat(group.hosts.getFirst().replica.viewOf(LIAR)).isPositive();
        assertThat(accused >> LEADER & 1).as("the leader is accused").isZero();
    }
}
