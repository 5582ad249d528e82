package org.tallystick.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallystick.ledger.roster.Group;
import org.tallystick.ledger.wire.NodeStatus;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.node.local.Founding;

class GroupHealthTest {
    private static final NodeStatus WELL = node(0, 7, 0, Map.of());
    private static final List<NodeStatus> TROUBLES = List.of(
            node(1, 7, 0, Map.of()),
            node(0, 4, 0, Map.of()),
            node(0, 7, GroupHealth.HALTED_MILLIS, Map.of()),
            node(0, 7, 0, Map.of("disk.refusing", 1L)),
            node(0, 7, 0, Map.of("clock.millis", 31_000L)));

    private final Group group;

    GroupHealthTest(@TempDir Path folder) {
        group = Founding.onLoopback(folder, 7).roster().group(0);
    }

    @Test
    void anyTroubleHaltsAGroupAtThreeMembersAndNotAtTwo() {
        for (NodeStatus trouble : TROUBLES) {
            assertThat(withSome(2, trouble).isCertifying()).as("%s", trouble).isTrue();
            assertThat(withSome(2, trouble).advice()).isEmpty();
            assertThat(withSome(3, trouble).isCertifying()).as("%s", trouble).isFalse();
            assertThat(withSome(3, trouble).describe()).startsWith("HALTED");
        }
    }

    @Test
    void aHastyChangeOfTheSizeIsNotBlamedOnLostDisks() {
        NodeStatus shutOut = node(17, 0, 0, Map.of("partitions.behind-the-gate", 17L));

        assertThat(withSome(7, shutOut).advice().orElseThrow())
                .contains("The number of members has changed again", "tally recover")
                .doesNotContain("do not remember their votes");
    }

    @Test
    void nodesThatDoNotAnswerAreNotTakenForHalted() {
        for (int answers = 0; answers < 5; answers++) {
            var health = new GroupHealth(group, Collections.nCopies(answers, WELL));

            assertThat(health.isCertifying()).isFalse();
            assertThat(health.describe()).startsWith("UNKNOWN. " + answers + " of 7 nodes answer");
        }
    }

    @Test
    void itTakesMoreThanTheLiarsToSayThatTheOthersAreGone() {
        NodeStatus alone = node(0, 4, 0, Map.of());

        assertThat(new GroupHealth(group, List.of(alone, alone, WELL, WELL)).describe())
                .startsWith("UNKNOWN");
        assertThat(new GroupHealth(group, List.of(alone, alone, alone, WELL)).describe())
                .startsWith("HALTED. 4 of 7");
    }

    @Test
    void onlyForgottenVotesLeadToRecovery() {
        assertThat(TROUBLES)
                .filteredOn(
                        trouble -> withSome(3, trouble).advice().orElseThrow().contains("tally recover"))
                .containsExactly(TROUBLES.getFirst());
    }

    @Test
    void itSaysWhenTheVerdictRestsOnTheWordOfPossibleLiars() {
        assertThat(withSome(0, WELL).describe()).doesNotContain("only say so");
        assertThat(withSome(1, TROUBLES.getFirst()).describe()).contains("6 of 7", "only say so");
    }

    @Test
    void anyTroubleAtOneMemberLeavesTheVerdictToAPublish() {
        assertThat(withSome(0, WELL).needsNoLiar()).isTrue();
        assertThat(TROUBLES).noneMatch(trouble -> withSome(1, trouble).needsNoLiar());
    }

    @Test
    void nodesThatHaveOnlySteppedDownHaltNothing() {
        assertThat(withSome(3, catchingUp(Map.of(NodeStatus.STEPPED_DOWN, 1L))).isCertifying())
                .isTrue();
        assertThat(withSome(3, catchingUp(Map.of())).isCertifying()).isFalse();
    }

    @Test
    void aNodeWhoseSyncHangsDoesNotVoteThoughItIsCurrent() {
        NodeStatus hung = node(0, 7, 0, Map.of("disk.flush-waiting-micros", 6_000_000L));

        assertThat(GroupHealth.votes(hung)).isFalse();
        assertThat(withSome(3, hung).describe()).startsWith("HALTED. 4 of 7");
    }

    @Test
    void aShareOfNothingIsFullAndAnUnknownOneIsNot() {
        assertThat(withSome(3, node(0, 7, 0, Map.of("shares.disk.limit-bytes.2", 0L)))
                        .membersWithFullShares())
                .containsExactly(2);
    }

    private static NodeStatus catchingUp(Map<String, Long> counters) {
        return new NodeStatus(Standing.CATCHING_UP, 1, 0, 0, 7, 0, 0, 0, 0, List.of(), List.of(), counters, Map.of());
    }

    private GroupHealth withSome(int count, NodeStatus trouble) {
        var answers = new ArrayList<>(Collections.nCopies(count, trouble));
        answers.addAll(Collections.nCopies(7 - count, WELL));
        return new GroupHealth(group, answers);
    }

    private static NodeStatus node(int abstaining, int voters, long waitMillis, Map<String, Long> counters) {
        return new NodeStatus(
                Standing.CURRENT,
                1,
                abstaining,
                0,
                voters,
                waitMillis,
                0,
                0,
                0,
                List.of(),
                List.of(),
                counters,
                Map.of());
    }
}
