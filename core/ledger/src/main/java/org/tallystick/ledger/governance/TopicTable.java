package org.tallystick.ledger.governance;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The topics that the governance log has created, deleted ones included, and the room that they take. */
final class TopicTable {
    /** What one member's topics count for against its limits. */
    record Holdings(int topics, int commonTopics, long partitions) {
        static final Holdings NONE = new Holdings(0, 0, 0);

        Holdings plus(boolean isCommon, int partitionCount) {
            return new Holdings(topics + 1, commonTopics + (isCommon ? 1 : 0), partitions + partitionCount);
        }

        /** The partitions go on counting, because they still take room in their groups. Its owner could otherwise take everybody's. */
        Holdings afterDeleting(Topic topic) {
            return new Holdings(topics - 1, commonTopics - (topic.isCommon() ? 1 : 0), partitions);
        }
    }

    /**
     * Topics that are created after recovery k take the IDs from k times this on. A recovery may have lost topics without a
     * trace, and the proofs of their placements stay valid, so their IDs must never be another topic's.
     */
    static final int IDS_PER_RECOVERY = 2_000_000;

    private final Map<String, TopicHistory> byName = new HashMap<>();
    private final NavigableMap<Integer, TopicHistory> byFirstPartition = new TreeMap<>();
    private final Map<String, Holdings> holdings = new HashMap<>();
    final Placements placements = new Placements();
    private int[] partitionsByGroup = {};
    private int nextPartition = Catalog.GOVERNANCE_PARTITION + 1;
    private int recovery;

    int recovery() {
        return recovery;
    }

    void followRecovery(int number) {
        if (number > recovery) {
            recovery = number;
            nextPartition = number * IDS_PER_RECOVERY + 1;
        }
    }

    void setGroupCount(int groups) {
        partitionsByGroup = Arrays.copyOf(partitionsByGroup, groups);
    }

    /** The topic that the command would make now, or empty if there is no room for it in the groups or among the IDs. */
    Optional<Topic> place(CreateTopic command, String owner, long height) {
        List<Integer> groups = emptiestGroups(Math.min(command.spread(), command.partitionCount()));
        var topic = new Topic(
                command.name(),
                nextPartition,
                command.partitionCount(),
                groups,
                height,
                command.retention(),
                command.checksSignatures(),
                owner,
                command.accessFor(owner),
                false);
        return nextPartition - 1 + command.partitionCount() > (recovery + 1) * IDS_PER_RECOVERY
                        || groups.stream()
                                .anyMatch(group -> partitionsWith(topic, group) > Catalog.MAX_PARTITIONS_PER_GROUP)
                ? Optional.empty()
                : Optional.of(topic);
    }

    void add(Topic topic) {
        var history = new TopicHistory(topic);
        byName.put(topic.name(), history);
        byFirstPartition.put(topic.firstPartition(), history);
        topic.groups().forEach(group -> partitionsByGroup[group] = partitionsWith(topic, group));
        nextPartition += topic.partitionCount();
        placements.add(Placement.of(topic), topic.createdAtHeight());
        holdings.put(topic.owner(), heldBy(topic.owner()).plus(topic.isCommon(), topic.partitionCount()));
    }

    /** A deleted topic stays as it is. */
    void change(String name, long height, UnaryOperator<Topic> change) {
        TopicHistory history = named(name).orElseThrow();
        if (!history.latest().isDeleted()) {
            history.add(height, change.apply(history.latest()));
            Topic topic = history.latest();
            if (topic.isDeleted()) {
                holdings.put(topic.owner(), heldBy(topic.owner()).afterDeleting(topic));
            }
        }
    }

    Holdings heldBy(String member) {
        return holdings.getOrDefault(member, Holdings.NONE);
    }

    Optional<TopicHistory> named(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    Optional<TopicHistory> of(int partition) {
        return Optional.ofNullable(byFirstPartition.floorEntry(partition))
                .filter(nearest -> partition - nearest.getKey()
                        < nearest.getValue().latest().partitionCount())
                .map(Map.Entry::getValue);
    }

    int nextPartition() {
        return nextPartition;
    }

    /** In the order of their creation. */
    Stream<Topic> from(int partition) {
        return byFirstPartition.tailMap(partition, true).values().stream().map(TopicHistory::latest);
    }

    private int partitionsWith(Topic topic, int group) {
        int turns = topic.groups().size();
        return partitionsByGroup[group]
                + (topic.partitionCount() - topic.groups().indexOf(group) + turns - 1) / turns;
    }

    /** The sort is stable, so of two that are equally full the lower comes first. */
    private List<Integer> emptiestGroups(int count) {
        return IntStream.range(0, partitionsByGroup.length)
                .boxed()
                .sorted(Comparator.comparingInt(group -> partitionsByGroup[group]))
                .limit(count)
                .toList();
    }
}
