package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;
import org.junit.jupiter.api.Test;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

class ConsumerGroupTest {
    private final AwaitedConsumers awaited = new AwaitedConsumers();
    private final ConsumerGroup group = new ConsumerGroup(awaited);

    @Test
    void aGroupIsNotEmptyWhileItsConsumersAreAwaited() {
        awaited.add(new ConsumerTrace(1, 2, 0, 45_000, 300_000), 0);

        assertThat(group.describe().groupState()).isEqualTo("PreparingRebalance");
    }
}
