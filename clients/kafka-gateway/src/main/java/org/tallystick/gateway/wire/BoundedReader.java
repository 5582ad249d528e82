package org.tallystick.gateway.wire;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Ends the parsing of a request that would take far more than its bytes. Three bytes can be a topic, and take forty times as many once they
 * are parsed. And Kafka's parser takes minutes to put equal names in a table.
 */
final class BoundedReader extends ByteBufferAccessor {
    /** Each topic, partition and tagged field begins with one. That is eight for each partition that a produce request may name. */
    private static final int MAX_NUMBERS = 1 << 17;

    private static final int MAX_REPEATS = 1024;

    /** So many topics of one request may have the same setting. */
    private static final int USES_OF_A_SETTING = 4096;

    private final Map<Integer, Integer> usesByHash = new HashMap<>();
    private final int freeUses;
    private int repeats;
    private int numbers;

    private BoundedReader(ByteBuffer frame, int freeUses) {
        super(frame);
        this.freeUses = freeUses;
    }

    /** The other requests have no tables, and are charged for what they grow to. */
    static ByteBufferAccessor of(ApiKeys api, ByteBuffer frame) {
        return switch (api) {
            case PRODUCE, JOIN_GROUP, CREATE_PARTITIONS, OFFSET_FOR_LEADER_EPOCH -> new BoundedReader(frame, 1);
            case CREATE_TOPICS, INCREMENTAL_ALTER_CONFIGS -> new BoundedReader(frame, USES_OF_A_SETTING);
            default -> new ByteBufferAccessor(frame);
        };
    }

    @Override
    public int readInt() {
        return counted(super.readInt());
    }

    @Override
    public int readUnsignedVarint() {
        return counted(super.readUnsignedVarint());
    }

    @Override
    public String readString(int length) {
        String name = super.readString(length);
        if (usesByHash.merge(name.hashCode(), 1, Integer::sum) > freeUses && ++repeats > MAX_REPEATS) {
            throw new InvalidRequestException("a request repeats too many names");
        }
        return name;
    }

    private int counted(int number) {
        if (++numbers > MAX_NUMBERS) {
            throw new InvalidRequestException("a request has too many parts");
        }
        return number;
    }
}
