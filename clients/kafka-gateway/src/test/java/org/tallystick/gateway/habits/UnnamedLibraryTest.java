package org.tallystick.gateway.habits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.Test;

class UnnamedLibraryTest {
    @Test
    void saramaIsNotTakenForKafkajsThoughItHasTheSameVersionAndLeaderEpoch() {
        var record = new SimpleRecord(1_000, new byte[1]);
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, 0, record);
        assertThat(senderOf(batch)).isEqualTo(UnnamedLibrary.KAFKAJS);

        batch.batches().forEach(one -> one.setMaxTimestamp(one.timestampType(), RecordBatch.NO_TIMESTAMP));

        assertThat(senderOf(batch)).isEqualTo(UnnamedLibrary.UNKNOWN);
    }

    private static UnnamedLibrary senderOf(MemoryRecords batch) {
        var request = new ProduceRequestData();
        request.topicData()
                .add(new TopicProduceData()
                        .setName("orders")
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
        return UnnamedLibrary.of(new ProduceRequest(request, (short) 7), "desk");
    }
}
