package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.AppSet;
import org.tallystick.ledger.governance.Catalog;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.Motion;
import org.tallystick.ledger.governance.Right;
import org.tallystick.ledger.governance.SetAccess;
import org.tallystick.ledger.log.Retention;

/** A liar that leads the governance log keeps a new topic from an honest member that is to lead some of its partitions. */
class UninformedLeaderTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int GOVERNANCE = Catalog.GOVERNANCE_PARTITION;
    private static final int LEADER = 2;
    private static final int HOME = 3;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final MemoryGroup.Host liar = group.hosts.getFirst();
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private long accused;

    UninformedLeaderTest() {
        group.runFor(2_000 * MILLISECOND);
        group.hosts
                .subList(LEADER, MEMBERS)
                .forEach(honest -> honest.sends = message -> {
                    accused |=
                            message instanceof Heartbeat beat ? beat.opinion().accused() : 0;
                    return true;
                });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void aLeaderIsNotAccusedOverPartitionsThatItHasYetToHearOf(int partitionsEach) {
        keepGovernanceFromTheLeader();
        createTopic(partitionsEach * MEMBERS);

        List<Integer> its = IntStream.range(0, partitionsEach)
                .mapToObj(nth -> LEADER + nth * MEMBERS)
                .toList();
        group.submit(HOME, 0, 0, its, new byte[1]);
        group.runFor(600 * MILLISECOND);
        assertThat(leader.height(GOVERNANCE)).isZero();
        group.runUntil(() -> its.stream().allMatch(partition -> home.height(partition) == 1));

        assertThat(accused).isZero();
    }

    @Test
    void norOverASliceThatOnlyANewRightAllows() {
        group.createPartitions(MEMBERS);
        group.enact(new SetAccess("topic", Right.PUBLISH, AppSet.NOBODY));
        var opening = new Motion(
                0, group.now, Retention.UNLIMITED, "", List.of(new SetAccess("topic", Right.PUBLISH, AppSet.EVERYONE)));
        group.govern(group.proposal(opening));
        IntStream.of(1, 2, 3).forEach(member -> group.govern(group.vote(opening, member, true)));
        long before = home.height(GOVERNANCE);
        keepGovernanceFromTheLeader();
        byte[] lastVote = group.vote(opening, 4, true).encode();
        group.submit(0, 0, home.nextOffset(GOVERNANCE), List.of(GOVERNANCE), lastVote);
        group.runUntil(() -> home.height(GOVERNANCE) > before);

        group.submit(HOME, 0, 0, List.of(LEADER), new byte[1]);
        group.runFor(600 * MILLISECOND);
        assertThat(leader.height(GOVERNANCE)).isEqualTo(before);
        group.runUntil(() -> home.height(LEADER) == 1);

        assertThat(accused).isZero();
    }

    /** It is the leader that lies here. */
    @Test
    void aLeaderThatNeverAdmitsToATopicLosesThePartitionAndSoonHasNoExcuse() {
        leader.reaches = (to, message) -> {
            if (message instanceof Heartbeat beat) {
                leader.deliver(to, claiming(beat, List.of()));
            }
            return !(message instanceof Heartbeat || message instanceof Proposal);
        };
        createTopic(2 * MEMBERS);

        group.submit(HOME, 0, 0, List.of(LEADER), new byte[1]);
        assertThat(group.runUntil(() -> home.height(LEADER) == 1)).isLessThan(2_000 * MILLISECOND);

        group.runFor(10_000 * MILLISECOND);
        group.submit(HOME, 0, 0, List.of(LEADER + MEMBERS), new byte[1]);
        group.runFor(400 * MILLISECOND);
        assertThat(accused).isEqualTo(1L << LEADER);
    }

    /** The liar shows it no proposal. It claims the next batches before anyone has them, is asked first, and does not answer. */
    private void keepGovernanceFromTheLeader() {
        var claim = new Height(GOVERNANCE, liar.height(GOVERNANCE) + 2);
        liar.reaches = (to, message) -> {
            if (to == LEADER && message instanceof Heartbeat beat) {
                liar.deliver(to, claiming(beat, List.of(claim)));
            }
            return to != LEADER
                    || !(message instanceof Heartbeat
                            || message instanceof Proposal
                            || message instanceof HistoryReply);
        };
        group.runFor(300 * MILLISECOND);
    }

    private static Heartbeat claiming(Heartbeat beat, List<Height> heights) {
        return new Heartbeat(
                beat.boot(), beat.number(), true, beat.wantsSurvey(), beat.survey(), beat.opinion(), heights);
    }

    private void createTopic(int partitions) {
        group.submit(0, 0, 0, List.of(GOVERNANCE), new CreateTopic("topic", partitions).encode());
        group.runUntil(() -> home.height(GOVERNANCE) == 2);
    }
}
