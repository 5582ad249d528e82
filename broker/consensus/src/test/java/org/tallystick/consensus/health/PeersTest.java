package org.tallystick.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.BareCore;
import org.tallystick.consensus.env.Timings;
import org.tallystick.ledger.wire.Standing;

class PeersTest {
    private final BareCore bare = new BareCore(1, false);
    private final DiskState disk = new DiskState(7, bare.core.groupCommit());
    private final Strain strain = new Strain(bare, disk);
    private final UsualDelay usual = new UsualDelay(bare.env, bare.core.epochs(), strain);
    private final LeaderTimeout leaderTimeout = new LeaderTimeout(bare.env, usual, false);
    private final Lateness lateness = new Lateness(bare.env, bare.core.epochs(), usual, leaderTimeout);
    private final Peers peers =
            new Peers(bare.env, leaderTimeout, usual, lateness, new Shortage(bare.env, strain, disk, usual));

    @Test
    void hearingItsPeersEndsANodesCutOffAndGrowingPatienceDoesNot() {
        hearAll();
        assertThat(standingAfter(0)).isEqualTo(Standing.CURRENT);
        long silence = leaderTimeout.silenceMicros();
        assertThat(standingAfter(silence + 1)).isEqualTo(Standing.CUT_OFF);

        peers.others().forEach(peer -> peer.took.add(2 * silence));
        leaderTimeout.update(0);
        assertThat(peers.others())
                .as("the silence is now one that it would allow")
                .allMatch(peer -> peers.isAlive(peer.member));
        assertThat(standingAfter(1)).isEqualTo(Standing.CUT_OFF);

        hearAll();
        assertThat(standingAfter(1)).isEqualTo(Standing.CURRENT);
    }

    @Test
    void queuesOnItsLinksExcuseALeaderOnlyForABurstOrIfOthersShareThem() {
        hearAll();
        standingAfter(0);
        queueUp(peers.get(1));
        assertThat(lateness.ownsUpToStrain(1)).isTrue();

        standingAfter(Timings.RATE_BURST_MICROS + 1);
        assertThat(lateness.ownsUpToStrain(1)).isFalse();

        peers.others().forEach(PeersTest::queueUp);
        hearAll();
        standingAfter(1);
        assertThat(lateness.ownsUpToStrain(1)).isTrue();
    }

    @Test
    void ofTwoLateLeadersThatAllAccuseOnlyTheOneThatIsHeardIsSentenced() {
        Peer frozen = peers.get(2);
        Peer heard = peers.get(3);
        hearAll();
        long frozeAt = bare.now;
        for (Peer peer : peers.others()) {
            peer.saysFit = true;
            peer.accused = 1L << frozen.member | 1L << heard.member;
        }

        while (bare.now - frozeAt < Timings.SILENCE_MICROS / 2) {
            peers.others().stream().filter(peer -> !peer.equals(frozen)).forEach(peers::onHeard);
            lateness.setOldestSlice(frozen.member, bare.now - frozeAt, true);
            lateness.setOldestSlice(heard.member, bare.now - frozeAt, true);
            standingAfter(Timings.TICK_MICROS);
        }

        assertThat(List.of(frozen, heard))
                .allMatch(peer -> lateness.accuses(peer.member) && peers.fitness.isShunned(peer.member))
                .filteredOn(peer -> lateness.isSentenced(peer.member))
                .containsExactly(heard);
    }

    private static void queueUp(Peer peer) {
        peer.queueMicros = Timings.LEADER_STALL_MICROS;
        peer.strainMicros = peer.queueMicros;
    }

    /** None of them holds anything that this node lacks. */
    private void hearAll() {
        for (Peer peer : peers.others()) {
            peers.onHeard(peer);
            peer.head = List.of();
        }
    }

    private Standing standingAfter(long micros) {
        bare.now += micros;
        peers.update(true);
        return peers.standing();
    }
}
