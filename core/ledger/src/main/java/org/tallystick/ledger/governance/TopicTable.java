package org.tallystick.ledger.governance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallystick.ledger.log.Checkpoint;

/** The topics that the governance log has created, deleted ones included, and the room that they take. */
final class TopicTable {
    /** What one member's topics count for against its limits. */
    record Holdings(int topics, int commonTopics, long partitions) {
        static final Holdings NONE = new Holdings(0, 0, 0);

        Holdings plus(boolean isCommon, int partitionCount) {
            return new Holdings(topics + 1, commonTopics + (isCommon ? 1 : 0), partitions + partitionCount);
        }

        /** The partitions go on counting, because their groups still host them. Its owner could otherwise use up all that a group can host. */
        Holdings afterDeleting(Topic topic) {
            return new Holdings(topics - 1, commonTopics - (topic.isCommon() ? 1 : 0), partitions);
        }
    }

    /**
     * Topics that are placed after recovery k take the IDs from k times this on. A recovery may have lost topics without a
     * trace, and the proofs of their placements stay valid, so their IDs must never be another topic's.
     */
    static final int IDS_PER_RECOVERY = 2_000_000;

    private final Map<String, TopicHistory> byName = new HashMap<>();
    private final NavigableMap<Integer, TopicHistory> byFirstPartition = new TreeMap<>();
    /** Those that no checkpoint has stated yet, oldest first. */
    private final Queue<TopicHistory> unplaced = new ArrayDeque<>();

    private final Map<String, Holdings> holdings = new HashMap<>();
    final Placements placements = new Placements();
    /** Deleted ones included. */
    private int[] partitionsByGroup = {};

    private int[] deletedByGroup = {};
    private int nextPartition = Catalog.GOVERNANCE_PARTITION + 1;
    private int recovery;

    int recovery() {
        return recovery;
    }

    /** Returns the topics that this checkpoint is the first to state. */
    List<Topic> follow(Checkpoint checkpoint, long height) {
        if (checkpoint.recovery() > recovery) {
            recovery = checkpoint.recovery();
            nextPartition = recovery * IDS_PER_RECOVERY + 1;
            renumberUnplaced(height);
            return List.of();
        }
        var placed = new ArrayList<Topic>();
        while (!unplaced.isEmpty() && placedCount() < checkpoint.placements()) {
            placed.add(unplaced.remove().latest());
        }
        return placed;
    }

    /** The recovery may have kept their creation in place of a lost rival, whose topics were placed under the same IDs. */
    private void renumberUnplaced(long height) {
        List<Topic> moving = unplaced.stream().map(TopicHistory::latest).toList();
        placements.keepOnly(placedCount(), height);
        unplaced.clear();
        for (Topic topic : moving) {
            byFirstPartition.remove(topic.firstPartition());
            enter(topic.startingAt(nextPartition), height);
        }
    }

    /** Whether a checkpoint has made its partition IDs final. */
    boolean isPlaced(Topic topic) {
        return unplaced.stream().noneMatch(waiting -> waiting.latest().name().equals(topic.name()));
    }

    private int placedCount() {
        return byName.size() - unplaced.size();
    }

    void setGroupCount(int groups) {
        partitionsByGroup = Arrays.copyOf(partitionsByGroup, groups);
        deletedByGroup = Arrays.copyOf(deletedByGroup, groups);
    }

    /** The topic that the command would make now, or empty if there is no room for it in the groups or among the IDs. */
    Optional<Topic> place(CreateTopic command, String owner, long height) {
        List<Integer> groups = emptiestGroups(command);
        var topic = new Topic(
                command.name(),
                nextPartition,
                command.partitionCount(),
                groups,
                height,
                command.retention(),
                command.checksSignatures(),
                command.isCompacted(),
                command.isEncrypted(),
                owner,
                command.accessFor(owner),
                false);
        return nextPartition - 1 + command.partitionCount() > (recovery + 1) * IDS_PER_RECOVERY
                        || groups.stream().anyMatch(group -> partitionsIn(topic, group) > roomIn(group))
                ? Optional.empty()
                : Optional.of(topic);
    }

    void add(Topic topic) {
        enter(topic, topic.createdAtHeight());
        count(topic);
    }

    /** For a dry run. It has no topics, but places new ones as this table would. */
    TopicTable copyOfCounts() {
        var copy = new TopicTable();
        copy.holdings.putAll(holdings);
        copy.partitionsByGroup = partitionsByGroup.clone();
        copy.deletedByGroup = deletedByGroup.clone();
        copy.nextPartition = nextPartition;
        copy.recovery = recovery;
        return copy;
    }

    /** Takes the topic's room in a {@link #copyOfCounts}. */
    void reserve(Topic topic) {
        nextPartition += topic.partitionCount();
        count(topic);
    }

    private void count(Topic topic) {
        topic.groups().forEach(group -> partitionsByGroup[group] += partitionsIn(topic, group));
        holdings.put(topic.owner(), heldBy(topic.owner()).plus(topic.isCommon(), topic.partitionCount()));
    }

    private void enter(Topic topic, long height) {
        var history = new TopicHistory(topic);
        byName.put(topic.name(), history);
        byFirstPartition.put(topic.firstPartition(), history);
        unplaced.add(history);
        nextPartition += topic.partitionCount();
        placements.add(Placement.of(topic), height);
    }

    /** A deleted topic stays as it is. */
    void change(String name, long height, UnaryOperator<Topic> change) {
        TopicHistory history = named(name).orElseThrow();
        if (!history.latest().isDeleted()) {
            history.add(height, change.apply(history.latest()));
            Topic topic = history.latest();
            if (topic.isDeleted()) {
                holdings.put(topic.owner(), heldBy(topic.owner()).afterDeleting(topic));
                topic.groups().forEach(group -> deletedByGroup[group] += partitionsIn(topic, group));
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

    /** In the order of their creation. */
    Stream<Topic> all() {
        return byFirstPartition.values().stream().map(TopicHistory::latest);
    }

    private static int partitionsIn(Topic topic, int group) {
        int turns = topic.groups().size();
        return (topic.partitionCount() - topic.groups().indexOf(group) + turns - 1) / turns;
    }

    private int roomIn(int group) {
        return Math.min(Catalog.MAX_PARTITIONS_PER_GROUP + deletedByGroup[group], Catalog.MAX_HOSTED_PER_GROUP)
                - partitionsByGroup[group];
    }

    /**
     * Deleted partitions count here, or they would all gather in one group. So the emptiest may lack room that another has, and then
     * comes last. The sort is stable, so of two that are equally full the lower comes first.
     */
    private List<Integer> emptiestGroups(CreateTopic command) {
        int count = Math.min(Math.min(command.spread(), command.partitionCount()), partitionsByGroup.length);
        return IntStream.range(0, partitionsByGroup.length)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                group -> roomIn(group) < (command.partitionCount() + count - 1) / count)
                        .thenComparingInt(group -> partitionsByGroup[group]))
                .limit(count)
                .toList();
    }
}
