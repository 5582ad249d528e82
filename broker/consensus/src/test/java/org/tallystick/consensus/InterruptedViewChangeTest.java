package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.env.Tuning;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.proof.Leaf;
import org.tallystick.ledger.roster.LeaderSchedule;
import org.tallystick.ledger.wire.Standing;

/** A power cut loses the ViewChanges that a leader has gathered, and those who sent them are already in its view. */
class InterruptedViewChangeTest {
    private static final int MEMBERS = 7;
    private static final int PARTITION = 1;

    @Test
    void aRenewalThatAPowerCutInterruptedIsFinishedWithoutATimeout() {
        var group = new MemoryGroup(MEMBERS);
        group.createPartitions(1);
        int leader = LeaderSchedule.leader(PARTITION, 0, MEMBERS);
        // The leader and two others are too few to start the view that the other four have entered.
        for (int i = 0; i < MEMBERS; i++) {
            group.restartInView((leader + i) % MEMBERS, PARTITION, i < 3 ? 0 : MEMBERS, null);
        }
        group.runUntil(() ->
                group.hosts.stream().allMatch(host -> host.replica.status().standing() == Standing.CURRENT));

        group.submit(leader, 0, 0, List.of(PARTITION), new byte[1]);
        long tookMicros = group.runUntil(() -> group.hosts.stream().allMatch(host -> host.height(PARTITION) > 0));

        assertThat(tookMicros).isLessThan(Tuning.DEFAULT.minPatienceMicros());
    }

    /**
     * In an idle partition only the wiped member wants a change, and five members must agree on one. Two are in view 2, and plan to renew it. Its
     * leader has forgotten that it started, and complains. One is still in view 0, and the fifth is either with it or with the leader. No three
     * ask for the same view, unless those who are behind are told where the others are. Members are named by the first view that they lead.
     */
    @Test
    void aWipedMemberRejoinsThoughTheOthersAreInDifferentViews() {
        rejoins(0, 1, 2);
        rejoins(1, 0, 2);
        rejoins(1, 3, 0);
    }

    private static void rejoins(int wiped, int down, int viewOfTheFifth) {
        var group = new MemoryGroup(MEMBERS);
        group.createPartitions(1);
        group.runFor(1_000_000);
        var rest = new ArrayList<>(IntStream.range(0, MEMBERS)
                .filter(name -> name != wiped && name != down && name != 2)
                .mapToObj(InterruptedViewChangeTest::leaderOf)
                .toList());
        var started = new Leaf(
                PARTITION,
                2,
                0,
                ChainHead.genesis(group.roster.exchange(), PARTITION).hash());
        group.restartHavingPrepared(rest.removeLast(), started);
        group.restartHavingPrepared(rest.removeLast(), started);
        group.restartInView(leaderOf(2), PARTITION, 2, null);
        group.restartInView(rest.removeLast(), PARTITION, viewOfTheFifth, null);
        group.hosts.get(leaderOf(down)).isUp = false;
        group.runFor(3_000_000);

        group.wipeAndRestart(leaderOf(wiped));
        Replica replica = group.hosts.get(leaderOf(wiped)).replica;
        group.runUntil(() -> replica.status().standing() == Standing.CURRENT);
        assertThat(replica.status().abstaining()).isPositive();

        assertThat(group.runUntil(() -> replica.status().abstaining() == 0)).isLessThan(15_000_000);
    }

    private static int leaderOf(int view) {
        return LeaderSchedule.leader(PARTITION, view, MEMBERS);
    }
}
