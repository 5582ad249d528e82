package org.tallystick.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.core.Partition;
import org.tallystick.consensus.core.Partitions;
import org.tallystick.consensus.core.ViewVotes;

/** The queue of changes to member 0, which is the first choice for every seventh partition. */
class ViewChangeQueueTest {
    private static final int LIMIT = ViewChangeQueue.UNDER_WAY_PER_LEADER;
    private static final long TIMEOUT_MICROS = 1_000_000;

    private final BareCore bare = new BareCore(7 * 2 * LIMIT, true);
    private final LeaderTimeout timeout = new LeaderTimeout(
            bare.env,
            new UsualDelay(bare.env, bare.core.epochs(), new Strain(bare, new DiskState(7, bare.core.groupCommit()))),
            false);
    private final ViewChangeQueue queue;
    private final Partition governance;
    /** Twice as many as may be under way, by rising ID. */
    private final List<Partition> busy;

    ViewChangeQueueTest() {
        Partitions partitions = bare.core.partitions();
        governance = partitions.all().getFirst();
        busy = partitions.all().stream()
                .skip(1)
                .filter(partition -> partition.leaderOf(0) == 0)
                .toList();
        queue = new ViewChangeQueue(bare.env, timeout);
    }

    private void renew(Partition partition) {
        bare.enter(partition, 7);
        timeout.timesOf(partition).onNewView(bare.env, false);
    }

    private void complainOf(List<Partition> partitions) {
        partitions.forEach(partition -> queue.want(partition, partition.view() + 7, true));
    }

    private List<Partition> askedAfter(long micros) {
        bare.now += micros;
        var asked = new ArrayList<Partition>();
        queue.onTick();
        queue.serveIfDue((partition, view, blames) -> {
            timeout.timesOf(partition).ownAsk = new ViewVotes.Ask(view, blames, bare.now);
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
        renew(busy.getFirst());
        complainOf(busy);

        assertThat(askedAfter(0)).isEqualTo(busy.subList(1, LIMIT + 1));
    }

    @Test
    void aChangeIsUnderWayUntilItsViewHasStarted() {
        complainOf(busy);
        Partition first = askedAfter(0).getFirst();

        renew(first);
        assertThat(askedAfter(1)).isEmpty();

        bare.advance();
        assertThat(askedAfter(1)).containsExactly(busy.get(LIMIT));
    }

    @Test
    void changesThatNobodyJoinsTakeTurnsButGovernanceAlwaysGoesFirst() {
        complainOf(List.of(governance));
        complainOf(busy);
        askedAfter(0);

        bare.now += TIMEOUT_MICROS + 1;
        complainOf(busy);
        complainOf(List.of(governance));

        assertThat(askedAfter(0)).startsWith(governance).containsAll(busy.subList(LIMIT - 1, 2 * LIMIT - 2));
    }

    @Test
    void aComplaintThatACertificateHasAnsweredIsNotMade() {
        complainOf(busy);

        busy.forEach(partition -> timeout.timesOf(partition).onCertificate(bare.now + 1, List.of()));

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

        assertThat(timeout.timesOf(partition).ownAsk).isEqualTo(new ViewVotes.Ask(1, true, bare.now));
    }
}
