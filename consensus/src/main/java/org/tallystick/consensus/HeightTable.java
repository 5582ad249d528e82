package org.tallystick.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.tallystick.consensus.message.Height;

/**
 * Every partition's certified height, in one array. Peers' heartbeats name more heights than there are messages, and
 * asking each partition would cost several cache misses.
 */
final class HeightTable {
    private final BitSet unannounced = new BitSet();
    private long[] byPartition = new long[0];

    /** Only for partitions that this node hosts, so that no peer can make the table grow. */
    void set(int partition, long height) {
        if (partition >= byPartition.length) {
            byPartition = Arrays.copyOf(byPartition, 2 * partition + 1);
        }
        byPartition[partition] = height;
        unannounced.set(partition, height > 0);
    }

    /** Zero for a partition that is not known here. */
    long get(int partition) {
        return partition < byPartition.length ? byPartition[partition] : 0;
    }

    boolean hasUnannounced() {
        return !unannounced.isEmpty();
    }

    List<Height> takeUnannounced() {
        var heights = new ArrayList<Height>(unannounced.cardinality());
        for (int id = unannounced.nextSetBit(0); id >= 0; id = unannounced.nextSetBit(id + 1)) {
            heights.add(new Height(id, byPartition[id]));
        }
        unannounced.clear();
        return heights;
    }

    List<Height> all() {
        var heights = new ArrayList<Height>();
        for (int id = 0; id < byPartition.length; id++) {
            if (byPartition[id] > 0) {
                heights.add(new Height(id, byPartition[id]));
            }
        }
        return heights;
    }
}
