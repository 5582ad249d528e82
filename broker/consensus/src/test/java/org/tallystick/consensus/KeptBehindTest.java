package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Heartbeat;
import org.tallystick.consensus.message.Height;
import org.tallystick.consensus.message.HistoryReply;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/**
 * Two liars log their own slices, and hide each batch from one honest replica. They also claim to have what it lacks, and do not answer
 * when it asks them. So every honest replica is always a few seconds behind somewhere. None may take that as a reason to turn its
 * clients away for ever (P8).
 */
class KeptBehindTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int HONEST = 5;
    private static final int PARTITIONS = 30 * MEMBERS;
    private static final int QUIET = 1;

    private static final List<Integer> THEIRS = IntStream.rangeClosed(1, PARTITIONS)
            .filter(partition -> LeaderSchedule.leader(partition, 0, MEMBERS) >= HONEST)
            .boxed()
            .toList();

    private record Held(long until, MemoryGroup.Host from, int to, PeerMessage message) {}

    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final List<MemoryGroup.Host> honest = group.hosts.subList(0, HONEST);
    private int slices;

    KeptBehindTest() {
        group.createPartitions(PARTITIONS);
    }

    private static boolean isHidden(int partition, int from) {
        return THEIRS.indexOf(partition) % HONEST == from;
    }

    private static boolean isSentAsItIs(MemoryGroup.Host liar, int to, PeerMessage message) {
        if (message instanceof Heartbeat beat) {
            List<Height> claimed = THEIRS.stream()
                    .filter(partition -> isHidden(partition, to))
                    .map(partition -> new Height(partition, 1_000_000))
                    .toList();
            liar.deliver(
                    to,
                    new Heartbeat(
                            beat.boot(),
                            beat.number(),
                            true,
                            beat.wantsSurvey(),
                            beat.survey(),
                            beat.opinion(),
                            claimed));
            return false;
        }
        return !(message instanceof HistoryReply)
                && !(message instanceof Proposal proposal
                        && proposal.entries().stream()
                                .anyMatch(entry -> isHidden(entry.batch().partition(), to)));
    }

    /** The liars write to each of their partitions in turn. */
    private void runUntil(BooleanSupplier done, long mostMicros) {
        for (long end = group.now + mostMicros; group.now < end && !done.getAsBoolean(); slices++) {
            int partition = THEIRS.get(slices % THEIRS.size());
            int liar = LeaderSchedule.leader(partition, 0, MEMBERS);
            group.hosts
                    .get(liar)
                    .submit(group.slices(liar, partition, IntStream.of(0), slices / THEIRS.size(), new byte[1]));
            group.runFor(10 * MILLISECOND);
            while (!held.isEmpty() && held.element().until() <= group.now) {
                Held due = held.remove();
                due.from().deliver(due.to(), due.message());
            }
        }
    }

    private static boolean isCurrent(MemoryGroup.Host host) {
        return host.replica.status().standing() == Standing.CURRENT;
    }

    private static boolean isAway(MemoryGroup.Host host) {
        return host.replica.status().hasSteppedDown();
    }

    private void stepDown(MemoryGroup.Host host) {
        host.replica.setStoreFull(true);
        group.runUntil(() -> !isCurrent(host));
        host.replica.setStoreFull(false);
    }

    /** An overload comes in four waves, and is over before the liars begin. After the last, each node means to stay away for 16 s. */
    @Test
    void nodesThatHaveSteppedDownInTurnAllReturn() {
        for (int wave = 0; wave < 4; wave++) {
            group.runUntil(() -> honest.stream().allMatch(KeptBehindTest::isCurrent));
            honest.forEach(this::stepDown);
        }
        beginToLie();

        assertThatPublishingResumes();
        // A node that is needed serves clients even while it is away, but it leads nothing and accuses nobody.
        runUntil(() -> honest.stream().noneMatch(KeptBehindTest::isAway), 120 * SECOND);
        assertThat(honest).noneMatch(KeptBehindTest::isAway);
    }

    /** Full answers to queries for history take a little over a second, as they do on a thin link. */
    @Test
    void nodesThatHaveBeenCutOffInTurnAllCatchUp() {
        beginToLie();
        for (MemoryGroup.Host host : honest) {
            host.reaches = (to, message) -> !(message instanceof HistoryReply
                    && held.add(new Held(group.now + 1_100 * MILLISECOND, host, to, message)));
        }
        for (MemoryGroup.Host host : honest) {
            host.isUp = false;
            runUntil(() -> false, 1_200 * MILLISECOND);
            host.isUp = true;
            runUntil(() -> false, SECOND);
        }

        assertThatPublishingResumes();
    }

    private void beginToLie() {
        for (MemoryGroup.Host liar : group.hosts.subList(HONEST, MEMBERS)) {
            liar.reaches = (to, message) -> to >= HONEST || isSentAsItIs(liar, to, message);
        }
    }

    private void assertThatPublishingResumes() {
        runUntil(() -> honest.stream().allMatch(KeptBehindTest::isCurrent), 120 * SECOND);

        assertThat(honest.stream().map(host -> host.replica.status().standing()))
                .containsOnly(Standing.CURRENT);
        group.submit(0, 0, 0, List.of(QUIET), new byte[1]);
        runUntil(() -> honest.getFirst().height(QUIET) > 0, 10 * SECOND);
        assertThat(honest.getFirst().height(QUIET)).isPositive();
    }
}
