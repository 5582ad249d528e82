package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.core.Rounds;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.LockChain;
import org.tallystick.consensus.message.LockQuery;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.governance.CreateTopic;
import org.tallystick.ledger.governance.GovernanceShares;
import org.tallystick.ledger.governance.Limit;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Limits;
import org.tallystick.ledger.log.Submission;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Refusal;

/** Two lying members, and any apps that they care to vouch for, do their worst with messages that are all well signed. */
class AttackTest {
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int LIAR = 1;
    private static final byte[] MEBIBYTE = new byte[Limits.MIB];

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host liar = group.hosts.get(LIAR);
    private final MemoryGroup.Host victim = group.hosts.getFirst();

    @Test
    void aLeaderCannotFillOneFollowerWithBatchesThatNobodyElseSees() {
        group.createPartitions(200 * MEMBERS);

        for (int partition = LIAR; partition < 200 * MEMBERS; partition += MEMBERS) {
            liar.deliver(0, firstProposal(partition, MEBIBYTE));
            group.runFor(10_000);
        }

        assertThat(victim.heldBytes).isBetween(40L * Limits.MIB, 70L * Limits.MIB);
        group.hosts.get(LIAR).isUp = false;
        group.hosts.get(6).isUp = false;
        publishThroughTheVictim(2);
    }

    @Test
    void twoLiarsCannotPassAPartitionBackAndForthToKeepASliceOut() {
        group.createPartitions(MEMBERS);
        int accomplice = LeaderSchedule.leader(LIAR, 1, MEMBERS);
        List.of(LIAR, accomplice)
                .forEach(member -> group.hosts.get(member).sends = message -> !(message instanceof Proposal));
        var viewsSeen = new HashSet<Long>();

        group.submit(0, 0, 0, List.of(LIAR), new byte[1]);
        long took = group.runUntil(() -> {
            long view = Objects.requireNonNull(victim.replica.views().get(LIAR));
            viewsSeen.add(view);
            if (view % MEMBERS == 1) {
                // Before it is blamed, the second liar hands back to the first, whose successor it is.
                group.hosts.get(accomplice).lie(new Statement.AskView(LIAR, view + MEMBERS - 1, false));
                liar.lie(new Statement.AskView(LIAR, view + MEMBERS - 1, false));
            }
            return victim.height(LIAR) == 1;
        });

        assertThat(viewsSeen).contains(0L, 1L);
        assertThat(took).isLessThan(5 * SECOND);
    }

    @Test
    void inventedPublishersUseUpOnlyTheirOwnMembersRoomInAPartition() {
        group.createPartitions(MEMBERS);
        int partition = 2;

        for (int from = 0; from < 40_000; from += 1_000) {
            liar.deliver(
                    partition,
                    new Relay(group.firstSlices(LIAR, partition, IntStream.range(from, from + 1_000), new byte[1])));
            group.runFor(SECOND / 10);
        }
        victim.submit(group.firstSlices(LIAR, partition, IntStream.of(40_000), new byte[1]));
        group.runFor(3 * SECOND);

        assertThat(victim.refusals).containsExactly(Refusal.OVER_QUOTA);
        publishThroughTheVictim(partition);
        assertThat(victim.replica.status().leaderChanges()).isZero();
    }

    @Test
    void paddingTheGovernanceLogUsesUpOnlyThatMembersShareOfIt() {
        assertThatThrownBy(() -> group.hosts
                        .get(2)
                        .inspect(group.firstSlices(LIAR, 0, IntStream.of(0), MEBIBYTE)
                                .getFirst()))
                .isInstanceOf(NoSuchElementException.class);
        List<byte[]> padding = Collections.nCopies(500, new byte[100]);
        long cost = GovernanceShares.costOf(
                group.newApp(LIAR, "padder").slice(0, 0, padding).slice());
        for (int app = 0; app < Limit.GOVERNANCE_BYTES.atFounding() / cost; app++) {
            liar.submit(List.of(group.newApp(LIAR, "padder").slice(0, 0, padding)));
            group.runFor(SECOND / 10);
        }
        long height = victim.height(0);
        liar.submit(List.of(group.newApp(LIAR, "padder").slice(0, 0, padding)));
        group.runFor(3 * SECOND);

        assertThat(liar.refusals).containsExactly(Refusal.OVER_QUOTA);
        assertThat(victim.height(0)).isEqualTo(height);
        group.submit(0, 0, 0, List.of(0), new CreateTopic("still-possible", 1).encode());
        group.runUntil(() -> victim.replica.status().partitions() == 2);
        assertThat(victim.replica.status().leaderChanges()).isZero();
    }

    @Test
    void smallQuestionsCannotMakeANodeSendWithoutEnd() {
        group.createPartitions(MEMBERS);
        // With no attestations the batch stays locked but uncertified, so each answer carries it.
        group.hosts.forEach(host -> host.sends = message -> !(message instanceof Envelope envelope)
                || envelope.statements().stream()
                        .noneMatch(said -> said instanceof Statement.Vote vote && vote.phase() == Phase.COMMIT));
        group.submit(0, 0, 0, List.of(2), MEBIBYTE);
        group.runFor(SECOND / 10);
        var answeredBytes = new AtomicLong();
        victim.sends = message -> {
            if (message instanceof LockChain chain) {
                chain.batches().forEach(batch -> answeredBytes.addAndGet(batch.sizeBytes()));
            }
            return !(message instanceof LockChain);
        };

        IntStream.range(0, 10_000).forEach(_ -> liar.deliver(0, new LockQuery(new Height(2, 0))));
        group.runFor(SECOND / 10);
        long toTheLiar = answeredBytes.get();
        group.hosts.get(3).deliver(0, new LockQuery(new Height(2, 0)));
        group.runFor(SECOND / 10);

        assertThat(toTheLiar).isBetween((long) Limits.MIB, 64L * Limits.MIB);
        assertThat(answeredBytes.get()).isGreaterThan(toTheLiar);
    }

    @Test
    void slicesThatCanNeverBeLoggedDoNotCrowdOutAnHonestMembersApps() {
        group.createPartitions(MEMBERS);
        int partition = 2;

        // They skip their first sequence number. Some come from the liar's node, and some from its apps.
        for (int i = 0; i < 48; i++) {
            liar.deliver(0, new Relay(group.slices(LIAR, partition, IntStream.of(i), 1, MEBIBYTE)));
            victim.submit(group.slices(LIAR, partition, IntStream.of(100 + i), 1, MEBIBYTE));
        }
        group.runFor(SECOND / 10);
        victim.refusals.clear();
        for (int sequence = 0; sequence < 10; sequence++) {
            group.submit(0, 0, sequence, List.of(partition), new byte[1]);
        }
        group.runFor(SECOND / 10);

        assertThat(victim.refusals).isEmpty();
        assertThat(victim.log.getOrDefault(partition, List.of())).isNotEmpty();
        assertThat(Objects.requireNonNull(victim.log.get(partition))
                        .getLast()
                        .last()
                        .head()
                        .nextOffset())
                .isEqualTo(10);
    }

    @Test
    void aSliceIsNotCalledAGapWhileItsPredecessorLacksOnlyTheCertificate() {
        group.createPartitions(MEMBERS);
        int partition = 2;
        group.hosts.forEach(host -> host.sends = message -> !(message instanceof Relay)
                && (!(message instanceof Envelope envelope)
                        || envelope.statements().stream()
                                .noneMatch(
                                        said -> said instanceof Statement.Vote vote && vote.phase() == Phase.ATTEST)));
        group.submit(partition, 0, 0, List.of(partition), new byte[1]);
        group.runFor(SECOND / 10);

        group.submit(0, 0, 1, List.of(partition), new byte[1]);
        group.runFor(10 * SECOND);
        group.hosts.forEach(host -> host.sends = _ -> true);

        assertThat(victim.refusals).isEmpty();
        group.runUntil(() -> victim.height(partition) == 2);
    }

    @Test
    void proposalsForViewsThatNeverComeDoNotSlowAnHonestLeadersPartition() {
        group.createPartitions(MEMBERS);
        int partition = 2;
        long alone = bytesAllocatedInPublishing(partition, 0);
        Submission slice =
                group.firstSlices(LIAR, partition, IntStream.of(0), new byte[1]).getFirst();
        var farAhead = new ChainHead(partition, 1_000, 0, 0, 0, group.roster.exchange());
        Batch batch = Batch.after(farAhead, 0, 0, group.wallMillis(), 1, List.of(slice.slice()));

        LongStream.iterate(1, view -> view + 1)
                .filter(view -> LeaderSchedule.leader(partition, view, MEMBERS) == LIAR)
                .limit(Rounds.MAX_ROUNDS_PER_PROPOSER)
                .forEach(view -> liar.deliver(0, new Proposal(List.of(new Proposal.Entry(view, batch, List.of())))));
        group.runFor(SECOND);

        // Allocation stands in for work, because it does not depend on the machine's speed.
        assertThat(bytesAllocatedInPublishing(partition, 20)).isLessThan(3 * alone / 2);
    }

    @Test
    void membersThatHaveStoppedLyingCountAgainInALeaderChange() {
        group.createPartitions(MEMBERS);
        int partition = 2;
        var noLock = new Leaf(
                partition,
                0,
                0,
                ChainHead.genesis(group.roster.exchange(), partition).hash());
        for (long view = 1_000_000; view < 1_000_000 + MEMBERS; view++) {
            liar.lie(new Statement.ViewChange(view, noLock, List.of()));
            group.hosts.get(6).lie(new Statement.ViewChange(view, noLock, List.of()));
        }
        group.runFor(10 * SECOND);

        group.hosts.get(partition).isUp = false;

        assertThat(publishThroughTheVictim(partition)).isLessThan(2 * SECOND);
    }

    private long bytesAllocatedInPublishing(int partition, int firstSequence) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int sequence = firstSequence; sequence < firstSequence + 20; sequence++) {
            long height = victim.height(partition);
            group.submit(0, 0, sequence, List.of(partition), new byte[1]);
            group.runUntil(() -> victim.height(partition) > height);
        }
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private Proposal firstProposal(int partition, byte[] record) {
        Submission slice =
                group.firstSlices(LIAR, partition, IntStream.of(0), record).getFirst();
        Batch batch = Batch.after(
                ChainHead.genesis(group.roster.exchange(), partition),
                0,
                0,
                group.wallMillis(),
                1,
                List.of(slice.slice()));
        return new Proposal(List.of(new Proposal.Entry(0, batch, List.of(slice.authenticator()))));
    }

    /** Returns how long it took. */
    private long publishThroughTheVictim(int partition) {
        long before = victim.height(partition);
        group.submit(0, 0, 0, List.of(partition), new byte[1]);
        return group.runUntil(() -> victim.height(partition) > before);
    }
}
