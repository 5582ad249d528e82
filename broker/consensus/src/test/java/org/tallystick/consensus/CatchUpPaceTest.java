package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.message.ViewQuery;
import org.tallystick.ledger.roster.LeaderSchedule;

/** One member returns 50 MB behind in one partition, while another partition has a trickle. The times are simulated, and answers cost nothing. */
class CatchUpPaceTest {
    private static final long MILLISECOND = 1_000;
    private static final int HOME = 0;
    private static final int BULKY = 1;
    private static final int TRICKLING = 2;

    private final MemoryGroup group = new MemoryGroup(7);
    private final MemoryGroup.Host returning = group.hosts.get(6);
    private final long missedHeight;
    private long sequence;

    CatchUpPaceTest() {
        group.createPartitions(2);
        returning.isUp = false;
        for (int i = 0; i < 100; i++) {
            group.submit(HOME, 0, i, List.of(BULKY), new byte[500_000]);
            group.runFor(30 * MILLISECOND);
        }
        missedHeight = group.hosts.get(HOME).height(BULKY);
        returning.isUp = true;
    }

    private void trickle(long micros) {
        for (long end = group.now + micros; group.now < end; group.runFor(40 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, List.of(TRICKLING), new byte[1]);
        }
    }

    /** The nodes that answer go by this: see {@code PeerReadPoolTest}. */
    @Test
    void theOthersLiftTheirSharesOnlyOnceTheyLackAQuorum() {
        Replica server = group.hosts.get(HOME).replica;
        returning.sends = message -> !(message instanceof HistoryQuery);
        group.hosts.get(4).isUp = false;
        trickle(1_500 * MILLISECOND);
        assertThat(server.lacksQuorum()).isFalse();

        group.hosts.get(5).holdsBackUntil = group.now + 700 * MILLISECOND;
        trickle(600 * MILLISECOND);
        assertThat(server.lacksQuorum()).as("while the bare quorum stalls").isFalse();

        group.hosts.get(5).isUp = false;
        trickle(1_300 * MILLISECOND);
        assertThat(server.lacksQuorum()).isTrue();
    }

    @Test
    void liarsThatSayThatTheyVoteAndDoNotHideNoLackOfAQuorum() {
        Replica server = group.hosts.get(HOME).replica;
        returning.sends = message -> !(message instanceof HistoryQuery);
        List<MemoryGroup.Host> liars = group.hosts.subList(4, 6);
        liars.forEach(liar -> liar.sends = message -> !(message instanceof Envelope));
        trickle(2_200 * MILLISECOND);
        assertThat(server.lacksQuorum()).isTrue();

        liars.forEach(liar -> liar.sends = _ -> true);
        group.runUntil(() -> !server.lacksQuorum());
    }

    private List<Statement> votesWhileItFetchesSlowly() {
        var votes = new ArrayList<Statement>();
        returning.sends = message -> {
            if (message instanceof Envelope envelope) {
                envelope.statements().stream()
                        .filter(Statement.Vote.class::isInstance)
                        .forEach(votes::add);
            }
            return true;
        };
        group.hosts.forEach(host -> host.reaches = (to, message) -> {
            if (message instanceof HistoryReply) {
                group.after(100 * MILLISECOND, () -> host.deliver(to, message));
            }
            return !(message instanceof HistoryReply);
        });
        group.runFor(700 * MILLISECOND);
        votes.clear();
        return votes;
    }

    /** The partition that trickles has no gap, so it could vote there. */
    @Test
    void whileItFetchesItCastsNoVoteUnlessTheQuorumNeedsIt() {
        List<Statement> votes = votesWhileItFetchesSlowly();

        trickle(1_000 * MILLISECOND);
        assertThat(votes).isEmpty();
        assertThat(returning.height(TRICKLING)).isEqualTo(group.hosts.get(HOME).height(TRICKLING));

        group.hosts.subList(4, 6).forEach(host -> host.isUp = false);
        trickle(600 * MILLISECOND);
        assertThat(returning.height(BULKY)).isLessThan(missedHeight);
        assertThat(group.hosts.get(HOME).height(TRICKLING)).isGreaterThan(25);
        assertThat(votes).isNotEmpty();
    }

    /** Each release goes through all the proposals that it has kept. */
    @Test
    void liarsThatComeAndGoReleaseItsVotesOnlyOnceASecond() {
        List<Statement> votes = votesWhileItFetchesSlowly();
        List<MemoryGroup.Host> liars = group.hosts.subList(4, 6);
        liars.forEach(liar -> liar.holdsBackUntil = group.now + 280 * MILLISECOND);
        trickle(480 * MILLISECOND);

        votes.clear();
        trickle(200 * MILLISECOND);
        assertThat(votes).isNotEmpty();

        trickle(680 * MILLISECOND);
        votes.clear();
        trickle(200 * MILLISECOND);
        assertThat(votes).isEmpty();
    }

    @Test
    void aPeerThatOwnsUpToStrainIsAskedLessOften() {
        int strained = 3;
        group.hosts.get(strained).syncMicros = 200 * MILLISECOND;
        int[] asked = new int[7];
        returning.isUp = false;
        trickle(1_500 * MILLISECOND);
        returning.isUp = true;
        returning.reaches = (to, message) -> {
            asked[to] += message instanceof HistoryQuery ? 1 : 0;
            return true;
        };

        trickle(1_500 * MILLISECOND);

        assertThat(returning.height(BULKY)).isEqualTo(missedHeight);
        assertThat(asked[strained]).isPositive().isLessThan(asked[HOME] / 2);
    }

    @Test
    void theLongestGapIsAskedForFirst() {
        returning.isUp = false;
        trickle(8_000 * MILLISECOND);
        var queries = new ArrayList<HistoryQuery>();
        returning.sends = message -> !(message instanceof HistoryQuery query && queries.add(query));
        returning.isUp = true;

        group.runUntil(() -> !queries.isEmpty());

        assertThat(queries.getFirst().after()).map(Height::partition).containsExactly(TRICKLING, BULKY);
    }

    @Test
    void whileAQuorumGoesOnWithoutItItAsksForNoView() {
        var sent = new ArrayList<PeerMessage>();
        returning.sends = message -> sent.add(message) && !(message instanceof HistoryQuery);
        trickle(1_000 * MILLISECOND);
        MemoryGroup.Host leader = group.hosts.get(LeaderSchedule.leader(TRICKLING, 0, 7));
        leader.sends = message -> !(message instanceof Proposal);

        trickle(3_000 * MILLISECOND);

        assertThat(group.hosts.get(HOME).replica.viewOf(TRICKLING)).isPositive();
        assertThat(sent.stream()
                        .filter(Envelope.class::isInstance)
                        .flatMap(message -> ((Envelope) message).statements().stream()))
                .noneMatch(Statement.AskView.class::isInstance);
    }

    @Test
    void aFewBatchesThatItHasKeptAreFetchedWithTheGap() {
        var queries = new ArrayList<HistoryQuery>();
        returning.sends = message -> !(message instanceof HistoryQuery query && queries.add(query));
        for (int i = 100; i < 103; i++) {
            group.submit(HOME, 0, i, List.of(BULKY), new byte[1]);
            group.runFor(30 * MILLISECOND);
        }

        trickle(1_000 * MILLISECOND);

        assertThat(queries).flatMap(HistoryQuery::until).containsOnly(Long.MAX_VALUE);
    }

    @Test
    void whatIsProposedMeanwhileIsKeptAndTakenUnderOneCertificate() {
        var sent = new ArrayList<PeerMessage>();
        returning.sends = message -> sent.add(message) && !(message instanceof HistoryQuery);
        for (int i = 100; i < 200; i++) {
            group.submit(HOME, 0, i, List.of(BULKY), new byte[1]);
            group.runFor(30 * MILLISECOND);
        }
        assertThat(returning.height(BULKY)).isZero();
        assertThat(sent).noneMatch(ViewQuery.class::isInstance);

        sent.clear();
        returning.sends = sent::add;
        trickle(3_000 * MILLISECOND);

        assertThat(sent)
                .filteredOn(HistoryQuery.class::isInstance)
                .isNotEmpty()
                .allMatch(message -> message instanceof HistoryQuery query
                        && (query.until().isEmpty() || query.until().equals(List.of(missedHeight))));
        assertThat(returning.height(BULKY)).isEqualTo(missedHeight + 100);
        assertThat(returning.log.get(BULKY)).hasSize((int) missedHeight + 2);
    }
}
