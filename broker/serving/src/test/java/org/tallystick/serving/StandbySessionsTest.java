package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.ToClient;
import org.tallystick.ledger.wire.ToNode;

class StandbySessionsTest {
    private final FakeNode node = new FakeNode();

    private FakeClient standbyFor(int member) {
        FakeClient client = node.connect(node.customs);
        client.ask(new ToNode.StandBy(member));
        return client;
    }

    private void miss(long members) {
        node.serving.missed(members);
        node.runShard();
    }

    @Test
    void onlyTheClientsOfAMissedMemberAreToldEvenIfTheyComeLate() {
        FakeClient concerned = standbyFor(3);
        FakeClient other = standbyFor(2);
        FakeClient nonsense = standbyFor(64 + 3);
        miss(1 << 3);

        assertThat(concerned.received(ToClient.Missed.class)).containsExactly(new ToClient.Missed(3));
        assertThat(standbyFor(3).received(ToClient.Missed.class)).hasSize(1);
        assertThat(other.received(ToClient.Missed.class)).isEmpty();
        assertThat(nonsense.received(ToClient.Missed.class)).isEmpty();
    }

    @Test
    void aMemberThatKeepsPausingIsNamedOnceInAWhile() {
        FakeClient client = standbyFor(3);
        for (int i = 0; i < 5; i++) {
            miss(1 << 3);
            miss(0);
        }
        assertThat(client.received(ToClient.Missed.class)).hasSize(1);

        node.timers.remove().run();
        miss(1 << 3);
        assertThat(client.received(ToClient.Missed.class)).hasSize(2);
    }

    @Test
    void oneThatStaysMissedJustAfterAPauseIsNamedWhenThatWhileIsOver() {
        FakeClient client = standbyFor(3);
        miss(1 << 3);
        miss(0);
        miss(1 << 3);

        node.timers.remove().run();

        assertThat(client.received(ToClient.Missed.class)).hasSize(2);
    }

    @Test
    void aStandbyIsSentNothingUntilItIsUsedAgain() {
        FakeClient client = node.connect(node.customs).withCredit();
        var first = node.slice(node.customs, 1, 0, "a");
        client.subscribe(1, 0);
        client.publish(first);
        client.ask(new ToNode.StandBy(3));
        node.certify(first);
        node.run();
        assertThat(client.offsetsLogged()).isEmpty();
        assertThat(client.heightsDelivered(1)).isEmpty();

        var second = node.slice(node.customs, 1, 1, "b");
        client.subscribe(1, 1);
        client.publish(second);
        node.certify(second);
        node.run();
        assertThat(client.offsetsLogged()).containsExactly(1L);
        assertThat(client.heightsDelivered(1)).containsExactly(2L);
    }
}
