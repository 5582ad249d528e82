package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.health.ShutdownProgress;
import org.tallystick.ledger.wire.Standing;

/** The times here are simulated, so they are the same on any machine. */
class FailingOverTest {
    private static final long MILLISECOND = 1_000;
    private static final int MEMBERS = 7;
    private static final int LEADER = 2;
    private static final int PARTITION = 2;
    private static final int HOME = 3;

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host leader = group.hosts.get(LEADER);
    private final MemoryGroup.Host home = group.hosts.get(HOME);
    private long sequence;

    FailingOverTest() {
        group.createPartitions(MEMBERS);
    }

    /** Writes to every partition, 25 times a second. */
    private void trade(long micros) {
        List<Integer> all = IntStream.rangeClosed(1, MEMBERS).boxed().toList();
        for (long end = group.now + micros; group.now < end; group.runFor(40 * MILLISECOND)) {
            group.submit(HOME, 0, sequence++, all, new byte[1]);
        }
    }

    @Test
    void aBusyLeaderThatFreezesIsReplacedInAThirdOfASecond() {
        trade(1_000 * MILLISECOND);
        long height = home.height(PARTITION);

        leader.isUp = false;
        trade(1);

        assertThat(group.runUntil(() -> home.height(PARTITION) > height)).isLessThan(300 * MILLISECOND);
    }

    @Test
    void aMemberThatAllMissIsAbsentUntilItIsHeardAgain() {
        leader.sends = _ -> false;
        trade(1_500 * MILLISECOND);
        assertThat(home.absent).isEqualTo(1 << LEADER);

        leader.sends = _ -> true;
        trade(300 * MILLISECOND);
        assertThat(home.absent).isZero();
    }

    @Test
    void aMemberThatOnlyOneMissesIsNotAbsent() {
        leader.sends = message -> {
            IntStream.range(0, MEMBERS)
                    .filter(member -> member != HOME && member != LEADER)
                    .forEach(member -> leader.deliver(member, message));
            return false;
        };
        trade(1_500 * MILLISECOND);

        assertThat(home.replica.status().alive().get(LEADER)).isFalse();
        assertThat(home.absent).isZero();
    }

    @Test
    void heartbeatsThatThinOutWhenTheWorkEndsAreNoSilence() {
        for (int burst = 0; burst < 5; burst++) {
            trade(200 * MILLISECOND);
            group.runFor((700 + 230 * burst) * MILLISECOND);
        }

        assertThat(home.replica.status().leaderChanges()).isZero();
    }

    @Test
    void aNodeWhoseDiskCannotKeepUpSaysThatItIsBehindUntilItIsNot() {
        trade(1_000 * MILLISECOND);

        leader.replica.setStoreFull(true);
        trade(1_500 * MILLISECOND);
        assertThat(leader.replica.status().standing()).isEqualTo(Standing.CATCHING_UP);

        leader.replica.setStoreFull(false);
        group.runUntil(() -> leader.replica.status().standing() == Standing.CURRENT);
        assertThat(leader.height(HOME)).isEqualTo(home.height(HOME));
    }

    @Test
    void whenEveryDiskIsBehindNoNodeIs() {
        trade(1_000 * MILLISECOND);

        group.hosts.forEach(host -> host.replica.setStoreFull(true));
        trade(1_500 * MILLISECOND);

        assertThat(group.hosts).allMatch(host -> host.replica.status().standing() == Standing.CURRENT);
    }

    @Test
    void twoLiarsThatClaimToBeStoppingDoNotCutAHandOverShort() {
        group.hosts.get(0).replica.leave();
        group.hosts.get(1).replica.leave();
        group.runFor(500 * MILLISECOND);

        group.runUntil(() -> leader.replica.leave() != ShutdownProgress.HANDING_OVER);

        assertThat(leader.replica.leave()).isEqualTo(ShutdownProgress.HANDED_OVER);
        assertThat(home.replica.status().ledBy().get(LEADER)).isZero();
    }
}
