package org.tallystick.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.simulator.world.SimulatedMembers;

/** Of ten founders, six have left and their keys have leaked. Seat 6 lies too. Generation g cast its last vote on date g. */
class HonestMembersTest {
    private final HonestMembers members = new HonestMembers(SimulatedMembers.of(10, 1, 1));

    @BeforeEach
    void shrinkToFour() {
        IntStream.range(0, 6).forEach(leaver -> {
            members.onVote((long) leaver << 32, leaver);
            members.vacate(leaver);
            members.addLiar(leaver);
        });
        members.addLiar(6);
    }

    @Test
    void whatCameAfterTheLastLeaveTakesAQuorumOfThoseThatStay() {
        assertThat(members.isQuorumWithLiarsAfter(6, seat -> seat == 9)).isFalse();
        assertThat(members.isQuorumWithLiarsAfter(6, seat -> seat >= 8)).isTrue();
    }

    @Test
    void anEarlierGenerationCountsAsLongAsItVoted() {
        members.onVote(0, 7);

        assertThat(members.isQuorumWithLiarsAfter(7, seat -> seat == 9)).isTrue();
        assertThat(members.isQuorumWithLiarsAfter(8, seat -> seat == 9)).isFalse();
    }

    @Test
    void neitherALiarNorAVacantSeatCountsTwice() {
        assertThat(members.isQuorumWithLiarsAfter(6, seat -> seat <= 7)).isFalse();
    }
}
