package org.tallystick.gateway.wire;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * A produce request is charged by its bytes, which are usually records. But three bytes can also be a topic, and take forty times as
 * many once they are parsed. Each topic, partition and tagged field begins with a number, so this bounds those.
 */
final class BoundedProduceReader extends ByteBufferAccessor {
    /** Eight for each partition that a request may name. */
    private static final int MAX_NUMBERS = 1 << 17;

    /** Kafka's parser takes minutes for a table of equal names. */
    private static final int MAX_REPEATED_NAMES = 1024;

    private final Set<Integer> hashesOfNames = new HashSet<>();
    private int names;
    private int numbers;

    BoundedProduceReader(ByteBuffer frame) {
        super(frame);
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
        hashesOfNames.add(name.hashCode());
        if (++names - hashesOfNames.size() > MAX_REPEATED_NAMES) {
            throw new InvalidRequestException("a produce request repeats too many topics");
        }
        return name;
    }

    private int counted(int number) {
        if (++numbers > MAX_NUMBERS) {
            throw new InvalidRequestException("a produce request names too many partitions");
        }
        return number;
    }
}
