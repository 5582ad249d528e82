package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.TopicPartition;

class CommitOrderTest {
    private final CommitOrder order = new CommitOrder();

    private boolean admits(String consumer, int partition, long connection) {
        var request = new OffsetCommitRequestData().setGroupId("billing").setMemberId(consumer);
        return order.admit(request, List.of(new TopicPartition("orders", partition)), connection);
    }

    @Test
    void aConsumerCommitsOnlyOnItsLastConnectionOrALaterOne() {
        assertThat(admits("ana", 0, 2)).isTrue();

        assertThat(admits("ana", 0, 1)).isFalse();
        assertThat(admits("ana", 0, 2)).isTrue();
        assertThat(admits("ana", 0, 3)).isTrue();
    }

    @Test
    void aPartitionsNextOwnerMayHaveAnOlderConnection() {
        admits("ana", 0, 2);

        assertThat(admits("ben", 0, 1)).isTrue();
    }

    @Test
    void soMayAConsumerThatAssignsItselfAPartitionWhichAnotherHasCommitted() {
        admits("", 0, 2);

        assertThat(admits("", 0, 1)).isTrue();
    }

    @Test
    void itForgetsWhatWasCommittedTheLongestAgo() {
        for (int partition = 0; partition <= CommitOrder.MAX_ENTRIES; partition++) {
            admits("ana", partition, 2);
        }

        assertThat(admits("ana", 1, 1)).isFalse();
        assertThat(admits("ana", 0, 1)).isTrue();
    }
}
