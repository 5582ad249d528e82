package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.wire.Refusal;
import org.tallystick.ledger.wire.Standing;

/** Times here are simulated, so they count trips and timers, not the speed of the machine. */
class ReplicaTest {
    private static final List<Integer> PARTITIONS =
            IntStream.rangeClosed(1, 200).boxed().toList();
    private static final long SECOND = 1_000_000;

    private MemoryGroup group = new MemoryGroup(7);

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 10})
    void partitionsShareTheirSyncsAndIdleOnesCostNone(int members) {
        group = new MemoryGroup(members);
        group.createPartitions(PARTITIONS.size());
        group.runFor(SECOND);
        group.flushes = 0;
        assertThat(publish(0)).isLessThan(10_000);
        group.runFor(SECOND);
        assertThat(group.flushes).isLessThan(15L * members);
        group.flushes = 0;
        group.runFor(5 * SECOND);
        assertThat(group.flushes).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7, 10})
    void pacingCostsAMessageThatFollowsOtherWorkOneIntervalAtMost(int members) {
        group = new MemoryGroup(members);
        group.createPartitions(PARTITIONS.size());
        group.runFor(SECOND);
        // The other work is one batch of the governance log. Creating a topic takes two.
        group.govern(out -> out.u8(0));
        group.flushes = 0;
        long rightAfterOtherWork = publish(0);
        group.runFor(SECOND);
        assertThat(group.flushes).isLessThan(15L * members);

        assertThat(rightAfterOtherWork).isLessThanOrEqualTo(publish(1) + Tuning.DEFAULT.paceMicros());
    }

    @Test
    void twoDeadMembersAreReplacedInOneStep() {
        group.createPartitions(PARTITIONS.size());
        publish(0);
        group.hosts.get(3).isUp = false;
        group.hosts.get(5).isUp = false;
        assertThat(publish(1)).isLessThan(3 * SECOND / 2);
        assertThat(status(0).ledBy().get(3) + status(0).ledBy().get(5)).isZero();
    }

    @Test
    void withoutAQuorumSlicesAreRefused() {
        group.createPartitions(PARTITIONS.size());
        List.of(1, 2, 3).forEach(member -> group.hosts.get(member).isUp = false);
        group.runUntil(() -> status(0).standing() == Standing.CUT_OFF);
        group.submit(0, 0, 0, List.of(1), new byte[1]);
        group.runFor(SECOND);
        assertThat(group.hosts.getFirst().refusals).containsExactly(Refusal.UNAVAILABLE);
    }

    @Test
    void whatWasUnderWayWhenTheQuorumWasLostGoesThroughSoonAfterItIsBack() {
        group.createPartitions(PARTITIONS.size());
        publish(0);
        List<MemoryGroup.Host> cutOff = group.hosts.subList(1, 4);
        cutOff.forEach(host -> host.isUp = false);
        group.submit(0, 0, 1, PARTITIONS, new byte[100]);
        group.runFor(12 * SECOND);
        cutOff.forEach(host -> host.isUp = true);

        assertThat(group.runUntil(() -> PARTITIONS.stream()
                        .allMatch(id -> group.hosts.getFirst().height(id) == 2)))
                .isLessThan(SECOND);
    }

    @Test
    void aRepeatedSkippedOrFencedSequenceNumberIsNotLogged() {
        group.createPartitions(PARTITIONS.size());
        group.submit(0, 5, 0, List.of(1), new byte[1]);
        group.runFor(SECOND);
        group.submit(0, 5, 0, List.of(1), new byte[2]);
        group.submit(0, 4, 1, List.of(1), new byte[1]);
        group.submit(0, 5, 2, List.of(1), new byte[1]);
        group.runFor(5 * SECOND);
        MemoryGroup.Host home = group.hosts.getFirst();
        assertThat(home.height(1)).isEqualTo(1);
        assertThat(home.passed).hasSize(2);
        assertThat(home.refusals).containsExactly(Refusal.SEQUENCE_GAP);
        assertThat(status(0).leaderChanges()).isZero();
    }

    @Test
    void storesThatAreFullForAMomentCostNoLeaderItsPlace() {
        group.createPartitions(PARTITIONS.size());
        List<MemoryGroup.Host> full = group.hosts.subList(4, 7);
        full.forEach(host -> host.replica.setStoreFull(true));
        group.submit(0, 0, 0, PARTITIONS, new byte[100]);
        group.runFor(SECOND / 5);
        assertThat(PARTITIONS).allMatch(id -> group.hosts.getFirst().height(id) == 0);

        full.forEach(host -> host.replica.setStoreFull(false));

        assertThat(publish(1)).isLessThan(SECOND / 5);
        assertThat(status(0).leaderChanges()).isZero();
    }

    @Test
    void aWipedMemberAbstainsThenVotesAndLeadsAgain() {
        group.createPartitions(PARTITIONS.size());
        publish(0);
        List<Integer> ledAtFirst = status(0).ledBy();
        group.wipeAndRestart(2);
        group.runUntil(() -> status(2).standing() == Standing.CURRENT);
        assertThat(status(2).abstaining()).isGreaterThan(PARTITIONS.size() / 2);
        assertThat(group.hosts.get(2).height(PARTITIONS.getLast())).isEqualTo(1);

        assertThat(group.runUntil(() -> status(2).abstaining() == 0)).isLessThan(2 * SECOND);
        group.runUntil(() -> status(0).ledBy().equals(ledAtFirst));
        group.hosts.get(4).isUp = false;
        group.hosts.get(6).isUp = false;
        publish(1);
    }

    /** Returns how long it took until every live member had certified the slices. */
    private long publish(long sequence) {
        group.submit(0, 0, sequence, PARTITIONS, new byte[100]);
        return group.runUntil(() -> group.hosts.stream()
                .filter(host -> host.isUp)
                .allMatch(host -> PARTITIONS.stream().allMatch(id -> host.nextOffset(id) == sequence + 1)));
    }

    private ReplicaStatus status(int member) {
        return group.hosts.get(member).replica.status();
    }
}
