package org.tallystick.gatewaysim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A consumer whose offset is called out of range starts over, and may skip receipts. */
class ReaderOfReceiptsTest extends GatewayStory {
    @Test
    void oneThatIsAMomentAheadOfTheMembersIsServed() {
        assertThat(fetchJustBeforeTheSecondRecord(2)).isEqualTo(Errors.NONE);
    }

    @Test
    void oneThatStaysAheadIsOutOfRange() {
        assertThat(fetchJustBeforeTheSecondRecord(3)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    private Errors fetchJustBeforeTheSecondRecord(long offset) {
        SimulatedGateway gateway = startGateway(0);
        createTopic(gateway, 1, Duration.ofDays(1));
        produce(gateway, plainBatch("first"));
        var twin = new FetchTopic()
                .setTopic("__receipts." + TOPIC)
                .setPartitions(
                        List.of(new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1)));

        var answer = ask(
                gateway,
                new FetchRequestData().setMinBytes(1).setMaxWaitMs(5_000).setTopics(List.of(twin)),
                12);
        pass(Duration.ofMillis(500));
        produce(gateway, plainBatch("second"));

        FetchResponseData fetched = await(answer);
        return Errors.forCode(
                fetched.responses().getFirst().partitions().getFirst().errorCode());
    }
}
