package org.tallystick.serving;

import java.util.Arrays;
import java.util.BitSet;
import org.tallystick.ledger.governance.Topic;

/** The partitions that this node hosts, and how far each has been announced as certified. */
final class Heights {
    /** By partition ID: the height plus one, so that 0 stands for a partition that is not hosted. */
    private long[] entries = new long[0];

    private final BitSet checkingSignatures = new BitSet();

    boolean isHosted(int partition) {
        return partition < entries.length && entries[partition] > 0;
    }

    /** 0 for a partition that is empty or not hosted. */
    long of(int partition) {
        return isHosted(partition) ? entries[partition] - 1 : 0;
    }

    boolean checksSignatures(int partition) {
        return checkingSignatures.get(partition);
    }

    void add(Topic topic, int group) {
        checkingSignatures.set(
                topic.firstPartition(), topic.firstPartition() + topic.partitionCount(), topic.checksSignatures());
        topic.partitionsIn(group).forEach(partition -> raise(partition, 0));
    }

    void raise(int partition, long height) {
        if (partition >= entries.length) {
            entries = Arrays.copyOf(entries, Math.max(partition + 1, 2 * entries.length));
        }
        entries[partition] = Math.max(entries[partition], height + 1);
    }

    Heights copy() {
        var copy = new Heights();
        copy.entries = entries.clone();
        copy.checkingSignatures.or(checkingSignatures);
        return copy;
    }
}
