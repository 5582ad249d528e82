package org.tallystick.ledger.governance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallystick.ledger.codec.ByteReader;
import org.tallystick.ledger.codec.MalformedException;
import org.tallystick.ledger.log.Batch;
import org.tallystick.ledger.log.ChainHead;
import org.tallystick.ledger.log.Retention;
import org.tallystick.ledger.log.Slice;
import org.tallystick.ledger.roster.Roster;

/**
 * The exchange's topics and groups: what the governance log adds up to. Nodes and clients replay the same certified batches and so
 * agree. A command that is malformed, repeats a name or exceeds a limit stays in the log and has no effect.
 */
public final class Catalog {
    /** The governance log is an ordinary partition, hosted by group 0. Its records are bare commands. */
    public static final int GOVERNANCE_PARTITION = 0;

    /** Bounds a node's memory, whatever apps ask for. */
    public static final int MAX_PARTITIONS_PER_GROUP = 50_000;

    /** The log is never trimmed and everyone replays it, so each member's apps may add only so much. */
    public static final int MAX_COMMANDS_PER_MEMBER = 20_000;

    /** On average, within one slice. */
    public static final int MAX_COMMAND_BYTES = 512;

    private final Map<String, Topic> byName = new HashMap<>();
    private final NavigableMap<Integer, Topic> byFirstPartition = new TreeMap<>();
    private Roster roster;
    private int[] partitionsByGroup;
    private ChainHead head;
    private int nextPartition = GOVERNANCE_PARTITION + 1;

    public Catalog(Roster roster) {
        this.roster = roster.asFounded();
        partitionsByGroup = new int[this.roster.groups().size()];
        head = ChainHead.genesis(roster.exchange(), GOVERNANCE_PARTITION);
    }

    /** Applies the next certified batch, and returns the topics that it created. */
    public List<Topic> apply(Batch batch) {
        if (!head.isFollowedBy(batch.header())) {
            throw new IllegalArgumentException("Governance batch " + batch.height() + " does not follow " + head);
        }
        head = batch.head();
        var created = new ArrayList<Topic>();
        for (Slice slice : batch.slices()) {
            for (byte[] record : slice.records().toList()) {
                if (AddGroup.isTypeOf(record)) {
                    parse(record, AddGroup::read).ifPresent(this::add);
                } else {
                    parse(record, CreateTopic::read).flatMap(this::create).ifPresent(created::add);
                }
            }
        }
        return created;
    }

    /**
     * The log is kept for ever, so a slice's records must be short. One of them may be long if every member has signed it.
     */
    public static boolean isTooLong(Slice slice, Roster roster) {
        long excess = slice.records().sizeBytes() - (long) slice.records().count() * MAX_COMMAND_BYTES;
        return excess > 0
                && slice.records().toList().stream()
                        .filter(record -> AddGroup.isTypeOf(record) && record.length >= excess)
                        .findFirst()
                        .flatMap(record -> parse(record, AddGroup::read))
                        .filter(command -> command.charter().isSignedByAllOf(roster))
                        .isEmpty();
    }

    private static <T> Optional<T> parse(byte[] record, Function<ByteReader, T> read) {
        try {
            return Optional.of(ByteReader.decode(record, read));
        } catch (MalformedException e) {
            return Optional.empty();
        }
    }

    private void add(AddGroup command) {
        try {
            roster = roster.with(command.charter());
        } catch (MalformedException withoutEffect) {
            return;
        }
        partitionsByGroup = Arrays.copyOf(partitionsByGroup, roster.groups().size());
    }

    private Optional<Topic> create(CreateTopic command) {
        List<Integer> groups = emptiestGroups(Math.min(command.spread(), command.partitionCount()));
        var topic = new Topic(
                command.name(),
                nextPartition,
                command.partitionCount(),
                groups,
                head.height(),
                command.retention(),
                command.checksSignatures());
        if (byName.containsKey(topic.name())
                || groups.stream().anyMatch(group -> partitionsWith(topic, group) > MAX_PARTITIONS_PER_GROUP)) {
            return Optional.empty();
        }
        byName.put(topic.name(), topic);
        byFirstPartition.put(topic.firstPartition(), topic);
        groups.forEach(group -> partitionsByGroup[group] = partitionsWith(topic, group));
        nextPartition += topic.partitionCount();
        return Optional.of(topic);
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

    /** The founding roster, with the groups that the log has added so far. */
    public Roster roster() {
        return roster;
    }

    public ChainHead head() {
        return head;
    }

    public Optional<Topic> topic(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** Empty for the governance log, and for a partition not created yet. */
    public Optional<Topic> topicOf(int partition) {
        return partition < nextPartition
                ? Optional.ofNullable(byFirstPartition.floorEntry(partition)).map(Map.Entry::getValue)
                : Optional.empty();
    }

    /** The governance log is kept for ever. */
    public Retention retentionOf(int partition) {
        return topicOf(partition).map(Topic::retention).orElse(Retention.FOREVER);
    }

    /** In the order of their creation. */
    public List<Topic> topics() {
        return List.copyOf(byFirstPartition.values());
    }
}
