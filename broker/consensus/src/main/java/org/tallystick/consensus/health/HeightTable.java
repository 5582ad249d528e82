package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.tallystick.consensus.env.LongsByPartition;
import org.tallystick.consensus.message.Height;

/**
 * The certified height of every partition that has a batch, in one table. Peers' heartbeats name more heights than there are
 * messages, and asking each partition would cost several cache misses.
 */
public final class HeightTable {
    /** For each run of 64 partition IDs, counted from 1, a bit for each that has news. */
    private final Long2LongHashMap unannounced = new Long2LongHashMap(0);

    private final LongsByPartition byPartition = new LongsByPartition(0);

    /** Only for partitions that this node hosts, so that no peer can make the table grow. */
    void set(int partition, long height) {
        byPartition.put(partition, height);
        if (height > 0) {
            long run = partition / Long.SIZE + 1L;
            unannounced.put(run, unannounced.get(run) | 1L << partition);
        }
    }

    /** Zero for a partition that is not known here. */
    long get(int partition) {
        return byPartition.get(partition);
    }

    boolean hasUnannounced() {
        return !unannounced.isEmpty();
    }

    List<Height> takeUnannounced() {
        long[] runs =
                unannounced.keySet().stream().mapToLong(run -> run).sorted().toArray();
        var heights = new ArrayList<Height>();
        for (long run : runs) {
            for (long bits = unannounced.get(run); bits != 0; bits &= bits - 1) {
                int partition = (int) (run - 1) * Long.SIZE + Long.numberOfTrailingZeros(bits);
                long height = get(partition);
                if (height > 0) {
                    heights.add(new Height(partition, height));
                }
            }
        }
        unannounced.clear();
        return heights;
    }

    /** By rising partition, like the last. */
    List<Height> all() {
        return byPartition
                .partitions()
                .sorted()
                .mapToObj(partition -> new Height(partition, get(partition)))
                .toList();
    }
}
