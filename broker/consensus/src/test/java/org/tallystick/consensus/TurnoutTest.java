package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.Hashing;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Envelope;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.governance.Catalog;

/** OUT-12: a member whose heartbeats arrive is not yet one to spare. */
class TurnoutTest {
    private static final long SECOND = 1_000_000;
    private static final int SICK = 3;

    private final MemoryGroup group = new MemoryGroup(4);
    private long sequence;

    TurnoutTest() {
        group.createPartitions(2);
        publishFor(5);
        assertOneIsToSpare();
    }

    @Test
    void aMemberThatGetsNoBatchesIsNotToSpareUntilItHasThemEvenIfAllFallsIdle() {
        dropOnTheWayToIt(message -> message instanceof Proposal || message instanceof HistoryReply);
        publishFor(6);
        assertNoneIsToSpare();

        group.runFor(60 * SECOND);
        assertNoneIsToSpare();

        dropOnTheWayToIt(_ -> false);
        group.runFor(30 * SECOND);
        assertOneIsToSpare();
    }

    @Test
    void oneMissedBatchIsEnough() {
        dropOnTheWayToIt(message -> message instanceof Proposal || message instanceof HistoryReply);
        group.submit(0, 0, sequence++, List.of(1), new byte[1]);
        group.runFor(6 * SECOND);

        assertNoneIsToSpare();
    }

    @Test
    void aMemberThatKeepsUpButWhoseVotesDoNotArriveIsNotToSpare() {
        group.hosts.get(SICK).reaches = (_, message) -> !(message instanceof Envelope);
        publishFor(6);
        assertThat(group.hosts.get(SICK).replica.gauges().partitionsFarBehind()).isZero();
        assertNoneIsToSpare();

        group.hosts.get(SICK).reaches = (_, _) -> true;
        publishFor(2);
        assertOneIsToSpare();
    }

    @Test
    void soundMembersNeverTrailHoweverSeldomAppsPublish() {
        for (int pauseTenths = 1; pauseTenths < 60; pauseTenths += 3) {
            group.submit(0, 0, sequence++, List.of(1), new byte[1]);
            for (int tenth = 0; tenth < pauseTenths; tenth++) {
                group.runFor(SECOND / 10);
                assertOneIsToSpare();
            }
        }
    }

    /** In a table that probes linearly, each of these would be compared with all before it (P8). */
    @Test
    void aLiarCannotHoldUpAReplicaByNamingPartitionsWhoseHashesCollide() {
        long ordinaryNanos = cpuNanosToHearOf(IntStream.iterate(100, partition -> partition + 1));
        long collidingNanos = cpuNanosToHearOf(IntStream.iterate(100, partition -> partition + 1)
                .filter(partition -> Hashing.evenHash((long) partition, (1 << 19) - 1) < 1 << 12));

        assertThat(collidingNanos).isLessThan(20 * ordinaryNanos);
    }

    private static long cpuNanosToHearOf(IntStream partitions) {
        List<Height> heights = partitions
                .limit(Catalog.MAX_HOSTED_PER_GROUP)
                .mapToObj(partition -> new Height(partition, 1))
                .toList();
        var fresh = new MemoryGroup(4);
        var opinion = new Heartbeat.Opinion(0, false, 0, 0, 0);
        fresh.hosts.get(SICK).deliver(0, new Heartbeat(1, 1, true, false, null, opinion, heights));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadCpuTime();
        fresh.runFor(SECOND / 100);
        return threads.getCurrentThreadCpuTime() - before;
    }

    private void assertOneIsToSpare() {
        assertThat(group.hosts).allSatisfy(host -> {
            assertThat(host.replica.status().slowVoters()).isZero();
            assertThat(host.replica.status().hasLinksToSpare()).isTrue();
        });
    }

    private void assertNoneIsToSpare() {
        assertThat(group.hosts.subList(0, SICK)).allSatisfy(host -> {
            ReplicaStatus status = host.replica.status();
            assertThat(status.voters()).as("those that say that they vote").isEqualTo(4);
            assertThat(status.slowVoters()).isEqualTo(1);
            assertThat(status.slow().get(SICK)).isTrue();
            assertThat(status.hasLinksToSpare()).isFalse();
            assertThat(IntStream.range(0, 4).filter(host.replica.gauges()::isTrailing))
                    .containsExactly(SICK);
        });
    }

    private void dropOnTheWayToIt(Predicate<PeerMessage> isLost) {
        group.hosts.forEach(host -> host.reaches = (to, message) -> to != SICK || !isLost.test(message));
    }

    private void publishFor(int seconds) {
        for (int i = 0; i < 4 * seconds; i++) {
            group.submit(0, 0, sequence++, List.of(1), new byte[1]);
            group.runFor(SECOND / 4);
        }
    }
}
