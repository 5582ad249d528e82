package org.tallystick.serving;

import org.agrona.collections.IntHashSet;
import org.tallystick.consensus.env.LongsByPartition;
import org.tallystick.ledger.governance.Placement;

/** The partitions that this node hosts, and how far each has been announced as certified. */
final class PartitionHeights {
    private static final long NOT_HOSTED = -1;

    private final LongsByPartition byPartition = new LongsByPartition(NOT_HOSTED);
    private final IntHashSet checkingSignatures = new IntHashSet();

    boolean isHosted(int partition) {
        return byPartition.get(partition) != NOT_HOSTED;
    }

    /** 0 for a partition that is empty or not hosted. */
    long of(int partition) {
        return Math.max(0, byPartition.get(partition));
    }

    boolean checksSignatures(int partition) {
        return checkingSignatures.contains(partition);
    }

    void add(Placement placement, int group, boolean checksSignatures) {
        placement.partitionsIn(group).forEach(partition -> raise(partition, 0));
        if (checksSignatures) {
            placement.partitions().forEach(checkingSignatures::add);
        }
    }

    void raise(int partition, long height) {
        if (height > byPartition.get(partition)) {
            byPartition.put(partition, height);
        }
    }

    PartitionHeights copy() {
        var copy = new PartitionHeights();
        byPartition.partitions().forEach(partition -> copy.raise(partition, of(partition)));
        copy.checkingSignatures.addAll(checkingSignatures);
        return copy;
    }
}
