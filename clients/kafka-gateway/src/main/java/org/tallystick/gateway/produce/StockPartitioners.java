package org.tallystick.gateway.produce;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.kafka.common.utils.Utils;

/** Where the two partitioners that come with kafkajs put a key. Both pick by number, whatever the order of the list. */
final class StockPartitioners {
    private static final int MURMUR_SEED = 0x9747b28c;
    private static final int MURMUR_FACTOR = 0x5bd1e995;

    private StockPartitioners() {}

    static boolean mayChoose(byte[] key, int partition, int partitions) {
        return Utils.toPositive(Utils.murmur2(key)) % partitions == partition
                || Utils.toPositive(legacyHashOf(key)) % partitions == partition;
    }

    /** MurmurHash2, except that products are rounded, and that the last bytes also count as a whole word. */
    private static int legacyHashOf(byte[] key) {
        var words = ByteBuffer.wrap(Arrays.copyOf(key, Math.ceilDiv(key.length, Integer.BYTES) * Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        int hash = MURMUR_SEED ^ key.length;
        int word = 0;
        while (words.hasRemaining()) {
            word = words.getInt();
            int mixed = multiply(word);
            hash = multiply(hash) ^ multiply(mixed ^ (mixed >>> 24));
        }
        if (key.length % Integer.BYTES != 0) {
            hash = multiply(hash ^ word);
        }
        hash = multiply(hash ^ (hash >>> 13));
        return hash ^ (hash >>> 15);
    }

    /** As JavaScript does it, in floating point. */
    private static int multiply(int value) {
        return (int) (long) ((double) value * MURMUR_FACTOR);
    }
}
