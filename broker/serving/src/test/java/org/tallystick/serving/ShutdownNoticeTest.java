package org.tallystick.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallystick.ledger.wire.Standing;
import org.tallystick.ledger.wire.ToClient;

class ShutdownNoticeTest {
    private final FakeNode node = new FakeNode();

    @Test
    void clientsAreToldAFewAtATimeAndEachOnce() {
        List<FakeClient> clients =
                Stream.generate(() -> node.connect(node.customs)).limit(1_000).toList();

        node.serving.sendClientsAway();
        node.runShard();
        assertThat(clients)
                .filteredOn(client -> !client.received(ToClient.Leaving.class).isEmpty())
                .hasSize(5);

        while (!node.timers.isEmpty()) {
            node.timers.remove().run();
        }
        assertThat(clients)
                .allMatch(client -> client.received(ToClient.Leaving.class).size() == 1);
    }

    @Test
    void aLatecomerHearsOfItFirstAndIsStillServed() {
        node.serving.sendClientsAway();
        node.run();

        FakeClient late = node.connect(node.customs);
        late.publish(node.slice(node.customs, 1, 0, "a"));
        node.run();

        assertThat(late.received()).startsWith(new ToClient.Leaving(), new ToClient.StandingIs(Standing.CURRENT));
        assertThat(node.submitted).hasSize(1);
    }
}
