package org.tallystick.client.positions;

import java.util.List;
import java.util.stream.Stream;
import org.tallystick.client.model.KafkaOffsets;

/**
 * What the gateway knew at a commit, and an offset of the log does not say.
 *
 * <p>They are stored at the head of the position's former keys, behind their version. Format level 2 has no other room that its writers
 * carry along, and those drop it when they move the position.
 *
 * @param recovery the one whose log the offset is of, or {@link #UNKNOWN_RECOVERY}
 * @param firstPartitionCount how many partitions the topic had when the group began to read it, or 0 if that is not known
 * @param isMarked whether the committed offset had that recovery as its {@linkplain KafkaOffsets mark}. Otherwise its mark was 0
 */
public record CommitFacts(int recovery, int firstPartitionCount, boolean isMarked) {
    public static final int UNKNOWN_RECOVERY = -1;
    public static final CommitFacts NONE = new CommitFacts(UNKNOWN_RECOVERY, 0, false);

    /** The versions. Nobody can find a key with such a hash. Only level 4 has marks. */
    private static final long UNMARKED = 1;

    private static final long MARKED = 2;

    /** Up to level 3, the bit above the count said that the consumer had named a leader epoch. It is dropped. */
    public static CommitFacts in(List<Long> formerKeys) {
        return hasFacts(formerKeys)
                ? new CommitFacts(
                        (int) (formerKeys.get(1) >> Integer.SIZE),
                        formerKeys.get(1).intValue() & Integer.MAX_VALUE,
                        formerKeys.get(0) == MARKED)
                : NONE;
    }

    public static List<Long> keysIn(List<Long> formerKeys) {
        return hasFacts(formerKeys) ? formerKeys.subList(2, formerKeys.size()) : formerKeys;
    }

    private static boolean hasFacts(List<Long> formerKeys) {
        return formerKeys.size() >= 2 && (formerKeys.get(0) == UNMARKED || formerKeys.get(0) == MARKED);
    }

    public List<Long> before(List<Long> keys) {
        long packed = ((long) recovery << Integer.SIZE) | firstPartitionCount;
        return equals(NONE)
                ? keys
                : Stream.concat(Stream.of(isMarked ? MARKED : UNMARKED, packed), keys.stream())
                        .toList();
    }
}
