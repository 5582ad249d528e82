package org.tallystick.client;

import java.util.List;
import java.util.stream.Stream;

/**
 * What the gateway knew at a commit, and a bare offset does not say.
 *
 * <p>They are stored at the head of the position's former keys. Format level 2 has no other room that its writers carry along, and those
 * drop it when they move the position.
 *
 * @param recovery the last that the partition's nodes had had, or {@link #UNKNOWN_RECOVERY}
 * @param firstPartitionCount how many partitions the topic had when the group began to read it, or 0 if that is not known
 * @param isItsConsumersWord whether the consumer has named that recovery, as its last record's leader epoch
 */
public record CommitFacts(int recovery, int firstPartitionCount, boolean isItsConsumersWord) {
    public static final int UNKNOWN_RECOVERY = -1;
    public static final CommitFacts NONE = new CommitFacts(UNKNOWN_RECOVERY, 0, false);

    /** Nobody can find a key with this hash. */
    private static final long TAG = 1;

    static CommitFacts in(List<Long> formerKeys) {
        return hasFacts(formerKeys)
                ? new CommitFacts(
                        (int) (formerKeys.get(1) >> Integer.SIZE),
                        formerKeys.get(1).intValue() & Integer.MAX_VALUE,
                        formerKeys.get(1).intValue() < 0)
                : NONE;
    }

    static List<Long> keysIn(List<Long> formerKeys) {
        return hasFacts(formerKeys) ? formerKeys.subList(2, formerKeys.size()) : formerKeys;
    }

    private static boolean hasFacts(List<Long> formerKeys) {
        return formerKeys.size() >= 2 && formerKeys.get(0) == TAG;
    }

    List<Long> before(List<Long> keys) {
        long packed = ((long) recovery << Integer.SIZE)
                | Integer.toUnsignedLong(firstPartitionCount | (isItsConsumersWord ? Integer.MIN_VALUE : 0));
        return equals(NONE)
                ? keys
                : Stream.concat(Stream.of(TAG, packed), keys.stream()).toList();
    }
}
