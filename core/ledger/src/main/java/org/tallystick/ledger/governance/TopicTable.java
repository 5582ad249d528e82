package org.tallystick.ledger.governance;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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

        Holdings plusTopic(boolean isCommon) {
            return new Holdings(topics + 1, commonTopics + (isCommon ? 1 : 0), partitions);
        }

        Holdings plusPartitions(int count) {
            return new Holdings(topics, commonTopics, partitions + count);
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

    /** @param createdAtHeight that of the record which asked for these partitions */
    private record Run(Placement placement, long createdAtHeight) {}

    private record OwnerInGroup(String owner, int group) {}

    private final Map<String, TopicHistory> byName = new HashMap<>();

    /** A new topic is here at once, and a growth when it has been placed. */
    private final NavigableMap<Integer, Run> byFirstPartition = new TreeMap<>();

    /** Those that no checkpoint has stated yet, oldest first. */
    private final Queue<Run> unplaced = new ArrayDeque<>();

    private final Map<OwnerInGroup, Integer> partitionsByOwner = new HashMap<>();
    private final Map<String, Holdings> holdings = new HashMap<>();
    final Placements placements;
    /** Deleted ones included. */
    private int[] partitionsByGroup = {};

    private int[] deletedByGroup = {};
    private int nextPartition = Catalog.GOVERNANCE_PARTITION + 1;
    private int recovery;
    private int placedCount;

    TopicTable() {
        this(new Placements());
    }

    TopicTable(Placements placements) {
        this.placements = placements;
    }

    /** For a {@link GuestExcerpt}. */
    void show(List<Topic> topics, int lastRecovery) {
        recovery = lastRecovery;
        for (Topic topic : topics) {
            byName.put(topic.name(), new TopicHistory(topic));
            topic.placements()
                    .forEach(placement -> byFirstPartition.put(
                            placement.firstPartition(), new Run(placement, topic.createdAtHeight())));
        }
    }

    int recovery() {
        return recovery;
    }

    /** Returns the placements that this checkpoint is the first to state. */
    List<Placement> follow(Checkpoint checkpoint, long height) {
        if (checkpoint.recovery() > recovery) {
            recovery = checkpoint.recovery();
            nextPartition = recovery * IDS_PER_RECOVERY + 1;
            renumberUnplaced(height);
            return List.of();
        }
        var placed = new ArrayList<Placement>();
        for (; !unplaced.isEmpty() && placedCount < checkpoint.placements(); placedCount++) {
            Run run = unplaced.remove();
            if (run.placement.firstIndex() > 0) {
                byFirstPartition.put(run.placement.firstPartition(), run);
                historyOf(run).grow(run.placement, height);
            }
            placed.add(run.placement);
        }
        return placed;
    }

    /** The recovery may have kept their creation in place of a lost rival, whose topics were placed under the same IDs. */
    private void renumberUnplaced(long height) {
        List<Run> moving = List.copyOf(unplaced);
        placements.keepOnly(placedCount, height);
        unplaced.clear();
        for (Run run : moving) {
            Placement moved = run.placement.startingAt(nextPartition);
            if (moved.firstIndex() == 0) {
                byFirstPartition.remove(run.placement.firstPartition());
                enter(historyOf(run).latest().withPlacements(List.of(moved)), height);
            } else {
                enter(new Run(moved, run.createdAtHeight), height);
            }
        }
    }

    boolean hasUnplaced() {
        return !unplaced.isEmpty();
    }

    /** Whether a checkpoint has made its partition IDs final. */
    boolean isPlaced(Topic topic) {
        return unplaced.stream()
                .noneMatch(run ->
                        run.placement.firstIndex() == 0 && run.placement.topic().equals(topic.name()));
    }

    /** The topic as it will be once every growth has been placed. */
    TopicLayout planned(Topic topic) {
        Stream<Placement> waiting = unplaced.stream()
                .map(Run::placement)
                .filter(placement ->
                        placement.firstIndex() > 0 && placement.topic().equals(topic.name()));
        return topic.withPlacements(
                Stream.concat(topic.placements().stream(), waiting).toList());
    }

    void setGroupCount(int groups) {
        partitionsByGroup = Arrays.copyOf(partitionsByGroup, groups);
        deletedByGroup = Arrays.copyOf(deletedByGroup, groups);
    }

    /** The topic that the command would make now, or empty if there is no room for it in the groups or among the IDs. */
    Optional<Topic> place(CreateTopic command, String owner, long height) {
        int count = command.partitionCount();
        List<Integer> groups = groupsFor(count, command.spread(), command.groups());
        return Optional.of(new Placement(command.name(), 0, nextPartition, count, groups, command.isEncrypted()))
                .filter(this::hasRoomFor)
                .map(placement -> new Topic(
                        command.name(),
                        List.of(placement),
                        height,
                        command.retention(),
                        command.checksSignatures(),
                        command.isCompacted(),
                        owner,
                        owner,
                        command.accessFor(owner),
                        false));
    }

    /** The same for a command that asks for more partitions than are {@link #planned}. */
    Optional<Placement> place(GrowTopic command, Topic topic) {
        int firstIndex = planned(topic).partitionCount();
        int count = command.partitionCount() - firstIndex;
        List<Integer> groups = command.groups().isEmpty()
                ? emptiestOf(topic.groups().stream(), count, topic.groups().size())
                : command.groups();
        return Optional.of(new Placement(
                        topic.name(),
                        firstIndex,
                        nextPartition,
                        count,
                        groups.subList(0, Math.min(count, groups.size())),
                        topic.isEncrypted()))
                .filter(this::hasRoomFor);
    }

    private boolean hasRoomFor(Placement placement) {
        return nextPartition - 1 + placement.partitionCount() <= (recovery + 1) * IDS_PER_RECOVERY
                && placement.groups().stream().allMatch(group -> placement.countIn(group) <= roomIn(group));
    }

    void add(Topic topic) {
        enter(topic, topic.createdAtHeight());
        count(topic);
    }

    /** A motion may have deleted the topic just before. */
    void add(Placement growth, long height) {
        Topic topic = named(growth.topic()).orElseThrow().latest();
        if (!topic.isDeleted()) {
            enter(new Run(growth, height), height);
            count(growth, topic.owner());
        }
    }

    /** For a dry run. It has no topics, but places new ones as this table would. */
    TopicTable copyOfCounts() {
        var copy = new TopicTable();
        copy.holdings.putAll(holdings);
        copy.partitionsByOwner.putAll(partitionsByOwner);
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
        holdings.put(topic.owner(), heldBy(topic.owner()).plusTopic(topic.isCommon()));
        count(topic.lastPlacement(), topic.owner());
    }

    private void count(Placement placement, String owner) {
        for (int group : placement.groups()) {
            partitionsByGroup[group] += placement.countIn(group);
        }
        charge(placement, owner);
    }

    private void charge(Placement placement, String owner) {
        for (int group : placement.groups()) {
            partitionsByOwner.merge(new OwnerInGroup(owner, group), placement.countIn(group), Integer::sum);
        }
        holdings.put(owner, heldBy(owner).plusPartitions(placement.partitionCount()));
    }

    private void enter(Topic topic, long height) {
        var run = new Run(topic.lastPlacement(), topic.createdAtHeight());
        byName.put(topic.name(), new TopicHistory(topic));
        byFirstPartition.put(topic.firstPartition(), run);
        enter(run, height);
    }

    private void enter(Run run, long height) {
        unplaced.add(run);
        nextPartition += run.placement.partitionCount();
        placements.add(run.placement, height);
    }

    /** A deleted topic stays as it is. */
    void change(String name, long height, UnaryOperator<Topic> change) {
        TopicHistory history = named(name).orElseThrow();
        if (!history.latest().isDeleted()) {
            String ownerBefore = history.latest().owner();
            history.add(height, change.apply(history.latest()));
            Topic topic = history.latest();
            if (!topic.owner().equals(ownerBefore)) {
                // The former owner's name never comes back, so nothing asks for its holdings again.
                holdings.put(topic.owner(), heldBy(topic.owner()).plusTopic(topic.isCommon()));
                planned(topic).placements().forEach(placement -> charge(placement, topic.owner()));
            }
            if (topic.isDeleted()) {
                holdings.put(topic.owner(), heldBy(topic.owner()).afterDeleting(topic));
                for (Placement placement : planned(topic).placements()) {
                    placement.groups().forEach(group -> deletedByGroup[group] += placement.countIn(group));
                }
            }
        }
    }

    Holdings heldBy(String member) {
        return holdings.getOrDefault(member, Holdings.NONE);
    }

    Optional<TopicHistory> named(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** Deleted ones included. */
    int partitionsOf(String owner, int group) {
        return partitionsByOwner.getOrDefault(new OwnerInGroup(owner, group), 0);
    }

    Optional<TopicHistory> of(int partition) {
        return runOf(partition).map(this::historyOf);
    }

    long createdAtHeight(int partition) {
        return runOf(partition).map(Run::createdAtHeight).orElse(0L);
    }

    private Optional<Run> runOf(int partition) {
        return Optional.ofNullable(byFirstPartition.floorEntry(partition))
                .map(Map.Entry::getValue)
                .filter(run -> run.placement.covers(partition));
    }

    private TopicHistory historyOf(Run run) {
        return Objects.requireNonNull(byName.get(run.placement.topic()));
    }

    /** In the order of their creation. */
    Stream<Topic> all() {
        return byFirstPartition.values().stream()
                .filter(run -> run.placement.firstIndex() == 0)
                .map(run -> historyOf(run).latest());
    }

    private int roomIn(int group) {
        return Math.min(Catalog.MAX_PARTITIONS_PER_GROUP + deletedByGroup[group], Catalog.MAX_HOSTED_PER_GROUP)
                - partitionsByGroup[group];
    }

    /**
     * Deleted partitions count here, or they would all gather in one group. So the emptiest may lack room that another has, and then
     * comes last. The sort is stable, so of two that are equally full the lower comes first.
     */
    private List<Integer> emptiestOf(Stream<Integer> groups, int partitionCount, int spread) {
        int count = Math.min(Math.min(spread, partitionCount), partitionsByGroup.length);
        return groups.sorted(Comparator.<Integer, Boolean>comparing(
                                group -> roomIn(group) < (partitionCount + count - 1) / count)
                        .thenComparingInt(group -> partitionsByGroup[group]))
                .limit(count)
                .toList();
    }

    private List<Integer> groupsFor(int partitionCount, int spread, List<Integer> named) {
        return named.isEmpty()
                ? emptiestOf(IntStream.range(0, partitionsByGroup.length).boxed(), partitionCount, spread)
                : named;
    }
}
