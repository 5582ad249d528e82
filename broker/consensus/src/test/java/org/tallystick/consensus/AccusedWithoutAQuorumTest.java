package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.ledger.wire.Standing;

/** Two liars cast no votes while an honest member's store is full. So a batch that an honest leader has proposed is stuck. */
class AccusedWithoutAQuorumTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int HOME = 3;
    private static final int SLOW = 6;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final List<MemoryGroup.Host> liars = group.hosts.subList(0, 2);
    private long accused;

    AccusedWithoutAQuorumTest() {
        group.createPartitions(MEMBERS);
        group.runFor(2_000 * MILLISECOND);
        group.hosts
                .subList(LEADER, MEMBERS)
                .forEach(honest -> honest.sends = message -> {
                    accused |=
                            message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
                    return true;
                });
    }

    @Test
    void theLeaderIsNotAccusedWhileTheLiarsSayThatTheyAreFit() {
        withholdVotes(true);

        assertThatTheLeaderIsNotAccused();
    }

    @Test
    void norWhileTheySayThatTheyAreNot() {
        withholdVotes(false);

        assertThatTheLeaderIsNotAccused();
    }

    private void withholdVotes(boolean sayFit) {
        liars.forEach(liar -> liar.reaches = (to, message) -> {
            if (message instanceof Heartbeat beat) {
                liar.deliver(to, saying(beat, sayFit));
            }
            return !(message instanceof Heartbeat || message instanceof Envelope);
        });
    }

    private static Heartbeat saying(Heartbeat beat, boolean isFit) {
        return new Heartbeat(
                beat.boot(), beat.number(), isFit, beat.wantsSurvey(), beat.survey(), beat.opinion(), beat.heights());
    }

    private void assertThatTheLeaderIsNotAccused() {
        MemoryGroup.Host slow = group.hosts.get(SLOW);
        MemoryGroup.Host home = group.hosts.get(HOME);
        group.runFor(2_000 * MILLISECOND);
        slow.replica.setStoreFull(true);
        group.runUntil(() -> slow.replica.status().standing() == Standing.CATCHING_UP);

        home.submit(group.firstSlices(HOME, LEADER, IntStream.of(0), new byte[1]));
        group.runFor(800 * MILLISECOND);
        assertThat(home.height(LEADER)).isZero();
        slow.replica.setStoreFull(false);
        group.runUntil(() -> home.height(LEADER) == 1);

        assertThat(accused >> LEADER & 1).as("accusations of the leader").isZero();
    }
}
