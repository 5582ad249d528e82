package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.roster.LeaderSchedule;

/** An idle partition goes to view 1 while one member is down. What would tell that member so on its return is lost, up to the first proposal, which needs its vote. */
class MissedViewTest {
    private static final int MEMBERS = 7;
    private static final int PARTITION = 1;
    private static final long MILLISECOND = 1000;
    private static final long SECOND = 1000 * MILLISECOND;
    private static final long PROMPT_MICROS = 50 * MILLISECOND;

    private static final int LEADER = leaderOf(1);
    private static final int ABSENT = leaderOf(2);
    private static final int LIAR_VIEW = 3;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);

    MissedViewTest() {
        group.createPartitions(1);
        group.runFor(SECOND);
        group.hosts.get(ABSENT).isUp = false;
        group.hosts.get(leaderOf(0)).lie(new Statement.AskView(PARTITION, 1, false));
        group.runFor(SECOND);
        group.restartInView(ABSENT, PARTITION, 0, null);
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != ABSENT || !(message instanceof Envelope));
        group.runFor(3 * SECOND);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        assertThat(group.hosts.get(LEADER).replica.views()).containsEntry(PARTITION, 1L);
        assertThat(group.hosts.get(ABSENT).replica.views()).containsEntry(PARTITION, 0L);
    }

    @Test
    void aReplicaThatWasDownForAViewChangeVotesWithoutDelay() {
        assertThat(timeToPublishWithTwoDown()).isLessThan(PROMPT_MICROS);
    }

    @Test
    void aLiarsProposalsDrawOneQuestionAndDelayNoOther() {
        var sent = new ArrayList<PeerMessage>();
        group.hosts.get(ABSENT).sends = sent::add;
        int liar = leaderOf(LIAR_VIEW);
        Submission slice =
                group.firstSlices(liar, PARTITION, IntStream.of(1), new byte[1]).getFirst();
        ChainHead genesis = ChainHead.genesis(group.roster.exchange(), PARTITION);
        Batch batch = Batch.after(genesis, 0, 0, group.wallMillis(), 1, List.of(slice.slice()));
        for (int i = 0; i < 20; i++) {
            var entry = new Proposal.Entry(LIAR_VIEW + (long) i * MEMBERS, batch, List.of(slice.authenticator()));
            group.hosts.get(liar).deliver(ABSENT, new Proposal(List.of(entry)));
            group.runFor(MILLISECOND);
        }

        assertThat(sent)
                .filteredOn(ViewQuery.class::isInstance)
                .as("one to each peer in view 0, and in view 1")
                .hasSize(2 * (MEMBERS - 1));
        assertThat(timeToPublishWithTwoDown()).isLessThan(PROMPT_MICROS);
    }

    private long timeToPublishWithTwoDown() {
        group.hosts.get(leaderOf(LIAR_VIEW)).isUp = false;
        group.hosts.get(leaderOf(4)).isUp = false;
        group.submit(LEADER, 0, 0, List.of(PARTITION), new byte[1]);
        return group.runUntil(() -> group.hosts.get(LEADER).height(PARTITION) > 0);
    }

    private static int leaderOf(int view) {
        return LeaderSchedule.leader(PARTITION, view, MEMBERS);
    }
}
