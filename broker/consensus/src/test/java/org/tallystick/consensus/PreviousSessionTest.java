package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.wire.Refusal;

/** A slice names the session that it follows. So of two for one number, the one with the higher session may be the useless one. */
class PreviousSessionTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int HOME = 3;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private long accused;

    PreviousSessionTest() {
        group.createPartitions(MEMBERS);
        group.runFor(2_000 * MILLISECOND);
        group.hosts.forEach(host -> host.sends = message -> {
            accused |= message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
            return true;
        });
    }

    @Test
    void aSliceThatNamesAnotherSessionIsRefusedAsAGap() {
        submit(HOME, 5, 0, 0);
        submit(HOME, 9, 8, 1);

        group.runUntil(() -> !home.refusals.isEmpty());

        assertThat(home.refusals).containsExactly(Refusal.SEQUENCE_GAP);
        assertThat(home.nextOffset(LEADER)).isEqualTo(1);
        assertThat(accused).isZero();
    }

    @Test
    void itKeepsNoSliceOutThatWouldFollowWhicheverComesFirst() {
        submit(HOME, 5, 0, 0);
        submit(LEADER, 9, 9, 1);
        submit(HOME, 5, 5, 2);
        submit(LEADER, 9, 9, 2);

        submit(HOME, 5, 5, 1);

        assertThat(home.nextOffset(LEADER)).isEqualTo(3);
    }

    /** The leader gets both before either's turn, and keeps the wrong one. */
    @Test
    void anAppCannotHaveALeaderAccusedWithIt() {
        submit(LEADER, 9, 9, 1);
        submit(HOME, 5, 5, 1);
        submit(HOME, 5, 0, 0);

        group.runUntil(() -> home.nextOffset(LEADER) == 2);
        group.runFor(500 * MILLISECOND);

        assertThat(accused).isZero();
    }

    private void submit(int to, long session, long previousSession, long sequence) {
        group.submit(to, session, previousSession, sequence, List.of(LEADER), new byte[1]);
        group.runFor(50 * MILLISECOND);
    }
}
