package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryQuery;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.NewView;
import org.tallystick.consensus.message.NewViews;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Signed;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.CertifiedRange;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;
import org.tallystick.ledger.roster.LeaderSchedule;

/** Whatever makes a replica withhold its vote must let go again, and what it holds meanwhile must stay bounded (P8, P9). */
class ProgressTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 1;
    private static final byte[] MEBIBYTE = new byte[Limits.MIB];

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host follower = group.hosts.getFirst();
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);

    @Test
    void publishingResumesAfterALongSpellOfLostProposals() {
        group.createPartitions(70);
        for (int from = 0; from < MEMBERS; from++) {
            int sender = from;
            group.hosts.get(from).reaches =
                    (to, message) -> !(message instanceof Proposal) || Math.floorMod(to - sender, MEMBERS) > 3;
        }
        for (int i = 0; i < 84; i++) {
            group.hosts.get(i % MEMBERS).submit(group.firstSlices(i % MEMBERS, 1 + i % 70, IntStream.of(i), MEBIBYTE));
        }
        for (int i = 0; i < 4; i++) {
            group.runFor(25 * SECOND);
            // Each waiting slice is in one batch of the present view, and perhaps in one of the view before.
            assertThat(follower.uncertifiedBytes()).isLessThan(2 * 85L * Limits.MIB);
        }
        assertThat(follower.heldBytes).as("what it was shown in all").isGreaterThan(200L * Limits.MIB);
        assertThat(follower.log).containsOnlyKeys(0);

        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        for (int i = 0; i < 5 && follower.log.size() <= 70; i++) {
            group.runFor(50 * SECOND);
        }
        assertThat(follower.log).hasSize(71);
    }

    @Test
    void batchesThatNobodyWaitsForAnyMoreDoNotCostALeaderItsFollowersVote() {
        List<Integer> partitions = partitionsOfTheLeader(70);
        partitions.forEach(partition -> leader.deliver(0, firstProposal(partition)));
        group.runFor(SECOND);
        assertThat(follower.uncertifiedBytes()).isGreaterThan(60L * Limits.MIB);

        group.runFor(40 * SECOND);

        assertThat(follower.uncertifiedBytes()).isZero();
        assertThatTheLeaderGetsTheFollowersVote();
    }

    @Test
    void aBatchThatFoundNoRoomIsPreparedOnceThereIsSomeAndCostsNoViewChange() {
        Tuning usual = Tuning.DEFAULT;
        var oneBatchAtATime = new MemoryGroup(
                MEMBERS,
                new Tuning(
                        usual.paceMicros(),
                        usual.heartbeatMicros(),
                        usual.silenceMicros(),
                        usual.minPatienceMicros(),
                        usual.probationMicros(),
                        usual.clockToleranceMillis(),
                        1));
        oneBatchAtATime.createPartitions(3 * MEMBERS);
        List<Integer> partitions = IntStream.rangeClosed(1, 3 * MEMBERS)
                .filter(id -> LeaderSchedule.leader(id, 0, MEMBERS) == LEADER)
                .boxed()
                .toList();

        // Each goes into a bundle of its own, so that no vote for one has the next looked at.
        for (int partition : partitions) {
            oneBatchAtATime.submit(LEADER, 0, 0, List.of(partition), new byte[1]);
            oneBatchAtATime.runFor(200);
        }
        oneBatchAtATime.runFor(5 * SECOND);

        MemoryGroup.Host host = oneBatchAtATime.hosts.getFirst();
        assertThat(partitions).hasSize(3).allMatch(id -> host.height(id) > 0);
        assertThat(host.replica.views().values()).containsOnly(0L);
    }

    @Test
    void aFollowerThatLetGoOfABatchPreparesNoRivalOfIt() {
        int partition = partitionsOfTheLeader(1).getFirst();
        leader.deliver(0, firstProposal(partition));
        group.runFor(40 * SECOND);
        assertThat(follower.uncertifiedBytes()).isZero();
        List<Statement> said = statementsOf(follower);

        Submission rival = group.firstSlices(LEADER, partition, IntStream.of(1), new byte[1])
                .getFirst();
        leader.deliver(0, firstProposal(rival));
        group.runFor(SECOND);

        assertThat(said).noneMatch(Statement.Vote.class::isInstance);
    }

    @Test
    void aFollowerThatLetGoOfAViewsBasePreparesNoRivalOfIt() {
        int partition = partitionsOfTheLeader(1).getFirst();
        Proposal base = firstProposal(partition);
        LockChain lock = lockOn(base);
        leader.deliver(0, base);
        group.runFor(SECOND / 10);
        leader.deliver(0, newView(lock.proof()));
        group.runFor(40 * SECOND);
        assertThat(follower.replica.views()).containsEntry(partition, (long) MEMBERS);
        assertThat(follower.uncertifiedBytes()).isZero();
        List<Statement> said = statementsOf(follower);

        Submission rival = group.firstSlices(LEADER, partition, IntStream.of(1), new byte[1])
                .getFirst();
        Proposal.Entry entry = firstProposal(rival).entries().getFirst();
        leader.deliver(0, new Proposal(List.of(new Proposal.Entry(MEMBERS, entry.batch(), entry.authenticators()))));
        group.runFor(SECOND);

        assertThat(said).noneMatch(Statement.Vote.class::isInstance);
    }

    @Test
    void locksThatOnlyOneReplicaHasAreCertifiedInTheEnd() {
        List<Integer> partitions = partitionsOfTheLeader(60);
        for (int partition : partitions) {
            Proposal proposal = firstProposal(partition);
            leader.deliver(0, proposal);
            for (int voter = 1; voter <= 4; voter++) {
                group.hosts.get(voter).deliver(0, vote(Phase.PREPARE, voter, proposal));
            }
            group.runFor(SECOND / 100);
        }
        group.runFor(20 * SECOND);
        assertThat(follower.uncertifiedBytes()).isGreaterThan(59L * Limits.MIB);

        group.runFor(59 * SECOND);

        assertThat(partitions).allMatch(partition -> follower.height(partition) > 0);
    }

    @Test
    void aLiarCannotFillAFollowerWithLocksThatItHasSavedUp() {
        for (int partition : partitionsOfTheLeader(200)) {
            Proposal proposal = firstProposal(partition);
            leader.deliver(0, lockOn(proposal));
            group.runFor(SECOND / 100);
        }

        assertThat(follower.uncertifiedBytes()).isBetween(60L * Limits.MIB, 70L * Limits.MIB);
    }

    @Test
    void aMemberOnWhoseWordTooMuchIsHeldCanStillSupplyALock() {
        List<Integer> partitions = partitionsOfTheLeader(70);
        List<LockChain> locks =
                partitions.stream().map(this::firstProposal).map(this::lockOn).toList();
        for (int i = 0; i < 25; i++) {
            locks.forEach(lock -> leader.deliver(0, lock));
            group.runFor(SECOND);
        }

        assertThat(follower.uncertifiedBytes()).isGreaterThan(68L * Limits.MIB);
    }

    @Test
    @KnownBug("KB-22")
    void savedUpLocksStayBoundedWhileNothingCanBeCertified() {
        List<Integer> partitions = partitionsOfTheLeader(120);
        group.hosts.forEach(host -> host.sends = _ -> false);

        for (int partition : partitions) {
            leader.deliver(0, lockOn(firstProposal(partition)));
            group.runFor(5 * SECOND);
        }

        assertThat(follower.uncertifiedBytes()).isLessThan(100L * Limits.MIB);
    }

    /** No peer will take such a lock, so no view change will certify it. */
    @Test
    void aReplicaWhoseLockTheOthersHaveOutrankedLetsGoOfIt() {
        strandTheFollowerWithALock();

        assertThat(follower.uncertifiedBytes()).isZero();
    }

    @Test
    void aWaitThatEndedWithoutACertificateIsNotHeldAgainstTheNextBatch() {
        int partition = strandTheFollowerWithALock();
        group.hosts.forEach(host -> host.syncMicros = SECOND / 15);
        List<Statement> said = statementsOf(follower);

        group.submit(0, 0, 1, List.of(partition), new byte[1]);
        group.runUntil(() -> follower.height(partition) == 2);

        assertThat(said).noneMatch(statement -> statement instanceof Statement.AskView ask && ask.blames());
    }

    @Test
    void anIdleLeaderLetsGoOfALockThatTheOthersHaveOutrankedToo() {
        int partition = partitionsOfTheLeader(1).getFirst();
        Batch certified = publishIn(partition);
        for (long view : List.of((long) MEMBERS, MEMBERS + firstViewLedBy(0, partition))) {
            leader.lie(new Statement.AskView(partition, view, false));
            group.runFor(2 * SECOND);
            assertThat(follower.replica.views()).containsEntry(partition, view);
        }
        // So that it is not handed the partition back.
        leader.isUp = false;

        leader.peers()
                .filter(member -> member != 0)
                .forEach(member -> leader.deliver(member, lockOn(proposalOf(MEMBERS, certified))));
        leader.deliver(0, lockOn(proposalOf(0, largeBatchAfter(certified))));
        group.runFor(40 * SECOND);

        assertThat(follower.heldBytes).isGreaterThan(Limits.MIB);
        assertThat(follower.uncertifiedBytes()).isZero();
    }

    @Test
    void aLiarCannotPushCertifiedBatchesAtAReplicaFasterThanItsDiskTakesThem() {
        List<Integer> partitions = partitionsOfTheLeader(100);
        follower.syncMicros = 10 * SECOND;

        partitions.forEach(partition -> leader.deliver(0, proofOn(Phase.ATTEST, firstProposal(partition))));
        group.runFor(SECOND / 10);

        assertThat(partitions.stream().filter(partition -> follower.height(partition) > 0))
                .hasSizeBetween(1, 50);
    }

    /** They are never certified, so they count against no rate. */
    @Test
    void aLeaderCannotKeepAFollowersDiskBusyWithBatchesThatItAbandons() {
        List<Integer> partitions = partitionsOfTheLeader(60);
        List<Proposal.Entry> entries = partitions.stream()
                .map(partition -> firstProposal(partition).entries().getFirst())
                .toList();

        for (long view = 0; view < 4 * MEMBERS; view += MEMBERS) {
            for (Proposal.Entry entry : entries) {
                leader.deliver(
                        0, new Proposal(List.of(new Proposal.Entry(view, entry.batch(), entry.authenticators()))));
                group.runFor(SECOND / 1000);
            }
            for (int partition : partitions) {
                leader.lie(new Statement.AskView(partition, view + MEMBERS, false));
            }
            group.runFor(SECOND / 10);
            assertThat(follower.uncertifiedBytes()).isZero();
        }

        assertThat(follower.heldBytes).isBetween(60L * Limits.MIB, 75L * Limits.MIB);
        group.runFor(SECOND);
        assertThatTheLeaderGetsTheFollowersVote();
    }

    private static long firstViewLedBy(int member, int partition) {
        return LongStream.range(0, MEMBERS)
                .filter(view -> LeaderSchedule.leader(partition, view, MEMBERS) == member)
                .findFirst()
                .orElseThrow();
    }

    /** The leader has saved up two locks: one on a further batch, and one of a later view on the last certified batch. */
    private int strandTheFollowerWithALock() {
        int partition = partitionsOfTheLeader(1).getFirst();
        Batch certified = publishIn(partition);
        for (int member = 2; member < MEMBERS; member++) {
            leader.deliver(member, lockOn(proposalOf(MEMBERS, certified)));
        }
        group.hosts.get(2).deliver(LEADER, lockOn(proposalOf(MEMBERS, certified)));
        leader.deliver(0, lockOn(proposalOf(0, largeBatchAfter(certified))));
        group.runFor(SECOND);
        assertThat(follower.uncertifiedBytes()).isGreaterThan(Limits.MIB);
        group.runFor(40 * SECOND);
        return partition;
    }

    @Test
    void aLiarCannotHaveOneLockWrittenAndReleasedOverAndOver() {
        int partition = partitionsOfTheLeader(1).getFirst();
        Batch certified = publishIn(partition);
        group.needsNewViews = true;
        leader.sends = message -> !(message instanceof NewViews);
        leader.broadcast(lockOn(proposalOf(MEMBERS, certified)));
        group.runFor(2 * SECOND);
        leader.lie(new Statement.AskView(partition, 2 * MEMBERS, false));
        group.runFor(SECOND);
        assertThat(follower.replica.views()).containsEntry(partition, 2L * MEMBERS);

        LockChain outranked = lockOn(proposalOf(0, largeBatchAfter(certified)));
        for (int i = 0; i < 170; i++) {
            leader.deliver(0, outranked);
            group.runFor(SECOND / 5);
        }

        assertThat(follower.heldBytes).isLessThan(2L * Limits.MIB);
    }

    /** That leader cannot propose the locked batches, because its views started without them. */
    @Test
    void savedUpLocksDoNotGetAnHonestLeaderShunned() {
        int successor = 3;
        List<Integer> partitions = partitionsOfTheLeader(20);
        for (int partition : partitions) {
            leader.lie(new Statement.AskView(partition, firstViewLedBy(successor, partition), false));
        }
        group.runFor(2 * SECOND);

        partitions.forEach(partition -> leader.broadcast(lockOn(firstProposal(partition))));
        group.runFor(3 * SECOND);

        assertThat(partitions).allMatch(partition -> follower.height(partition) == 1);
        assertThat(follower.replica.gauges().conduct(successor).isShunned()).isFalse();
    }

    @Test
    void aFollowerThatLetGoOfABatchAndRestartedTakesNoSecondBaseForThatView() {
        int partition = partitionsOfTheLeader(1).getFirst();
        Proposal rival = firstProposal(partition);
        Batch base = rival.entries().getFirst().batch();
        var prepared = new Leaf(partition, MEMBERS, 1, group.roster.exchange());
        group.restartHavingPrepared(0, prepared);
        group.runFor(2 * SECOND);
        MemoryGroup.Host restarted = group.hosts.getFirst();
        assertThat(restarted.replica.status().abstaining()).isZero();
        List<Statement> said = statementsOf(restarted);

        leader.deliver(0, newView(lockOn(rival).proof()));
        leader.deliver(0, lockOn(rival));
        Submission next = group.firstSlices(LEADER, partition, IntStream.of(1), new byte[1])
                .getFirst();
        Batch onTop = Batch.after(base.head(), 0, 0, group.wallMillis(), 1, List.of(next.slice()));
        leader.deliver(0, new Proposal(List.of(new Proposal.Entry(MEMBERS, onTop, List.of(next.authenticator())))));
        group.runFor(SECOND / 2);

        assertThat(restarted.heldBytes).as("it has the base").isGreaterThan(Limits.MIB);
        assertThat(said).noneMatch(Statement.Vote.class::isInstance);
    }

    /** The liars answer with nothing, each just before the other's turn to be asked first. One of the delays is in step with that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void twoLiarsCannotKeepAPartitionsCatchUpToThemselves(int delayTenths) {
        int partition = 5;
        group.createPartitions(MEMBERS);
        group.runFor(SECOND + delayTenths * SECOND / 10);
        var answerAt = new HashMap<Integer, Long>();
        var answers = new HashMap<Integer, HistoryReply>();
        follower.reaches = (to, message) -> {
            if (to >= 5 && message instanceof HistoryQuery query) {
                answerAt.put(to, group.now + (to == 5 ? 0 : SECOND * 45 / 100));
                answers.put(to, new HistoryReply(query.purpose(), query.id(), List.of()));
                return false;
            }
            return true;
        };
        for (MemoryGroup.Host liar : group.hosts.subList(5, MEMBERS)) {
            liar.reaches = (to, message) -> {
                if (to == 0 && message instanceof Heartbeat beat) {
                    liar.deliver(0, claiming(beat, new Height(partition, 1)));
                }
                return to != 0 || !(message instanceof Heartbeat || message instanceof Proposal);
            };
        }

        for (int millis = 0; millis < 6_000; millis++) {
            if (millis == 3_000) {
                group.submit(5, 0, 0, List.of(partition), new byte[1]);
            }
            for (int liar = 5; liar < MEMBERS; liar++) {
                if (group.now >= answerAt.getOrDefault(liar, Long.MAX_VALUE)) {
                    answerAt.remove(liar);
                    group.hosts.get(liar).deliver(0, Objects.requireNonNull(answers.get(liar)));
                }
            }
            group.runFor(SECOND / 1000);
        }

        assertThat(follower.height(partition)).isEqualTo(1);
    }

    private static Heartbeat claiming(Heartbeat beat, Height height) {
        return new Heartbeat(
                beat.boot(), beat.number(), true, beat.wantsSurvey(), beat.survey(), beat.opinion(), List.of(height));
    }

    private Batch publishIn(int partition) {
        group.submit(0, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> group.hosts.stream().allMatch(host -> host.height(partition) == 1));
        return Objects.requireNonNull(follower.log.get(partition)).getFirst().first();
    }

    private Batch largeBatchAfter(Batch parent) {
        Submission slice = group.firstSlices(LEADER, parent.partition(), IntStream.of(0), MEBIBYTE)
                .getFirst();
        return Batch.after(parent.head(), 0, 0, group.wallMillis(), 1, List.of(slice.slice()));
    }

    private static Proposal proposalOf(long view, Batch batch) {
        return new Proposal(List.of(new Proposal.Entry(view, batch, List.of())));
    }

    /** The proposal is for a height that no batch can have. Followers once asked each other about the height below it. */
    @Test
    void aProposalBelowTheStartOfTheLogMakesNoHonestNodeSendWhatAnotherRefuses() {
        int partition = partitionsOfTheLeader(1).getFirst();
        group.submit(0, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> follower.height(partition) == 1);
        var certified = Objects.requireNonNull(follower.log.get(partition)).getFirst();
        group.needsNewViews = true;
        leader.sends = message -> !(message instanceof NewViews);
        leader.lie(new Statement.AskView(partition, MEMBERS, false));
        group.runFor(SECOND / 2);
        assertThat(follower.replica.views()).containsEntry(partition, (long) MEMBERS);

        assertThatHeightZeroDrawsNoBadMessage(certified);
    }

    @Test
    void norDoesItIfTheFollowerHasMissedTheFirstBatch() {
        int partition = partitionsOfTheLeader(1).getFirst();
        group.hosts.forEach(host -> host.reaches = (to, _) -> to != follower.seat.member());
        group.submit(LEADER, 0, 0, List.of(partition), new byte[1]);
        group.runUntil(() -> leader.height(partition) == 1);

        assertThatHeightZeroDrawsNoBadMessage(
                Objects.requireNonNull(leader.log.get(partition)).getFirst());
        assertThat(follower.height(partition)).isOne();
    }

    private void assertThatHeightZeroDrawsNoBadMessage(CertifiedRange certified) {
        var sent = new ArrayList<PeerMessage>();
        follower.sends = sent::add;

        var below = new ChainHead(certified.partition(), -1, 0, 0, 0, group.roster.exchange());
        Batch batch = Batch.after(
                below, 0, 0, group.wallMillis(), 1, certified.first().slices());
        // Both arrive in one turn.
        follower.replica.onPeerMessage(
                follower.receive(leader, new Proposal(List.of(new Proposal.Entry(0, batch, List.of())))));
        follower.replica.onPeerMessage(
                follower.receive(leader, new LockChain(certified.certificate(), certified.batches())));
        group.runFor(SECOND);

        assertThat(sent).isNotEmpty().allSatisfy(message -> ByteReader.decode(message.encode(), PeerMessage::read));
    }

    /** With two members down, every vote is needed. */
    private void assertThatTheLeaderGetsTheFollowersVote() {
        group.hosts.get(5).isUp = false;
        group.hosts.get(6).isUp = false;
        group.submit(0, 0, 0, List.of(LEADER), MEBIBYTE);
        assertThat(group.runUntil(() -> follower.height(LEADER) == 1)).isLessThan(SECOND / 4);
    }

    /** They are all led by {@link #LEADER}, as is one more that is left for the test to publish in. */
    private List<Integer> partitionsOfTheLeader(int count) {
        group.createPartitions((count + 1) * MEMBERS);
        return IntStream.rangeClosed(1, count)
                .mapToObj(i -> LEADER + i * MEMBERS)
                .toList();
    }

    private List<Statement> statementsOf(MemoryGroup.Host host) {
        var said = new ArrayList<Statement>();
        host.sends = message -> {
            if (message instanceof Envelope envelope) {
                said.addAll(envelope.statements());
            }
            return true;
        };
        return said;
    }

    private Proposal firstProposal(int partition) {
        return firstProposal(
                group.firstSlices(LEADER, partition, IntStream.of(0), MEBIBYTE).getFirst());
    }

    private Proposal firstProposal(Submission slice) {
        ChainHead start =
                ChainHead.genesis(group.roster.exchange(), slice.header().partition());
        Batch batch = Batch.after(start, 0, 0, group.wallMillis(), 1, List.of(slice.slice()));
        return new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator()))));
    }

    /** A vote as that member would have cast it before it let go of the batch. */
    private Envelope vote(Phase phase, int voter, Proposal proposal) {
        var vote = new Statement.Vote(phase, proposal.bundle().id(), LeafSet.ALL);
        return Envelope.sign(group.roster, 0, voter, group.signingKeyOf(voter), List.of(vote));
    }

    /** Starts the leader's next view from that lock, which none of the reports names. */
    private NewViews newView(QuorumProof base) {
        int partition = base.leaf().partition();
        ChainHead start = ChainHead.genesis(group.roster.exchange(), partition);
        var viewChange = new Statement.ViewChange(MEMBERS, new Leaf(partition, 0, 0, start.hash()), List.of());
        List<Signed<Statement.ViewChange>> reports = IntStream.rangeClosed(1, 5)
                .mapToObj(
                        voter -> Envelope.sign(group.roster, 0, voter, group.signingKeyOf(voter), List.of(viewChange)))
                .map(envelope -> new Signed<>(viewChange, envelope.proofOf(0)))
                .toList();
        return new NewViews(List.of(new NewView(MEMBERS, base.leaf(), base, reports)));
    }

    private LockChain lockOn(Proposal proposal) {
        return proofOn(Phase.PREPARE, proposal);
    }

    private LockChain proofOn(Phase phase, Proposal proposal) {
        List<SignedVote> votes = IntStream.rangeClosed(1, 5)
                .mapToObj(voter ->
                        new SignedVote(LeafSet.ALL, vote(phase, voter, proposal).proofOf(0)))
                .toList();
        var proof = new QuorumProof(
                phase, proposal.bundle().leaf(0), proposal.bundle().pathOf(0), votes);
        return new LockChain(proof, List.of(proposal.entries().getFirst().batch()));
    }
}
