package org.tallystick.consensus.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.tallystick.consensus.env.LongsByPartition;
import org.tallystick.consensus.message.Height;

/**
 * The certified height of every partition that has a batch, in one table. Peers' heartbeats name more heights than there are
 * messages, and asking each partition would cost several cache misses.
 */
public final class HeightTable {
    private final IntHashSet unannounced = new IntHashSet();
    private final LongsByPartition byPartition = new LongsByPartition(0);

    /** Only for partitions that this node hosts, so that no peer can make the table grow. */
    void set(int partition, long height) {
        byPartition.put(partition, height);
        if (height > 0) {
            unannounced.add(partition);
        } else {
            unannounced.remove(partition);
        }
    }

    /** Zero for a partition that is not known here. */
    long get(int partition) {
        return byPartition.get(partition);
    }

    List<Height> takeUnannounced() {
        int[] partitions = new int[unannounced.size()];
        IntHashSet.IntIterator ids = unannounced.iterator();
        Arrays.setAll(partitions, _ -> ids.nextValue());
        unannounced.clear();
        return heightsOf(partitions);
    }

    List<Height> all() {
        return heightsOf(byPartition.partitions().toArray());
    }

    /** By rising partition. */
    private List<Height> heightsOf(int[] partitions) {
        Arrays.sort(partitions);
        var heights = new ArrayList<Height>(partitions.length);
        for (int partition : partitions) {
            heights.add(new Height(partition, get(partition)));
        }
        return heights;
    }
}
