package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Statement;
import org.tallystick.consensus.rules.Holdings;
import org.tallystick.ledger.proof.Phase;
import org.tallystick.ledger.roster.LeaderSchedule;

/** All that an honest leader has under way fits into a follower's allowance for it, whatever that allowance is (P8). */
class LeaderWindowTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 1;
    private static final List<Integer> PARTITIONS = IntStream.iterate(1, id -> id + 1)
            .filter(id -> LeaderSchedule.leader(id, 0, MEMBERS) == LEADER)
            .limit(40)
            .boxed()
            .toList();

    /** A follower takes batches up in another order when it has had to catch up in some of their partitions. */
    @ParameterizedTest
    @ValueSource(longs = {5_449, 16_000})
    void aBareQuorumDoesNotJamWhenOneFollowerTakesTheBatchesInAnotherOrder(long allowanceBytes) {
        MemoryGroup group = groupWith(allowanceBytes);
        MemoryGroup.Host leader = group.hosts.get(LEADER);
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        var heldBack = new ArrayList<Proposal>();
        leader.reaches = (to, message) -> !(to == 0 && message instanceof Proposal proposal && heldBack.add(proposal));

        for (int partition : PARTITIONS) {
            group.submit(LEADER, 0, 0, List.of(partition), new byte[1]);
            group.runFor(4 * MILLISECOND);
        }
        leader.reaches = (_, _) -> true;
        heldBack.reversed().forEach(proposal -> leader.deliver(0, proposal));
        group.runUntil(() -> PARTITIONS.stream().allMatch(partition -> leader.height(partition) > 0));

        assertThat(PARTITIONS.stream().map(leader.replica.views()::get)).containsOnly(0L);
    }

    @ParameterizedTest
    @ValueSource(longs = {5_449, 16_000})
    void oneBundleCannotOverrunTheAllowance(long allowanceBytes) {
        MemoryGroup group = groupWith(allowanceBytes);
        var underWay = new ArrayList<Proposal.Entry>();
        group.hosts.get(LEADER).reaches = (to, message) -> {
            if (to == 0 && message instanceof Proposal proposal) {
                underWay.addAll(proposal.entries());
            }
            return !(message instanceof Proposal);
        };

        group.submit(LEADER, 0, 0, PARTITIONS, new byte[1]);
        group.runFor(100 * MILLISECOND);

        assertThat(underWay.stream()
                        .mapToLong(entry -> entry.batch().sizeBytes() + Holdings.OVERHEAD_BYTES)
                        .sum())
                .isPositive()
                .isLessThan(allowanceBytes);
    }

    /** The window cannot help a follower that learns late of a certificate. It must come back to the batch by itself. */
    @Test
    void aFollowerThatIsStillFullOfTheLastBatchPreparesTheNextOnceThatIsCertified() {
        MemoryGroup group = groupWith(1);
        MemoryGroup.Host leader = group.hosts.get(LEADER);
        MemoryGroup.Host follower = group.hosts.getFirst();
        group.hosts.subList(5, MEMBERS).forEach(host -> host.isUp = false);
        var late = new ArrayList<Runnable>();
        group.hosts.forEach(host -> host.reaches =
                (to, message) -> !(to == 0 && attests(message) && late.add(() -> host.deliver(0, message))));

        group.submit(LEADER, 0, 0, PARTITIONS.subList(0, 2), new byte[1]);
        group.runFor(20 * MILLISECOND);
        assertThat(leader.height(PARTITIONS.get(0))).isPositive();
        assertThat(follower.height(PARTITIONS.get(0))).isZero();
        assertThat(leader.height(PARTITIONS.get(1))).isZero();
        group.hosts.forEach(host -> host.reaches = (_, _) -> true);
        late.forEach(Runnable::run);

        assertThat(group.runUntil(() -> leader.height(PARTITIONS.get(1)) > 0))
                .as("simulated time, which must not include a timeout")
                .isLessThan(250 * MILLISECOND);
        assertThat(PARTITIONS.stream().map(leader.replica.views()::get)).containsOnly(0L);
    }

    private static boolean attests(PeerMessage message) {
        return message instanceof Envelope envelope
                && envelope.statements().stream()
                        .anyMatch(
                                statement -> statement instanceof Statement.Vote vote && vote.phase() == Phase.ATTEST);
    }

    private static MemoryGroup groupWith(long allowanceBytes) {
        Tuning real = Tuning.DEFAULT;
        var group = new MemoryGroup(
                MEMBERS,
                new Tuning(
                        real.paceMicros(),
                        real.heartbeatMicros(),
                        real.silenceMicros(),
                        real.minPatienceMicros(),
                        real.probationMicros(),
                        real.clockToleranceMillis(),
                        allowanceBytes));
        group.createPartitions(PARTITIONS.getLast());
        return group;
    }
}
