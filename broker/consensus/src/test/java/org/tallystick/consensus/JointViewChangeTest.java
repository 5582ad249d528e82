package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.JournalRecord;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/** Views that start from the certified head, many at a time and with no new view message. The times are simulated. */
class JointViewChangeTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int PARTITION = 2;
    private static final int LEADER = leaderOf(0);
    private static final int NEXT = leaderOf(1);
    private static final int ACCOMPLICE = leaderOf(2);
    private static final int WITNESS = leaderOf(3);
    private static final int HOME = leaderOf(4);
    private static final List<Integer> BEHIND = List.of(leaderOf(5), leaderOf(6));

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final List<PeerMessage> sent = new ArrayList<>();
    private long sequence;

    @Test
    void twoFrozenLeadersLoseThousandsOfPartitionsAtOnePaceAndNoLockIsShown() {
        group.createPartitions(6_000);
        trade(SECOND);
        // One member's earlier pause does not make pauses usual.
        group.hosts.get(WITNESS).holdsBackUntil = group.now + 500 * MILLISECOND;
        trade(SECOND);
        group.hosts.forEach(host -> host.sends = sent::add);

        group.hosts.get(LEADER).isUp = false;
        group.hosts.get(NEXT).isUp = false;
        trade(130 * MILLISECOND);

        // The last partitions of each have yet to be moved, and no message waits for that.
        for (int partition : List.of(PARTITION, PARTITION + 856 * MEMBERS, PARTITION + 1 + 856 * MEMBERS)) {
            assertThat(timeToPublish(partition)).isLessThan(20 * MILLISECOND);
        }
        trade(SECOND);
        assertThat(home.replica.status().ledBy().get(LEADER)
                        + home.replica.status().ledBy().get(NEXT))
                .as("a group that is nearly idle, or stalled, takes no more at a time than a busy one")
                .isGreaterThan(1_000);
        trade(4 * SECOND);
        assertThat(home.replica.status().ledBy().get(LEADER)).isZero();
        assertThat(home.replica.status().ledBy().get(NEXT)).isZero();
        assertThat(sent).noneMatch(NewViews.class::isInstance);
        assertThat(statementsIn(sent)).noneMatch(Statement.ViewChange.class::isInstance);
    }

    @Test
    void underLoadWaitingWorkMovesAtOnceAndIdlePartitionsAFewAtATime() {
        group.createPartitions(6_000);
        int last = PARTITION + 856 * MEMBERS;
        tradeWithAllButTheLeader(SECOND);
        home.sends = sent::add;

        group.hosts.get(LEADER).isUp = false;
        group.submit(HOME, 0, 0, List.of(last), new byte[1]);
        tradeWithAllButTheLeader(130 * MILLISECOND);

        assertThat(home.height(last)).isOne();
        assertThat(timeToPublish(last - MEMBERS)).isLessThan(20 * MILLISECOND);
        assertThat(home.replica.status().ledBy().get(LEADER)).isGreaterThan(600);
        tradeWithAllButTheLeader(3 * SECOND);
        assertThat(home.replica.status().ledBy().get(LEADER)).isZero();
        assertThat(sent)
                .noneMatch(it ->
                        it instanceof Envelope envelope && envelope.statements().size() > 100);
    }

    /** Its silence would take 80 ms to show, and far longer where the flood has slowed the group. */
    @Test
    void aLeaderThatIsIgnoredForAFloodIsGivenUpAtOnce() {
        group.createPartitions(MEMBERS);
        trade(2 * SECOND);

        group.hosts.get(LEADER).isUp = false;
        group.hosts.stream().filter(host -> host.isUp).forEach(host -> host.replica.onIgnored(LEADER));

        assertThat(timeToPublish(PARTITION)).isLessThan(40 * MILLISECOND);
    }

    /** The silence ends just before the node would find itself cut off, but its slice has waited for a whole timeout by then. */
    @Test
    void aNodeThatHearsNobodyBlamesNoLeader() {
        group.createPartitions(MEMBERS);
        group.runFor(2 * SECOND);
        home.sends = message -> sent.add(message) && !(message instanceof Relay);
        group.submit(HOME, 0, 0, List.of(PARTITION), new byte[1]);
        group.runFor(300 * MILLISECOND);

        group.hosts.forEach(host -> host.reaches = (to, _) -> to != HOME);
        group.runFor(880 * MILLISECOND);

        assertThat(home.replica.standing()).isEqualTo(Standing.CURRENT);
        assertThat(statementsIn(sent)).noneMatch(Statement.AskView.class::isInstance);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        group.runFor(300 * MILLISECOND);
        assertThat(statementsIn(sent)).anyMatch(Statement.AskView.class::isInstance);
    }

    @Test
    void afterAPowerCutEveryViewIsRenewedBeforeAnyWorkComes() {
        group.createPartitions(700);
        group.runFor(SECOND);
        IntStream.range(0, MEMBERS).forEach(member -> group.restartInView(member, PARTITION, 0, null));

        group.runFor(400 * MILLISECOND);

        assertThat(group.hosts.get(HOME).replica.views().values()).hasSize(701).containsOnly((long) MEMBERS);
    }

    @Test
    void aRehearsalRenewsSomeEmptyPartitionsOfALargeGroupOnce() {
        group.hosts.forEach(host -> host.replica.rehearseViewChanges());
        group.createPartitions(7_000);
        timeToPublish(PARTITION);

        group.runFor(10 * SECOND);

        assertThat(home.replica.views().values()).containsOnly(0L, (long) MEMBERS);
        assertThat(home.replica.views().values()).filteredOn(view -> view > 0).hasSize(MEMBERS * 800);
        assertThat(home.replica.viewOf(PARTITION)).isZero();
        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aMemberThatReturnsIsToldOfTheViewsThatHaveNoCertificate() {
        group.createPartitions(700);
        group.runFor(SECOND);
        group.hosts.get(LEADER).isUp = false;
        group.runFor(2 * SECOND);

        group.restartInView(LEADER, PARTITION, 0, null);
        group.runFor(400 * MILLISECOND);

        assertThat(group.hosts.get(LEADER).replica.status().ledBy().get(LEADER)).isZero();
    }

    @Test
    void twoLiarsAndOneMemberThatHasLostSomeMessagesDeposeNobody() {
        group.createPartitions(MEMBERS);
        for (int liar : List.of(NEXT, ACCOMPLICE)) {
            MemoryGroup.Host host = group.hosts.get(liar);
            host.reaches = (to, message) -> {
                host.deliver(to, message instanceof Heartbeat beat ? missingTheLeader(beat) : message);
                return false;
            };
        }
        trade(SECOND);
        home.sends = sent::add;

        group.hosts.get(LEADER).reaches = (to, _) -> to != HOME;
        trade(160 * MILLISECOND);
        group.hosts.get(LEADER).reaches = (_, _) -> true;
        trade(SECOND);

        assertThat(sent)
                .anyMatch(it -> it instanceof Heartbeat beat && beat.opinion().missed() == 1 << LEADER);
        assertThat(statementsIn(sent)).noneMatch(Statement.AskView.class::isInstance);
    }

    /** The failover itself strains the others, and each of the five must go on missing the two. */
    @Test
    void aFrozenMemberIsMissedUntilItIsHeardHoweverTheAllowanceGrows() {
        group.createPartitions(MEMBERS);
        trade(SECOND);
        List<MemoryGroup.Host> frozen = List.of(group.hosts.get(LEADER), group.hosts.get(NEXT));
        frozen.forEach(host -> host.holdsBackUntil = group.now + 800 * MILLISECOND);
        trade(130 * MILLISECOND);
        var missed = new ArrayList<Long>();
        home.sends = message -> !(message instanceof Heartbeat beat)
                || missed.add(beat.opinion().missed());

        group.hosts.forEach(host -> host.syncMicros = 200 * MILLISECOND);
        trade(600 * MILLISECOND);
        assertThat(missed).containsOnly(1L << LEADER | 1L << NEXT);

        trade(300 * MILLISECOND);
        assertThat(missed.getLast()).isZero();
    }

    @Test
    void aSlowSyncIsNoSilence() {
        group.createPartitions(MEMBERS);
        trade(SECOND);
        home.sends = sent::add;

        group.hosts.get(LEADER).syncMicros = 140 * MILLISECOND;
        trade(2 * SECOND);

        assertThat(sent)
                .noneMatch(it -> it instanceof Heartbeat beat && beat.opinion().missed() != 0);
    }

    /** Its votes wait for the disk, and its peers expect an answer to theirs. */
    @Test
    void aNodeWithASlowSyncAnswersEnvelopesWithHeartbeats() {
        group.createPartitions(MEMBERS);
        trade(SECOND);
        MemoryGroup.Host slow = group.hosts.get(LEADER);
        slow.syncMicros = 140 * MILLISECOND;
        var times = new ArrayList<Long>();
        slow.sends = message -> !(message instanceof Heartbeat || message instanceof Envelope) || times.add(group.now);

        trade(2 * SECOND);

        assertThat(IntStream.range(1, times.size()).mapToLong(i -> times.get(i) - times.get(i - 1)))
                .isNotEmpty()
                .allMatch(gap -> gap < 60 * MILLISECOND);
    }

    @Test
    void whereManyMembersPauseAPauseIsAllowedFor() {
        group.createPartitions(MEMBERS);
        trade(SECOND);
        for (int member : List.of(NEXT, ACCOMPLICE, WITNESS, BEHIND.getFirst(), BEHIND.getLast())) {
            group.hosts.get(member).holdsBackUntil = group.now + 75 * MILLISECOND;
            trade(100 * MILLISECOND);
        }

        group.hosts.get(LEADER).holdsBackUntil = group.now + 115 * MILLISECOND;
        trade(SECOND);

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    /**
     * The two liars and three honest members commit a batch, and nobody certifies it. Then two members that know nothing of it hear the
     * liars and each other state no lock, and of the others only one. Their votes and that one's would give a rival a quorum (P1).
     */
    @Test
    void nobodyStartsFromItsHeadBelowACommit() {
        group.createPartitions(MEMBERS);
        List<Integer> liars = List.of(NEXT, ACCOMPLICE);
        group.hosts.forEach(host -> host.reaches =
                (to, message) -> message instanceof Heartbeat || !(BEHIND.contains(to) || has(message, Phase.COMMIT)));
        group.submit(HOME, 0, 0, List.of(PARTITION), new byte[1]);
        group.runFor(20 * MILLISECOND);
        var prepared = new ArrayList<JournalRecord>();
        for (MemoryGroup.Host host : group.hosts) {
            int member = group.hosts.indexOf(host);
            host.onSynced = records -> prepared.addAll(liars.contains(member) ? List.of() : records);
            host.reaches = (_, message) ->
                    message instanceof Heartbeat || (message instanceof Envelope && !liars.contains(member));
        }

        for (int member : List.of(NEXT, ACCOMPLICE, LEADER)) {
            tellAll(member, new Statement.AskView(PARTITION, 1, true));
        }
        liars.forEach(liar -> tellAll(liar, new Statement.LockHeight(PARTITION, 1, 0)));
        group.runFor(20 * MILLISECOND);
        Submission slice =
                group.firstSlices(NEXT, PARTITION, IntStream.of(1), new byte[1]).getFirst();
        Batch rival = Batch.after(
                ChainHead.genesis(group.roster.exchange(), PARTITION),
                0,
                0,
                group.wallMillis(),
                2,
                List.of(slice.slice()));
        var proposal = new Proposal(List.of(new Proposal.Entry(1, rival, List.of(slice.authenticator()))));
        group.hosts.get(NEXT).peers().forEach(to -> group.hosts.get(NEXT).deliver(to, proposal));
        group.runFor(20 * MILLISECOND);

        assertThat(group.hosts).allMatch(host -> host.replica.viewOf(PARTITION) == 1);
        assertThat(prepared).doesNotContain(new JournalRecord.Prepared(Leaf.of(1, rival)));
    }

    /** Only the next leader has the lock. The others have started from their heads by the time that it shows them a higher base. */
    @Test
    void aFollowerGivesUpItsHeadForItsLeadersBase() {
        group.createPartitions(MEMBERS);
        group.hosts.forEach(host -> host.reaches = (to, message) -> to == NEXT || !has(message, Phase.PREPARE));
        group.submit(LEADER, 0, 0, List.of(PARTITION), new byte[1]);
        group.runFor(20 * MILLISECOND);
        group.hosts.forEach(host -> host.reaches = (_, message) -> sent.add(message));

        group.hosts.get(LEADER).isUp = false;

        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(400 * MILLISECOND);
        assertThat(home.replica.viewOf(PARTITION)).isOne();
        assertThat(sent).anyMatch(NewViews.class::isInstance);
    }

    /** The proposal travels in another lane than the view's start. From their heads, the followers take it for a new batch, and refuse it. */
    @Test
    void evenIfTheBaseIsProposedBeforeItIsShown() {
        group.createPartitions(MEMBERS);
        group.hosts.forEach(host -> host.reaches = (to, message) -> to == NEXT || !has(message, Phase.PREPARE));
        group.submit(LEADER, 0, 0, List.of(PARTITION), new byte[1]);
        group.runFor(20 * MILLISECOND);
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        MemoryGroup.Host next = group.hosts.get(NEXT);
        next.reaches = (_, message) -> sent.add(message) && !(message instanceof NewViews);
        group.hosts.get(LEADER).isUp = false;
        group.runUntil(() -> sent.stream().anyMatch(Proposal.class::isInstance));
        group.runFor(5 * MILLISECOND);

        PeerMessage start =
                sent.stream().filter(NewViews.class::isInstance).findFirst().orElseThrow();
        next.reaches = (_, _) -> true;
        next.peers().forEach(to -> next.deliver(to, start));

        assertThat(group.runUntil(() -> home.height(PARTITION) == 1)).isLessThan(200 * MILLISECOND);
        assertThat(home.replica.viewOf(PARTITION)).isOne();
    }

    /**
     * The liars state their heights to each new leader alone, and never vote. One honest member's heights reach nobody but that leader,
     * as if it had a lock that the others lack. So only the leader can start from its head (P8).
     */
    @Test
    void liarsCannotSpoilEveryStart() {
        group.createPartitions(MEMBERS);
        for (MemoryGroup.Host host : group.hosts) {
            int member = group.hosts.indexOf(host);
            host.reaches = (to, message) -> {
                if (!(message instanceof Envelope envelope)) {
                    return member != LEADER || !(message instanceof Proposal);
                }
                boolean isLiar = member == LEADER || member == ACCOMPLICE;
                List<Statement> kept = envelope.statements().stream()
                        .filter(said -> said instanceof Statement.LockHeight lock
                                ? !(isLiar || BEHIND.contains(member)) || to == leaderOf(lock.view())
                                : !isLiar || said instanceof Statement.Progress)
                        .toList();
                host.deliver(to, Envelope.sign(group.roster, 0, member, group.signingKeyOf(member), kept));
                return false;
            };
        }

        assertThat(timeToPublish(PARTITION)).isBetween(SECOND, 10 * SECOND);
    }

    /** Writes to one partition of a leader that stays, every 5 ms. */
    private void trade(long micros) {
        for (long end = group.now + micros; group.now < end; group.runFor(5 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, List.of(HOME == 0 ? MEMBERS : HOME), new byte[1]);
        }
    }

    private void tradeWithAllButTheLeader(long micros) {
        List<Integer> busy = IntStream.rangeClosed(1, MEMBERS)
                .filter(id -> id != PARTITION)
                .boxed()
                .toList();
        for (long end = group.now + micros; group.now < end; group.runFor(5 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, busy, new byte[1]);
        }
    }

    private long timeToPublish(int partition) {
        group.submit(HOME, 0, 0, List.of(partition), new byte[1]);
        return group.runUntil(() -> home.height(partition) == 1);
    }

    private void tellAll(int member, Statement statement) {
        MemoryGroup.Host host = group.hosts.get(member);
        Envelope envelope = Envelope.sign(group.roster, 0, member, group.signingKeyOf(member), List.of(statement));
        host.peers().forEach(to -> host.deliver(to, envelope));
    }

    private static boolean has(PeerMessage message, Phase phase) {
        return statementsIn(List.of(message))
                .anyMatch(said -> said instanceof Statement.Vote vote && vote.phase() == phase);
    }

    private static Stream<Statement> statementsIn(List<PeerMessage> messages) {
        return messages.stream()
                .flatMap(message ->
                        message instanceof Envelope envelope ? envelope.statements().stream() : Stream.empty());
    }

    private static Heartbeat missingTheLeader(Heartbeat beat) {
        Heartbeat.Opinion said = beat.opinion();
        var lie = new Heartbeat.Opinion(
                0,
                1 << LEADER,
                false,
                0,
                0,
                said.clockMicros(),
                said.echoMicros(),
                said.heard(),
                said.fitness(),
                said.storedStart(),
                said.hasSteppedDown(),
                said.unheard());
        return new Heartbeat(beat.boot(), beat.number(), true, beat.wantsSurvey(), beat.survey(), lie, beat.heights());
    }

    private static int leaderOf(long view) {
        return LeaderSchedule.leader(PARTITION, view, MEMBERS);
    }
}
