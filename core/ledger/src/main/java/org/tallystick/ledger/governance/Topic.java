package org.tallystick.ledger.governance;

import java.util.List;
import java.util.stream.IntStream;
import org.tallystick.ledger.log.Retention;

/**
 * A named run of partitions. Their IDs are final once a checkpoint has placed the topic. They are then unique in the exchange and
 * never reused, not even if a recovery loses the topic.
 *
 * @param groups those that host it, which take its partitions in turn
 * @param createdAtHeight the height of the governance batch that created it
 * @param checksSignatures see {@link CreateTopic}
 * @param isCompacted likewise
 * @param isEncrypted likewise
 * @param owner the name of the member that it counts against
 * @param isDeleted if so, it is closed to all and keeps nothing. Its name stays taken for ever.
 */
public record Topic(
        String name,
        int firstPartition,
        int partitionCount,
        List<Integer> groups,
        long createdAtHeight,
        Retention retention,
        boolean checksSignatures,
        boolean isCompacted,
        boolean isEncrypted,
        String owner,
        Access access,
        boolean isDeleted)
        implements TopicLayout {
    public Topic {
        groups = List.copyOf(groups);
    }

    /** True unless its name is in its owner's namespace. Others rely on such a topic as on their own, so the owner has no say of its own. */
    public boolean isCommon() {
        return !name.startsWith(owner + ".");
    }

    /** Its terms in words, such as "3 partitions and retention 30d, for the publishers customs and the readers customs". */
    public String terms() {
        return partitionCount + (partitionCount == 1 ? " partition" : " partitions") + " and retention "
                + Amounts.of(retention) + (checksSignatures ? " (all signatures checked)" : "")
                + (isCompacted ? " (marked as compacted)" : "") + (isEncrypted ? " (encrypted)" : "")
                + (groups.size() > 1 ? ", in " + groups.size() + " groups" : "")
                + ", for the publishers " + access.publishers() + " and the readers " + access.readers();
    }

    /** The exchange-wide IDs of those of its partitions that a group hosts. */
    public IntStream partitionsIn(int group) {
        int first = groups.indexOf(group);
        return first < 0
                ? IntStream.empty()
                : IntStream.iterate(first, index -> index < partitionCount, index -> index + groups.size())
                        .map(this::partitionId);
    }

    Topic with(Access changed) {
        return with(firstPartition, retention, changed, isDeleted);
    }

    Topic with(Retention changed) {
        return with(firstPartition, changed, access, isDeleted);
    }

    Topic deleted() {
        return with(firstPartition, Retention.SHORTEST, Access.CLOSED, true);
    }

    Topic startingAt(int partition) {
        return with(partition, retention, access, isDeleted);
    }

    private Topic with(int first, Retention kept, Access rights, boolean isGone) {
        return new Topic(
                name,
                first,
                partitionCount,
                groups,
                createdAtHeight,
                kept,
                checksSignatures,
                isCompacted,
                isEncrypted,
                owner,
                rights,
                isGone);
    }
}
