package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.junit.jupiter.api.Test;
import org.tallystick.gateway.wire.AmpleMemory;
import org.tallystick.gateway.wire.ClientSoftware;
import org.tallystick.gateway.wire.ConnectionHandle;

class ConsumerGroupTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();
    private final ConsumerGroup group = new ConsumerGroup(awaited);

    @Test
    void aGroupIsNotEmptyWhileItsConsumersAreAwaited() {
        awaited.add(new ConsumerTrace(1, 2, 0, 45_000, 300_000), 0);

        assertThat(group.describe().groupState()).isEqualTo("PreparingRebalance");
    }

    @Test
    void aConsumerThatTheGatewayHasDismissedDoesNotEndItsGroupsRun() {
        var lastHeard = new ArrayList<Long>();
        var running = new ConsumerGroup(new AwaitedConsumers(), lastHeard::add);
        var terms = new JoinGroupRequestData()
                .setGroupId("billing")
                .setProtocolType("consumer")
                .setSessionTimeoutMs(10_000);
        terms.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("range"));
        var caller = new GroupCoordinator.Caller(
                "desk", "", AmpleMemory.SHARE, new ConnectionHandle(1, () -> {}), ClientSoftware.UNNAMED, true, true);
        var _ = running.join(terms, (short) 2, caller, new OfferedIds(), 0);
        running.onTime(1000);

        running.endGeneration(2000);
        running.onTime(60_000);

        assertThat(lastHeard).containsExactly(Long.MIN_VALUE);
    }
}
