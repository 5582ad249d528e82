package org.tallystick.client.positions;

import org.tallystick.client.model.KafkaOffsets;

/**
 * What the gateway knew at a commit, and an offset of the log does not say.
 *
 * @param recovery the one whose log the offset is of, or {@link #UNKNOWN_RECOVERY}
 * @param firstPartitionCount how many partitions the topic had when the group began to read it, or 0 if that is not known
 * @param isMarked whether the committed offset had that recovery as its {@linkplain KafkaOffsets mark}. Otherwise its mark was 0
 */
public record CommitFacts(int recovery, int firstPartitionCount, boolean isMarked) {
    public static final int UNKNOWN_RECOVERY = -1;
    public static final CommitFacts NONE = new CommitFacts(UNKNOWN_RECOVERY, 0, false);
}
