package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** No node says that a member may stop while the rest of the group could not go on without it. */
class LinksToSpareTest {
    private static final long SECOND = 1_000_000;

    @Test
    void oneDeadLinkLeavesFourMembersNoneToSpareUntilItIsMended() {
        var group = new MemoryGroup(4);
        assertThat(whoHasOneToSpare(group, List.of(0), List.of(1))).containsOnly(false);
        assertThat(whoHasOneToSpare(group, List.of(0), List.of())).containsOnly(true);
    }

    @Test
    void sevenCanSpareOneBesideAMemberWithDeadLinks() {
        assertThat(whoHasOneToSpare(new MemoryGroup(7), List.of(0), List.of(1, 2))
                        .subList(1, 7))
                .containsOnly(true);
    }

    @Test
    void butNotIfTwoDoNotReachTwoOthers() {
        assertThat(whoHasOneToSpare(new MemoryGroup(7), List.of(0, 1), List.of(2, 3)))
                .containsOnly(false);
    }

    private static List<Boolean> whoHasOneToSpare(MemoryGroup group, List<Integer> senders, List<Integer> unreached) {
        senders.forEach(member -> group.hosts.get(member).reaches = (to, _) -> !unreached.contains(to));
        group.runFor(10 * SECOND);
        return group.hosts.stream()
                .map(host -> host.replica.status().hasLinksToSpare())
                .toList();
    }
}
