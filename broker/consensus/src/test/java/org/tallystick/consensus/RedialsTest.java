package org.tallystick.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.ViewQuery;

/** Connections that have died without a word are replaced. The times are simulated. */
class RedialsTest {
    private static final long MILLISECOND = 1_000;
    private static final long SECOND = 1_000_000;
    private static final int MEMBERS = 7;
    private static final List<Integer> PARTITIONS =
            IntStream.rangeClosed(1, MEMBERS).boxed().toList();

    private final MemoryGroup group = new MemoryGroup(MEMBERS);
    private final MemoryGroup.Host home = group.hosts.getFirst();

    RedialsTest() {
        group.createPartitions(MEMBERS);
        group.runFor(2 * SECOND);
    }

    private void killConnectionsFrom(MemoryGroup.Host host) {
        var dialledAnew = new HashSet<Integer>();
        host.reaches = (to, _) -> dialledAnew.contains(to);
        host.onRedial = dialledAnew::add;
    }

    @Test
    void allResumeWithinTwoSecondsOfAFirewallForgettingItsConnections() {
        group.hosts.forEach(this::killConnectionsFrom);
        group.submit(0, 0, 0, PARTITIONS, new byte[1]);

        group.runFor(2 * SECOND);

        assertThat(PARTITIONS).allMatch(partition -> home.height(partition) == 1);
    }

    @Test
    void aNodeThatStillHearsItsPeersLearnsFromThemThatItsOwnConnectionsAreDead() {
        killConnectionsFrom(home);

        group.runFor(2 * SECOND);

        assertThat(home.peers()).allMatch(peer -> home.reaches.test(peer, new ViewQuery(1)));
    }

    @Test
    void aNodeThatWakesKeepsItsConnectionsAndASilentPeerIsDialledEverMoreRarely() {
        var dialled = new ArrayList<Integer>();
        home.onRedial = dialled::add;
        home.busyUntil = group.now + 1_050 * MILLISECOND;
        group.runFor(3 * SECOND);
        assertThat(dialled).isEmpty();

        group.hosts.get(1).isUp = false;
        group.runFor(20 * SECOND);
        assertThat(dialled).containsExactly(1, 1, 1, 1);
    }
}
