package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.Standing;

class PeersTest {
    private final MemoryGroup.Host host = new MemoryGroup(7).hosts.getFirst();
    private final Context context = new Context(host.seat, Tuning.DEFAULT, 1, 0, host);
    private final Accusations accusations = new Accusations(context);
    private final LeaderTimeout leaderTimeout = new LeaderTimeout(context, accusations, false);
    private final Peers peers = new Peers(context, leaderTimeout, accusations);

    @Test
    void hearingItsPeersEndsANodesCutOffAndGrowingPatienceDoesNot() {
        hearAll();
        assertThat(standingAfter(0)).isEqualTo(Standing.CURRENT);
        long silence = leaderTimeout.silenceMicros();
        assertThat(standingAfter(silence + 1)).isEqualTo(Standing.CUT_OFF);

        leaderTimeout.onDisksStalled(silence);
        leaderTimeout.update();
        assertThat(peers.others())
                .as("the silence is now one that it would allow")
                .allMatch(peer -> peers.isAlive(peer.member));
        assertThat(standingAfter(1)).isEqualTo(Standing.CUT_OFF);

        hearAll();
        assertThat(standingAfter(1)).isEqualTo(Standing.CURRENT);
    }

    /** None of them holds anything that this node lacks. */
    private void hearAll() {
        for (Peer peer : peers.others()) {
            peers.onHeard(peer);
            peer.head = List.of();
        }
    }

    private Standing standingAfter(long micros) {
        context.now += micros;
        peers.update(true);
        return peers.standing();
    }
}
