package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConsumerGroupTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();
    private final ConsumerGroup group = new ConsumerGroup(awaited);

    @Test
    void aGroupIsNotEmptyWhileItsConsumersAreAwaited() {
        awaited.add(new ConsumerTrace(1, 2, 0, 45_000, 300_000), 0);

        assertThat(group.describe().groupState()).isEqualTo("PreparingRebalance");
    }
}
