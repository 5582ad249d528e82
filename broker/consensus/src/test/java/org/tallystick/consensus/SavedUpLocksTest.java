package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.LockChain;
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
        LIARS.forEach(liar -> group.hosts.get(liar).sends = message -> !(message instanceof Proposal));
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
