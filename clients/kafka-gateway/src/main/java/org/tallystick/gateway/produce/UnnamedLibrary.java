package org.tallystick.gateway.produce;

import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;

/** What a produce request shows of a library that gives no name. */
enum UnnamedLibrary {
    /** It chooses partitions anew at each try, and after a refusal asks for them on the same connection. */
    KAFKAJS,

    /** aiokafka and kafka-python choose a record's partition only once. */
    PYTHON,

    UNKNOWN;

    /** The highest that it knows. kafka-python uses a higher one. */
    private static final int VERSION_OF_KAFKAJS = 7;

    private static final int LEADER_EPOCH_OFFSET = 12;

    /** Python's libraries begin the client ID with their names, unless the app sets one. */
    static UnnamedLibrary of(ProduceRequest request, String clientId) {
        if (clientId.startsWith("aiokafka-") || clientId.startsWith("kafka-python-")) {
            return PYTHON;
        }
        return request.version() == VERSION_OF_KAFKAJS && statesLeaderEpochZero(request) ? KAFKAJS : UNKNOWN;
    }

    /** That field is the broker's to fill. aiokafka leaves -1 there. */
    private static boolean statesLeaderEpochZero(ProduceRequest request) {
        return request.data().topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .allMatch(part -> part.records() instanceof MemoryRecords records
                        && records.sizeInBytes() >= LEADER_EPOCH_OFFSET + Integer.BYTES
                        && records.buffer().slice().getInt(LEADER_EPOCH_OFFSET) == 0);
    }
}
