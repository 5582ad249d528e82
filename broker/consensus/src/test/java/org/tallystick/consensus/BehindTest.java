package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** A replica whose proposals wait in its inbox does less for each batch than one that keeps up, and gets none twice. */
class BehindTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int BEHIND = 0;
    private static final int LEADER = 1;
    private static final int PARTITION = IntStream.iterate(1, id -> id + 1)
            .filter(id -> LeaderSchedule.leader(id, 0, MEMBERS) == LEADER)
            .findFirst()
            .orElseThrow();

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host behind = group.hosts.get(BEHIND);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private final List<Proposal> inbox = new ArrayList<>();
    private final List<PeerMessage> sent = new ArrayList<>();

    @BeforeEach
    void holdProposalsBack() {
        group.createPartitions(PARTITION);
        group.runFor(500 * MILLISECOND);
        leader.reaches =
                (to, message) -> !(to == BEHIND && message instanceof Proposal proposal && inbox.add(proposal));
        behind.sends = sent::add;
    }

    /** Liars may have shown their attestations to this replica alone, so the others can still need its own. */
    @Test
    void aBatchThatComesAfterItsCertificateIsOnlyAttested() {
        publish(1);
        group.runFor(10 * MILLISECOND);

        readInbox();

        assertThat(behind.height(PARTITION)).isEqualTo(1);
        assertThat(sent.stream()
                        .filter(Envelope.class::isInstance)
                        .flatMap(message -> ((Envelope) message).statements().stream())
                        .filter(Statement.Vote.class::isInstance)
                        .map(statement -> ((Statement.Vote) statement).phase()))
                .containsOnly(Phase.ATTEST);
    }

    @Test
    void theVotesForThousandsOfWaitingProposalsAreKept() {
        behind.sends = message -> !(message instanceof HistoryQuery);
        publish(2_000);
        group.runFor(10 * MILLISECOND);

        readInbox();

        assertThat(behind.height(PARTITION)).isEqualTo(2_000);
    }

    @Test
    void whatWaitsInTheInboxIsNotFetchedUnlessItStaysThere() {
        publish(1);

        runWhileProposalsWait(1_500 * MILLISECOND);
        assertThat(sent).noneMatch(HistoryQuery.class::isInstance);

        runWhileProposalsWait(1_000 * MILLISECOND);
        assertThat(behind.height(PARTITION)).isEqualTo(1);
    }

    @Test
    void aGapIsFetchedEvenWhileProposalsWait() {
        publish(2);
        inbox.removeFirst();
        readInbox();

        runWhileProposalsWait(400 * MILLISECOND);

        assertThat(behind.height(PARTITION)).isEqualTo(2);
    }

    /** Each would cost every member a signature check, and the one that they wait for can least afford it. */
    @Test
    void whileTheQuorumWaitsForItOnlyLongOverdueSlicesAreShownAsLate() {
        behind.isUp = false;
        publish(1);
        group.runFor(2_000 * MILLISECOND);
        behind.sends = message -> !(message instanceof HistoryQuery);
        behind.isUp = true;
        behind.submit(List.of());
        group.runFor(500 * MILLISECOND);
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        group.runFor(500 * MILLISECOND);
        var shown = new ArrayList<Relay>();
        group.hosts.get(2).sends = message -> !(message instanceof Relay relay && relay.isLate()) || shown.add(relay);

        group.submit(2, 0, 1, List.of(PARTITION), new byte[1]);
        group.runFor(2_000 * MILLISECOND);
        assertThat(shown).isEmpty();

        group.runUntil(() -> !shown.isEmpty());
    }

    private void publish(int batches) {
        for (int sequence = 0; sequence < batches; sequence++) {
            group.submit(LEADER, 0, sequence, List.of(PARTITION), new byte[1]);
            long height = sequence + 1L;
            group.runUntil(() -> leader.height(PARTITION) == height);
        }
    }

    private void readInbox() {
        inbox.forEach(proposal -> leader.deliver(BEHIND, proposal));
        group.runFor(20 * MILLISECOND);
    }

    private void runWhileProposalsWait(long micros) {
        for (long waited = 0; waited < micros; waited += 10 * MILLISECOND) {
            behind.replica.setTime(group.now, group.wallMillis());
            behind.replica.onWaited(LEADER, Lane.PROPOSALS, 500 * MILLISECOND);
            group.runFor(10 * MILLISECOND);
        }
    }
}
