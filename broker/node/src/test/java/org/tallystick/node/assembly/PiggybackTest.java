package org.tallystick.node.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallystick.consensus.message.Lane;
import org.tallystick.consensus.message.LaneProbe;
import org.tallystick.consensus.message.PeerMessage;
import org.tallystick.consensus.message.Relay;

class PiggybackTest {
    private static final PeerMessage PROBE = new LaneProbe(Lane.REQUESTS, 0, false);
    private static final PeerMessage RELAY = new Relay(List.of());

    private final List<PeerMessage> sent = new ArrayList<>();
    private long now;

    private final Piggyback piggyback = new Piggyback(
            new PeerSender() {
                @Override
                public void send(int member, PeerMessage message) {
                    sent.add(message);
                }

                @Override
                public void broadcast(PeerMessage message) {
                    sent.add(message);
                }
            },
            () -> now);

    PiggybackTest() {
        piggyback.onTurnEnded(true);
        piggyback.send(1, PROBE);
    }

    @Test
    void itLeavesWithTheNextMessageOnItsOwnConnection() {
        piggyback.send(1, new LaneProbe(Lane.PROPOSALS, 0, false));
        piggyback.send(2, RELAY);
        piggyback.send(1, RELAY);

        assertThat(sent).containsExactly(RELAY, PROBE, RELAY);
    }

    @Test
    void itLeavesAloneIfNoneComes() {
        now += Piggyback.MAX_WAIT_MICROS - 1;
        piggyback.onTurnEnded(true);
        assertThat(sent).isEmpty();

        now++;
        piggyback.onTurnEnded(true);
        assertThat(sent).containsExactly(PROBE);
    }

    @Test
    void nothingWaitsInAQuietGroup() {
        piggyback.onTurnEnded(false);
        piggyback.send(2, PROBE);

        assertThat(sent).containsExactly(PROBE, PROBE);
    }

    @Test
    void onlySoManyWait() {
        for (int i = 0; i < Piggyback.MAX_WAITING; i++) {
            piggyback.send(1, PROBE);
        }
        assertThat(sent).hasSize(Piggyback.MAX_WAITING + 1);
    }
}
