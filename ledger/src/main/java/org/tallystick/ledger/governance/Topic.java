package org.tallystick.ledger.governance;

import java.util.Objects;
import org.tallystick.ledger.log.Retention;

/**
 * A named run of partitions. A partition's ID is unique in the exchange and never reused.
 *
 * @param createdAtHeight the height of the governance batch that created it
 * @param checksSignatures see {@link CreateTopic}
 */
public record Topic(
        String name,
        int firstPartition,
        int partitionCount,
        int group,
        long createdAtHeight,
        Retention retention,
        boolean checksSignatures) {
    /** The exchange-wide ID of the topic's partition {@code index}. */
    public int partitionId(int index) {
        return firstPartition + Objects.checkIndex(index, partitionCount);
    }
}
