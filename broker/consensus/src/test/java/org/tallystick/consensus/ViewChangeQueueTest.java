package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.durable.RecoveredState;

/** The queue of changes to member 0, which is the first choice for every seventh partition. */
class ViewChangeQueueTest {
    private static final int LIMIT = ViewChangeQueue.UNDER_WAY_PER_LEADER;
    private static final long TIMEOUT_MICROS = 1_000_000;

    private final Context context;
    private final ViewChangeQueue queue;
    private final Partition governance;
    /** Twice as many as may be under way, by rising ID. */
    private final List<Partition> busy;

    ViewChangeQueueTest() {
        var group = new MemoryGroup(7);
        group.createPartitions(7 * 2 * LIMIT);
        MemoryGroup.Host host = group.hosts.getFirst();
        context = new Context(host.seat, Tuning.DEFAULT, 1, 0, host);
        var partitions = new Partitions(context, RecoveredState.EMPTY);
        partitions.applyGovernance(
                Objects.requireNonNull(host.log.get(0)).getFirst().first());
        governance = partitions.all().getFirst();
        busy = partitions.all().stream()
                .skip(1)
                .filter(partition -> partition.leaderOf(0) == 0)
                .toList();
        queue = new ViewChangeQueue(context, new LeaderTimeout(context, new Accusations(context), false));
    }

    private void complainOf(List<Partition> partitions) {
        partitions.forEach(partition -> queue.want(partition, partition.view() + 7, true));
    }

    private List<Partition> askedAfter(long micros) {
        context.now += micros;
        var asked = new ArrayList<Partition>();
        queue.onTick();
        queue.serveIfDue((partition, view, blames) -> {
            partition.viewVotes().ownAsk = new ViewVotes.Ask(view, blames, context.now);
            asked.add(partition);
        });
        return asked;
    }

    @Test
    void theOrderDoesNotDependOnWhichWasNoticedFirst() {
        complainOf(busy.reversed());

        assertThat(askedAfter(0)).isEqualTo(busy.subList(0, LIMIT));
    }

    @Test
    void aPartitionThatKeepsChangingViewGoesBehindThoseThatDoNot() {
        busy.getFirst().enter(7);
        complainOf(busy);

        assertThat(askedAfter(0)).isEqualTo(busy.subList(1, LIMIT + 1));
    }

    @Test
    void aChangeIsUnderWayUntilItsViewHasStarted() {
        complainOf(busy);
        Partition first = askedAfter(0).getFirst();

        first.enter(7);
        assertThat(askedAfter(1)).isEmpty();

        first.startFrom(first.lock().leaf());
        assertThat(askedAfter(1)).containsExactly(busy.get(LIMIT));
    }

    @Test
    void changesThatNobodyJoinsTakeTurnsButGovernanceAlwaysGoesFirst() {
        complainOf(List.of(governance));
        complainOf(busy);
        askedAfter(0);

        context.now += TIMEOUT_MICROS + 1;
        complainOf(busy);
        complainOf(List.of(governance));

        assertThat(askedAfter(0)).startsWith(governance).containsAll(busy.subList(LIMIT - 1, 2 * LIMIT - 2));
    }

    @Test
    void aComplaintThatACertificateHasAnsweredIsNotMade() {
        complainOf(busy);

        busy.forEach(partition -> partition.partitionTimes.onCertificate(context.now + 1));

        assertThat(askedAfter(1)).isEmpty();
    }

    @Test
    void aComplaintWhoseReasonHasGoneIsNotMade() {
        complainOf(busy);
        askedAfter(0);

        assertThat(askedAfter(TIMEOUT_MICROS + 1)).isEmpty();
    }

    @Test
    void aPlanDoesNotDisplaceAComplaintThatWaits() {
        Partition partition = busy.getFirst();
        queue.want(partition, 1, true);
        queue.want(partition, 7, false);

        askedAfter(0);

        assertThat(partition.viewVotes().ownAsk).isEqualTo(new ViewVotes.Ask(1, true, context.now));
    }
}
