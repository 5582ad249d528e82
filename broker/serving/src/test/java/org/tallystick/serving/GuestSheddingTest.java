package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.ToClient;

class GuestSheddingTest {
    private final FakeNode node = new FakeNode();
    private final FakeClient own = node.connect(node.bank).withCredit();
    private final FakeClient busyGuest = node.connect(node.guest).withCredit();
    private final FakeClient idleGuest = node.connect(node.guest).withCredit();

    @Test
    void aLateShardAsksOnlyBusyGuestsToMoveAndOnlyAFewTimes() {
        node.serving.missed(0b10);
        deliver(GuestShedding.LATE_MICROS + 1);

        assertThat(busyGuest.received(ToClient.Leaving.class)).hasSize(GuestShedding.MAX_ROUNDS);
        assertThat(busyGuest.heightsDelivered(1)).isEqualTo(own.heightsDelivered(1));
        assertThat(own.received(ToClient.Leaving.class)).isEmpty();
        assertThat(idleGuest.received(ToClient.Leaving.class)).isEmpty();
    }

    @Test
    void aShardThatKeepsUpAsksNobody() {
        node.serving.missed(0b10);
        deliver(GuestShedding.LATE_MICROS);

        assertThat(busyGuest.received(ToClient.Leaving.class)).isEmpty();
    }

    @Test
    void norDoesAnyWhileNobodyIsMissed() {
        deliver(GuestShedding.LATE_MICROS + 1);

        assertThat(busyGuest.received(ToClient.Leaving.class)).isEmpty();
    }

    private void deliver(long lateMicros) {
        own.subscribe(1, 0);
        busyGuest.subscribe(1, 0);
        for (int turn = 0; turn < 20; turn++) {
            node.nowMicros += GuestShedding.PERIOD_MICROS;
            node.certifyEach(1, 1);
            node.serving.finishTurn();
            node.nowMicros += lateMicros;
            node.runShard();
        }
    }
}
