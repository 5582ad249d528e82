package org.tallystick.gateway.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.junit.jupiter.api.Test;
import org.tallystick.client.model.TopicPartition;
import org.tallystick.gateway.groups.GroupCoordinator.Caller;
import org.tallystick.gateway.groups.OffsetMessages.Commit;
import org.tallystick.gateway.habits.ClientSoftware;
import org.tallystick.gateway.wire.ConnectionHandle;

class CommitOrderTest {
    private final CommitOrder order = new CommitOrder();

    private boolean admits(String consumer, int partition, long connection) {
        return admits(consumer, partition, callerOn(connection, "rdkafka"), 7);
    }

    private boolean admits(String consumer, int partition, Caller caller, long offset) {
        var request = new OffsetCommitRequestData().setGroupId("billing").setMemberId(consumer);
        try {
            order.admit(request, Map.of(new TopicPartition("orders", partition), new Commit(offset, "")), caller);
            return true;
        } catch (RetriableException e) {
            return false;
        }
    }

    @SuppressWarnings("NullAway")
    private static Caller callerOn(long connection, String clientId) {
        return new Caller(
                clientId,
                "",
                null,
                new ConnectionHandle(connection, () -> {}),
                ClientSoftware.OTHER,
                true,
                false,
                false);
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

        assertThat(admits("", 0, callerOn(1, "another"), 3)).isTrue();
        assertThat(admits("", 0, 1)).as("under the same client ID").isFalse();
        order.onTold("billing", List.of(new TopicPartition("orders", 0)), callerOn(1, "rdkafka"));
        assertThat(admits("", 0, callerOn(1, "rdkafka"), 3))
                .as("below what it was told")
                .isFalse();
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
