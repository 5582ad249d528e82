package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.consensus.message.Proposal;
import org.tallystick.consensus.message.Relay;
import org.tallystick.consensus.message.Statement;
import org.tallystick.ledger.roster.LeaderSchedule;

/**
 * The period is twice what f + 1 leaders have taken, and a slice may wait for two periods. So liars that could charge a wait of their
 * own making to honest leaders would multiply the period at each go, and then hold anyone's slices for minutes.
 */
class InflatedPeriodTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final int HOME = 0;
    private static final int LIAR = 6;

    private record Shown(long at, int leader, Relay relay) {}

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private final MemoryGroup.Host liar = group.hosts.get(LIAR);

    private static List<Integer> partitionsOf(int member) {
        return IntStream.rangeClosed(1, 40 * MEMBERS)
                .filter(partition -> LeaderSchedule.leader(partition, 0, MEMBERS) == member)
                .boxed()
                .toList();
    }

    private long period() {
        return home.replica.gauges().leaderGauges().periodMicros();
    }

    /** Nobody times or passes on a slice whose ID is about to expire, but a leader that is given one logs it. */
    @Test
    void slicesThatALiarShowsToFollowersLongBeforeTheirLeadersDoNotLengthenThePeriod() {
        group.createPartitions(10 * MEMBERS);
        var shown = new ArrayDeque<Shown>();
        for (int step = 0; step < 1_800; step++) {
            for (int leader = 0; leader < 4 && step % 14 == 0; leader++) {
                int partition = partitionsOf(leader).getFirst();
                var relay = new Relay(group.expiringSlice(LIAR, partition, group.wallMillis() + 55_000), true);
                shown.add(new Shown(group.now, leader, relay));
                for (int follower = 0; follower < LIAR; follower++) {
                    if (follower != leader) {
                        liar.deliver(follower, relay);
                    }
                }
            }
            while (!shown.isEmpty() && group.now - shown.element().at() >= Math.min(period() * 3 / 2, 20 * SECOND)) {
                liar.deliver(shown.element().leader(), shown.remove().relay());
            }
            group.runFor(50 * MILLISECOND);
        }
        assertThat(home.height(partitionsOf(1).getFirst())).isGreaterThan(50);
        long inflated = period();

        var undisturbed = new MemoryGroup(MEMBERS);
        undisturbed.createPartitions(10 * MEMBERS);
        IntStream.range(0, 90).forEach(_ -> undisturbed.runFor(SECOND));
        assertThat(timeToBypassTheLiar(group))
                .as("with a period of %d µs", inflated)
                .isLessThanOrEqualTo(timeToBypassTheLiar(undisturbed));
        assertThat(inflated).isEqualTo(Tuning.DEFAULT.minPatienceMicros());
    }

    /** The IDs expire by the home's clock while their slices wait there, so it stops sending them. The leaders' clocks still allow them. */
    @Test
    void slicesThatCouldNotBeLoggedForPartOfTheirWaitDoNotLengthenThePeriod() {
        group.createPartitions(MEMBERS);
        home.clockErrorMillis = 20_000;
        home.reaches = (_, message) -> !(message instanceof Relay);
        List<Integer> leaders = List.of(1, 2, 3);
        long expiry = group.wallMillis() + 20_200;
        List<Relay> relays = leaders.stream()
                .map(leader ->
                        new Relay(group.expiringSlice(LIAR, partitionsOf(leader).getFirst(), expiry), true))
                .toList();
        relays.forEach(relay -> liar.deliver(HOME, relay));
        group.runFor(700 * MILLISECOND);

        leaders.forEach(leader -> liar.deliver(leader, relays.get(leaders.indexOf(leader))));
        group.runFor(200 * MILLISECOND);

        assertThat(leaders).allMatch(leader -> home.height(partitionsOf(leader).getFirst()) > 0);
        assertThat(period()).isEqualTo(Tuning.DEFAULT.minPatienceMicros());
    }

    private static long timeToBypassTheLiar(MemoryGroup in) {
        in.hosts.get(LIAR).sends = message -> !(message instanceof Proposal);
        int partition = partitionsOf(LIAR).getFirst();
        in.submit(HOME, 0, 0, List.of(partition), new byte[1]);
        return in.runUntil(() -> in.hosts.get(HOME).height(partition) > 0);
    }

    /** A leader may hand a partition to whom it likes, with whatever waits there. */
    @Test
    void slicesThatALiarHoldsAndThenHandsToHonestLeadersDoNotLengthenThePeriod() {
        group.createPartitions(40 * MEMBERS);
        liar.sends = message -> !(message instanceof Proposal);
        List<Integer> its = partitionsOf(LIAR);
        long longest = 0;
        for (int round = 0; round < 10; round++) {
            List<Integer> handed = its.subList(4 * round, 4 * round + 4);
            for (int partition : handed) {
                liar.broadcast(new Relay(group.firstSlices(LIAR, partition, IntStream.of(0), new byte[1]), true));
            }
            long shownAt = group.now;
            group.runUntil(() ->
                    group.now - shownAt > home.replica.gauges().leaderGauges().allowanceMicros() + 40 * MILLISECOND);
            for (int i = 0; i < handed.size(); i++) {
                liar.lie(new Statement.AskView(handed.get(i), 2 + i, false));
            }
            group.runUntil(() -> handed.stream().allMatch(partition -> home.height(partition) > 0));
            group.runFor(30 * MILLISECOND);
            longest = Math.max(longest, period());
        }

        assertThat(longest).isEqualTo(Tuning.DEFAULT.minPatienceMicros());
        assertThat(home.replica.viewOf(its.get(3)))
                .as("the view that the liar chose")
                .isEqualTo(5);
    }
}
