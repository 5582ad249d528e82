package org.tallystick.gateway.habits;

import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;

/** What a request shows of a library that gives no name. */
public enum UnnamedLibrary {
    /** It chooses partitions anew at each try, and after a refusal asks for them on the same connection. */
    KAFKAJS,

    /** aiokafka and kafka-python choose a record's partition only once. */
    PYTHON,

    UNKNOWN;

    /** The highest that it knows. kafka-python uses a higher one. */
    private static final int VERSION_OF_KAFKAJS = 7;

    private static final int LEADER_EPOCH_OFFSET = 12;
    private static final int LARGEST_TIMESTAMP_OFFSET = 35;

    /** Python's libraries begin the client ID with their names, unless the app sets one. */
    public static UnnamedLibrary of(ProduceRequest request, String clientId) {
        if (clientId.startsWith("aiokafka-") || clientId.startsWith("kafka-python-")) {
            return PYTHON;
        }
        return request.version() == VERSION_OF_KAFKAJS && hasItsBatchHeaders(request) ? KAFKAJS : UNKNOWN;
    }

    /** Those never leave a subscription's user data out, as kafka-go and sarama do. kafka-go may put its rack there, in version 1. */
    static boolean isOfPythonOrKafkajs(byte[] subscription) {
        try {
            var in = new ByteReader(subscription);
            boolean isFirstVersion = in.u16() == 0;
            in.list(in.remaining(), topic -> topic.string(Short.MAX_VALUE));
            // The length of data that is left out is -1, which this refuses.
            return in.u32() == 0 || isFirstVersion;
        } catch (MalformedException e) {
            return false;
        }
    }

    /** kafkajs puts 0 for the leader's epoch, where aiokafka leaves -1. It states the largest timestamp, where sarama up to 1.45.0 leaves -1. */
    private static boolean hasItsBatchHeaders(ProduceRequest request) {
        return request.data().topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .allMatch(part -> part.records() instanceof MemoryRecords records
                        && records.sizeInBytes() >= LARGEST_TIMESTAMP_OFFSET + Long.BYTES
                        && records.buffer().slice().getInt(LEADER_EPOCH_OFFSET) == 0
                        && records.buffer().slice().getLong(LARGEST_TIMESTAMP_OFFSET) != RecordBatch.NO_TIMESTAMP);
    }
}
