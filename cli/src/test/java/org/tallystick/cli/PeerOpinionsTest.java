package org.tallystick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.MemberStatus;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;

class PeerOpinionsTest {
    private static final String REJECTED = "peers.messages-rejected.0";

    @Test
    void twoLiarsCannotConvictAMemberEvenWithTheirNodesInOtherGroups() {
        PeerOpinions peerOpinions = about(says(0, 1, REJECTED), says(0, 2, REJECTED), says(1, 1, REJECTED));

        assertThat(peerOpinions.conduct()).isEqualTo("accused");
        assertThat(peerOpinions.remarks(true).getFirst()).contains("m1, m2. So few could be lying");
    }

    @Test
    void norCanSoFewCallItsConductGood() {
        assertThat(about(new MemberStatus(0, 1, "m1", null), says(1, 1, "x")).conduct())
                .isEqualTo("?");
        assertThat(about(says(0, 1, "x"), says(0, 2, "x")).conduct()).isEqualTo("?");
        assertThat(about(says(0, 1, "x"), says(0, 2, "x"), says(0, 3, "x")).conduct())
                .isEqualTo("ok");
    }

    @Test
    void threeWitnessesCan() {
        assertThat(about(says(0, 1, REJECTED), says(0, 2, REJECTED), says(0, 3, "peers.equivocations.0"))
                        .conduct())
                .isEqualTo("MISBEHAVED");
    }

    @Test
    void aMemberThatOnlyItsPeersCanReachIsToldApartFromOneThatIsDown() {
        assertThat(about(says(0, 1, "x"), says(0, 2, "x")).remarks(false)).isEmpty();
        assertThat(about(says(0, 1, "x"), says(0, 2, "x"), says(0, 3, "x"))
                        .remarks(false)
                        .getFirst())
                .contains("client port");
    }

    /** OUT-12. */
    @Test
    void aMemberIsLateIfMoreThanFWaitForItsVotes() {
        String trailing = "peers.trailing.0";
        assertThat(about(says(0, 1, trailing), says(0, 2, trailing), says(0, 3, "x"))
                        .findItLate())
                .isFalse();

        PeerOpinions three = about(says(0, 1, trailing), says(0, 2, trailing), says(0, 3, trailing));
        assertThat(three.findItLate()).isTrue();
        assertThat(three.areAgainstIt()).isTrue();
        assertThat(three.remarks(true)).singleElement().asString().contains("not a member to spare");
    }

    private static PeerOpinions about(MemberStatus... others) {
        return PeerOpinions.about(new MemberStatus(0, 0, "m0", null), List.of(others), 2);
    }

    private static MemberStatus says(int group, int member, String counter) {
        var status = new NodeStatus(
                Standing.CURRENT, 1, 0, 0, 0, 0, 0, 0, 0, List.of(true), List.of(), Map.of(counter, 1L), Map.of());
        return new MemberStatus(group, member, "m" + member, status);
    }
}
