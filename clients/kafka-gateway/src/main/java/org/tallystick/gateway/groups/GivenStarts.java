package org.tallystick.gateway.groups;

import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.tallystick.client.CommitFacts;
import org.tallystick.client.model.TopicPartition;

/** What consumers were told when they asked for their offsets, kept for their groups' next commits. Thread-safe. */
final class GivenStarts {
    private static final int MAX_ENTRIES = 20_000;

    private record InTopic(long group, String topic) {}

    private record InPartition(long group, TopicPartition partition) {}

    private final LinkedHashMap<InTopic, Integer> firstPartitionCounts = new LinkedHashMap<>();

    /** The last recovery whose log the group is known to be reading. */
    private final LinkedHashMap<InPartition, Integer> checked = new LinkedHashMap<>();

    private final BooleanSupplier isFirstGateway;
    private boolean hasBeenFull;

    GivenStarts(BooleanSupplier isFirstGateway) {
        this.isFirstGateway = isFirstGateway;
    }

    /** It counts only if the group cannot have begun earlier, unknown to this gateway and before a growth. */
    synchronized void onFirstStart(String group, String topic, int partitionCount) {
        hasBeenFull |= firstPartitionCounts.size() >= MAX_ENTRIES;
        if (isFirstGateway.getAsBoolean() && !hasBeenFull) {
            firstPartitionCounts.putIfAbsent(new InTopic(ConsumerTrace.hashOf(group), topic), partitionCount);
        }
    }

    synchronized boolean readsLogOf(String group, TopicPartition partition, int recovery) {
        return Objects.equals(checked.get(new InPartition(ConsumerTrace.hashOf(group), partition)), recovery);
    }

    synchronized void onChecked(String group, TopicPartition partition, int recovery) {
        checked.put(new InPartition(ConsumerTrace.hashOf(group), partition), recovery);
        bound(checked);
    }

    private static void bound(SequencedMap<?, ?> entries) {
        if (entries.size() > MAX_ENTRIES) {
            entries.pollFirstEntry();
        }
    }

    /** A group of that name may be founded again, after a growth. */
    synchronized void onDeleted(String group) {
        long hash = ConsumerTrace.hashOf(group);
        firstPartitionCounts.keySet().removeIf(entry -> entry.group == hash);
    }

    /** A consumer that runs through a recovery goes on committing its old offset, which shows nothing of the new log. */
    synchronized CommitFacts factsOf(
            String group, TopicPartition partition, CommitFacts stored, boolean isSameOffset, int lastRecovery) {
        long hash = ConsumerTrace.hashOf(group);
        boolean isRepeated = isSameOffset
                && stored.recovery() != CommitFacts.UNKNOWN_RECOVERY
                && !readsLogOf(group, partition, lastRecovery);
        return new CommitFacts(
                isRepeated ? stored.recovery() : lastRecovery,
                stored.firstPartitionCount() > 0
                        ? stored.firstPartitionCount()
                        : firstPartitionCounts.getOrDefault(new InTopic(hash, partition.topic()), 0));
    }
}
