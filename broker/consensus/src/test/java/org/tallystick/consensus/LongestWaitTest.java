package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.ledger.log.Submission;

/** Operators' tools go by how long a slice has waited. Liars must be able neither to run that up nor to hide it. */
class LongestWaitTest {
    private static final long SECOND = 1_000_000;
    private static final int PARTITION = 2;
    private static final int LYING_LEADER = 2;
    private static final int OTHER_LIAR = 3;
    private static final int HOME = 0;
    private static final List<Integer> HONEST = List.of(0, 1, 4, 5, 6);

    private final MemoryGroup group = new MemoryGroup(7);

    LongestWaitTest() {
        group.createPartitions(7);
    }

    @Test
    void itGrowsAtEveryReplicaWhileProposalsAreLostAndEndsWithTheCertificate() {
        group.hosts.forEach(host -> host.sends = message -> !(message instanceof Proposal));
        group.hosts.get(HOME).submit(slice(HOME, 0));
        group.runFor(15 * SECOND);

        assertThat(waitsMillis(HONEST)).allMatch(wait -> wait > 10_000);

        group.hosts.forEach(host -> host.sends = _ -> true);
        group.runUntil(() -> group.hosts.stream().allMatch(host -> host.height(PARTITION) > 0));
        assertThat(waitsMillis(HONEST)).containsOnly(0L);
    }

    @Test
    void liarsThatSayThatTheyVoteAndDoNotCannotHideThatALostDiskHasHaltedTheGroup() {
        for (int liar : List.of(LYING_LEADER, OTHER_LIAR)) {
            group.hosts.get(liar).sends = message -> !(message instanceof Envelope);
        }
        group.wipeAndRestart(6);
        group.runFor(5 * SECOND);
        group.hosts.get(HOME).submit(slice(HOME, 0));
        group.runFor(15 * SECOND);

        assertThat(group.hosts.get(HOME).replica.status().voters()).isEqualTo(6);
        assertThat(waitsMillis(List.of(0, 1, 4, 5))).allMatch(wait -> wait > 10_000);
    }

    @Test
    void twoLyingLeadersCannotKeepASliceWaitingAtTheOneReplicaThatTheyShowedItTo() {
        for (int liar : List.of(LYING_LEADER, OTHER_LIAR)) {
            group.hosts.get(liar).sends = message -> !(message instanceof Proposal || message instanceof Relay);
        }
        // Late slices are judged by their signature, which is how they come from an honest home that shows them to all.
        group.hosts.get(OTHER_LIAR).deliver(HOME, new Relay(slice(OTHER_LIAR, 0), true));
        group.runFor(SECOND);
        assertThat(waitsMillis(List.of(HOME))).allMatch(wait -> wait > 0);

        group.runFor(8 * SECOND);

        assertThat(waitsMillis(HONEST)).containsOnly(0L);
        assertThat(group.hosts.get(HOME).height(PARTITION)).isPositive();
    }

    @Test
    void aSliceThatWaitsForItsOwnPublisherDoesNotCount() {
        group.hosts.get(HOME).submit(slice(OTHER_LIAR, 1));
        group.runFor(SECOND / 2);

        assertThat(group.hosts.get(HOME).refusals).isEmpty();
        assertThat(waitsMillis(HONEST)).containsOnly(0L);
    }

    private List<Submission> slice(int issuer, long sequence) {
        return group.slices(issuer, PARTITION, IntStream.of(0), sequence, new byte[1]);
    }

    private List<Long> waitsMillis(List<Integer> members) {
        return members.stream()
                .map(member -> group.hosts.get(member).replica.status().longestWaitMillis())
                .toList();
    }
}
