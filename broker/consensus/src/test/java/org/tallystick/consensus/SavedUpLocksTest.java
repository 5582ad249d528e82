package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.EvidenceNotice;
import org.tallystick.consensus.message.LeaderVote;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.knownbugs.KnownBug;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.governance.SetLimit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.LeafSet;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.proof.QuorumProof;
import org.tallystick.ledger.proof.SignedVote;

/**
 * A lying leader has three honest members prepare a batch in each of its partitions, and keeps the two liars' votes to itself. No share or
 * rate can refuse such a lock, so it must not stay good for long (P9).
 */
class SavedUpLocksTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 5;
    private static final int LED = 4;
    private static final List<Integer> LIARS = List.of(LEADER, 6);
    private static final List<Integer> PREPARERS = List.of(0, 1, 2);

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);

    @Test
    void locksThatHaveBeenSavedForMinutesAreVoid() {
        assertThat(recordsLoggedByLocksShownAfter(420)).isZero();
    }

    @Test
    void thoughTheyWereGood() {
        assertThat(recordsLoggedByLocksShownAfter(5)).isEqualTo(LED);
    }

    /** A lying leader gets 135 MiB past that share at once: see {@link SharesTest}. Locks must add nothing to it. */
    @Test
    @KnownBug("NEW-PROGRESS-8")
    void norDoTheLastMinutesLocksOverrunAShare() {
        int each = 50;
        group.createPartitions(3 * each * MEMBERS);
        group.enact(new SetLimit(Limit.RETAINED_BYTES, "", Limits.MIB));
        LIARS.forEach(liar -> group.hosts.get(liar).sends = message -> !betrays(message));
        var locks = new ArrayList<LockChain>();
        for (int i = 0; i < 3 * each; i++) {
            group.runFor(i > 0 && i % each == 0 ? 35 * SECOND : 0);
            locks.add(saveUpALock(LEADER + i * MEMBERS, Limits.MIB));
        }

        for (LockChain lock : locks) {
            leader.broadcast(lock);
            group.runFor(SECOND / 5);
        }
        group.runFor(20 * SECOND);

        MemoryGroup.Host witness = group.hosts.getFirst();
        long mebibytes = locks.stream()
                .mapToLong(lock -> witness.nextOffset(lock.proof().leaf().partition()))
                .sum();
        assertThat(mebibytes).isLessThanOrEqualTo(135);
    }

    /** To a voter, an honest leader whose batches find no quorum looks like one that saves up locks. P8 must not pay for that. */
    @Test
    void publishingResumesSoonAfterHonestLeadersHaveAbandonedManyBatches() {
        var four = new MemoryGroup(4, withUncertifiedBytes(256 * Limits.KIB));
        four.createPartitions(20);
        four.hosts.forEach(host -> host.sends = message -> !isAVote(message));
        four.hosts.get(3).sends = message -> !isAVote(message) && !(message instanceof Proposal);
        for (int round = 0; round < 4; round++) {
            four.submit(0, 0, 0, partitionsOf(round), new byte[128 * Limits.KIB]);
            four.runFor(10 * SECOND);
        }
        MemoryGroup.Host witness = four.hosts.getFirst();
        assertThat(witness.heldBytes).isGreaterThan(2L * Limits.MIB);
        assertThat(witness.nextOffset(1)).isZero();

        four.hosts.forEach(host -> host.sends = _ -> true);
        four.hosts.get(3).sends = _ -> false;
        four.submit(0, 0, 0, partitionsOf(4), new byte[1]);

        long took =
                four.runUntil(() -> partitionsOf(4).stream().allMatch(partition -> witness.nextOffset(partition) == 1));
        assertThat(took).isLessThan(30 * SECOND);
    }

    /** The liars run honest replicas, whose own votes rival the forged ones. A leader that is caught so loses its partitions. */
    private static boolean betrays(PeerMessage message) {
        return message instanceof Proposal || message instanceof EvidenceNotice || message instanceof LeaderVote;
    }

    private static boolean isAVote(PeerMessage message) {
        return message instanceof Envelope envelope
                && envelope.statements().stream().anyMatch(Statement.Vote.class::isInstance);
    }

    private static List<Integer> partitionsOf(int round) {
        return IntStream.rangeClosed(4 * round + 1, 4 * round + 4).boxed().toList();
    }

    private static Tuning withUncertifiedBytes(long bytes) {
        Tuning usual = Tuning.DEFAULT;
        return new Tuning(
                usual.paceMicros(),
                usual.heartbeatMicros(),
                usual.silenceMicros(),
                usual.minPatienceMicros(),
                usual.probationMicros(),
                usual.clockToleranceMillis(),
                bytes);
    }

    private long recordsLoggedByLocksShownAfter(int seconds) {
        group.createPartitions(LED * MEMBERS);
        List<Integer> partitions =
                IntStream.range(0, LED).mapToObj(i -> LEADER + i * MEMBERS).toList();
        LIARS.forEach(liar -> group.hosts.get(liar).sends = message -> !(message instanceof Proposal));
        List<LockChain> locks =
                partitions.stream().map(partition -> saveUpALock(partition, 1)).toList();
        for (int second = 0; second < seconds; second++) {
            group.runFor(SECOND);
        }

        locks.forEach(leader::broadcast);
        group.runFor(10 * SECOND);

        return partitions.stream().mapToLong(group.hosts.getFirst()::nextOffset).sum();
    }

    private LockChain saveUpALock(int partition, int bytes) {
        Submission slice = group.firstSlices(LEADER, partition, IntStream.of(0), new byte[bytes])
                .getFirst();
        ChainHead genesis = ChainHead.genesis(group.roster.exchange(), partition);
        Batch batch = Batch.after(genesis, 0, 0, group.wallMillis(), leader.height(0), List.of(slice.slice()));
        var proposal = new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator()))));
        var prepare = new Statement.Vote(Phase.PREPARE, proposal.bundle().id(), LeafSet.ALL);
        var envelopes = new ArrayList<Envelope>();
        for (int voter : PREPARERS) {
            group.hosts.get(voter).reaches = (to, message) -> {
                if (to == LEADER
                        && message instanceof Envelope envelope
                        && envelope.statements().contains(prepare)) {
                    envelopes.add(envelope);
                }
                return true;
            };
            leader.deliver(voter, proposal);
            group.runFor(SECOND / 10);
        }
        LIARS.forEach(liar ->
                envelopes.add(Envelope.sign(group.roster, 0, liar, group.signingKeyOf(liar), List.of(prepare))));
        List<SignedVote> votes = envelopes.stream()
                .map(envelope -> new SignedVote(
                        LeafSet.ALL, envelope.proofOf(envelope.statements().indexOf(prepare))))
                .toList();
        var proof = new QuorumProof(
                Phase.PREPARE, proposal.bundle().leaf(0), proposal.bundle().pathOf(0), votes);
        return new LockChain(proof, List.of(batch));
    }
}
